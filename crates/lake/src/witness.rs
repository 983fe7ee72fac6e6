//! Lets a lake that can't commit know that no higher snapshot id than the store's has been given out.
//!
//! An id that only the committer knows is lost with it, if the store is put back too. So the committer announces each
//! commit to the other lake nodes, and tells a client of it only once one of them has it. If none answers, it goes on alone
//! after [`HEARING_TIME`]. By then each of them has read a commit that was not announced to it, or knows that it has missed
//! some time. Every node also keeps the highest id in a [file](crate::kept_id), for when all of them restart. One that has
//! lost that file may have been the only witness, so it counts as silent until it learns of a later id.
//!
//! A node that an announcement has missed, as when it was just starting, offers itself as a witness when it reads that commit.

use crate::Lake;
use crate::canvass::{Canvass, answer_time};
use crate::kept_id::{Keeper, KeptId};
use crate::manifest::Head;
use crate::newest::HEARING_TIME;
use crate::node::Call;
use futures::future::OptionFuture;
use futures::stream::{FuturesUnordered, StreamExt};
use serde::{Deserialize, Serialize};
use std::path::Path;
use tidewater_model::SnapshotId;
use tidewater_model::updates::Since;
use tidewater_net::Service;
use tokio::time::Instant;

/// What one node can say of the ids that may have been given out.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct Testimony {
    /// The highest that it has committed, been told of, or given out, also before it started. Zero if it
    /// can't say.
    pub highest: SnapshotId,
    /// The last that its committer announced to this node, if the node has kept reading `head` since.
    pub announced: Option<SnapshotId>,
}

impl Testimony {
    pub fn is_blank(self) -> bool {
        self.highest == SnapshotId(0)
    }
}

#[derive(Default)]
pub(crate) struct Witness {
    pub testimony: Testimony,
    file: Option<Keeper>,
    /// The last of this node's commits that another has acknowledged.
    shared: SnapshotId,
    /// Since when none has acknowledged any.
    alone_since: Option<Instant>,
}

impl Witness {
    pub fn open(folder: Option<&Path>) -> Self {
        let file = folder.and_then(KeptId::open);
        let highest = file.as_ref().and_then(KeptId::read).unwrap_or_default();
        let file = file.map(Keeper::start);
        Self { testimony: Testimony { highest, announced: None }, file, ..Self::default() }
    }

    /// The id must be at least any that this node has forgotten.
    pub fn keep(&mut self, id: SnapshotId) {
        if id > self.testimony.highest {
            self.testimony.highest = id;
            self.file.iter().for_each(|file| file.keep(id));
        }
    }

    /// Whoever tells of an id waits for this first, without the lock.
    pub fn written(&self) -> OptionFuture<impl Future<Output = ()> + use<>> {
        self.file.as_ref().map(Keeper::written).into()
    }

    /// Notes a commit of this node's, or one that was announced to it.
    pub fn note_announced(&mut self, id: SnapshotId) {
        self.keep(id);
        self.testimony.announced = self.testimony.announced.max(Some(id));
    }

    /// Notes that another node has kept one of this node's commits.
    fn note_shared(&mut self, id: SnapshotId) {
        (self.shared, self.alone_since) = (self.shared.max(id), None);
    }

    fn may_tell(&self, id: SnapshotId) -> bool {
        id <= self.shared || self.alone_since.is_some_and(|it| it.elapsed() >= HEARING_TIME)
    }
}

impl Lake {
    /// Announces a commit of this node's. It ends once every other lake node has answered, or has had time to.
    pub(crate) async fn announce_commit(&self, canvass: &Canvass, head: &Head) {
        canvass.witness().note_announced(head.snapshot);
        let Some(id) = Since::new(head.version, head.snapshot) else { return };
        let call = Call::Announce(id);
        let tell =
            |node| self.net.call::<_, ()>(node, Service::Lake, &call, answer_time(&self.net, node));
        let mut answers = FuturesUnordered::from_iter(canvass.others().into_iter().map(tell));
        canvass.witness().alone_since.get_or_insert_with(Instant::now);
        while let Some(answer) = answers.next().await {
            if answer.is_ok() {
                canvass.witness().note_shared(*id);
            }
        }
    }

    /// Has the committer count on this node for a commit that was not announced to it. A node that has forgotten
    /// its ids can't, since the store may have gone back behind them.
    pub(crate) async fn volunteer(&self, canvass: &Canvass, head: &Head) {
        let (own, committer) = (canvass.witness().testimony, head.committer);
        if committer == self.net.me() || own.is_blank() || own.announced >= Some(head.snapshot) {
            return;
        }
        let Some(id) = Since::new(head.version, head.snapshot) else { return };
        canvass.keep(*id).await;
        let (call, patience) = (Call::Volunteer(id), answer_time(&self.net, committer));
        if let Ok(true) = self.net.call(committer, Service::Lake, &call, patience).await {
            canvass.witness().note_announced(*id);
        }
    }

    /// Says whether the commit is this node's last. It stops going on alone before it looks, so that it gives out
    /// no later id behind the volunteer's back.
    pub(crate) fn take_volunteer(&self, canvass: &Canvass, id: SnapshotId) -> bool {
        canvass.witness().note_shared(id);
        canvass.testimony().announced == Some(id) && self.objects.latest().snapshot == id
    }

    /// Whether this node, as the committer, may give out the id of one of its commits. Until an update is finalized
    /// nothing is announced, and so no node counts on that.
    pub(crate) fn is_witnessed(&self, canvass: &Canvass, head: &Head) -> bool {
        Since::<4, ()>::new(head.version, ()).is_none()
            || canvass.others().is_empty()
            || canvass.witness().may_tell(head.snapshot)
    }

    /// Whether the lake nodes' words show that no higher id than this has been given out.
    pub(crate) async fn none_is_higher(&self, canvass: &Canvass, head: &Head) -> bool {
        let nodes = Vec::from_iter(canvass.others().into_iter().chain([self.net.me()]));
        let words = futures::future::join_all(nodes.iter().map(|it| canvass.ask(*it))).await;
        let answers = nodes.iter().zip(&words);
        let silent = answers.filter(|it| !it.1.as_ref().is_some_and(|word| word.remembers()));
        let silent = Vec::from_iter(silent.map(|it| *it.0));
        let testimonies = words.iter().flatten().filter_map(|word| word.testimony());
        let mut all = testimonies.chain([canvass.testimony()]);
        let mut heard = words.iter().flatten().map(|it| it.heard.snapshot);
        // The committer's witness may be any other node.
        let misses_no_witness = !silent.contains(&head.committer) || silent.len() == 1;
        let has_watch = || all.clone().any(|it| it.announced == Some(head.snapshot));
        let is_announcing = Since::<4, ()>::new(head.version, ()).is_some();
        (silent.is_empty() || is_announcing && misses_no_witness && has_watch())
            && heard.all(|it| it <= head.snapshot)
            && all.all(|it| it.highest <= head.snapshot)
    }
}
