//! Keeps a node that has missed some time from taking an old copy of the store for the newest.
//!
//! A node knows how far the lake has come only while it keeps reading `head`. After a start, a stall
//! or an outage of the store, it must hear from a group's leader, or from a node that has kept
//! reading. Other members don't count: one that has just started knows only its checkpoint.
//!
//! The edges may have been put back too. So a node that has started also waits for a commit, unless
//! another has run on meanwhile. Snapshot ids jump in each new committer's first. While commits fail,
//! as on a full store, a leader that has run on since an earlier one shows that the edges weren't put back.

use crate::manifest::Head;
use crate::node::Call;
use crate::witness::{Testimony, Witness};
use futures::future::join_all;
use parking_lot::{Mutex, MutexGuard};
use serde::{Deserialize, Serialize};
use std::path::Path;
use std::time::Duration;
use tidewater_model::config::Role;
use tidewater_model::home::{NodeCall, NodeStatus};
use tidewater_model::lineage::Heard;
use tidewater_model::updates::Since;
use tidewater_model::{Code, NodeId, Result, SnapshotId, Timestamp};
use tidewater_net::{Net, Service};
use tokio::time::Instant;

/// A running node reads `head` every second. A longer gap than this is a stall or an outage.
pub(crate) const LONGEST_GAP: Duration = Duration::from_secs(3);
const ANSWER_TIME: Duration = Duration::from_secs(1);

/// One lake node's answer to another.
#[derive(Serialize, Deserialize)]
pub(crate) struct Word {
    pub heard: Heard,
    is_sure: bool,
    has_run_on: bool,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    testimony: Option<Since<4, Testimony>>,
}

impl Word {
    pub fn testimony(&self) -> Option<Testimony> {
        self.testimony.map(Since::into_inner)
    }

    /// Whether the node knows of all the ids that it has ever known. Until an update is finalized there is no
    /// testimony, so a node that has forgotten some, or keeps a higher one, says that it is not sure.
    pub fn remembers(&self) -> bool {
        self.testimony().map_or(self.is_sure, |it| !it.is_blank())
    }

    /// Whether the node may have committed more than it has heard of, and restarted.
    fn may_have_reigned(&self) -> bool {
        let keeps_more = |it: Testimony| it.is_blank() || it.highest > self.heard.snapshot;
        self.testimony().map_or(!self.has_run_on, keeps_more)
    }

    /// Whether the committer that `head` names stands behind it, if this is that node's answer.
    pub fn confirms(&self, head: &Head) -> bool {
        self.is_sure && self.has_run_on && self.heard.snapshot >= head.snapshot
    }
}

/// How far this node has come as the committer. See [`crate::newest`].
#[derive(Clone, Copy, Default, PartialEq)]
pub(crate) enum Reign {
    /// Another node may have given out ids that this one has not heard of, so its next commit must jump.
    #[default]
    Unbegun,
    /// Its ids have jumped to this snapshot, and the other nodes may not know that yet.
    Since(SnapshotId),
    Known,
}

pub(crate) struct Canvass {
    net: Net,
    knowledge: Mutex<Knowledge>,
    witness: Mutex<Witness>,
    started: Timestamp,
    /// When the last canvass began. Callers that wait together share one.
    last: tokio::sync::Mutex<Option<Instant>>,
}

#[derive(Default)]
struct Knowledge {
    /// When it last read `head` or was told of it, unless it has missed some time since. It is by
    /// both clocks, as the steady one stands still while a machine sleeps.
    sure_at: Option<(Instant, Timestamp)>,
    first_seen: Option<SnapshotId>,
    /// Whether ids have jumped, or have had no need to, since this node started.
    has_run_on: bool,
    /// Whether a commit has failed here since the newest snapshot that this node has seen.
    has_failed_to_commit: bool,
    /// The snapshot at which that happened, if the lake nodes then showed that no higher id had been given out.
    stuck_at: Option<SnapshotId>,
    last_seen: SnapshotId,
    reign: Reign,
}

impl Knowledge {
    fn is_sure(&self) -> bool {
        self.sure_at.is_some_and(|(steady, wall)| {
            // Own clock: unlike the steady one, it counts a suspension.
            steady.elapsed().max(Timestamp::now().since(wall)) <= LONGEST_GAP
        })
    }
}

fn now() -> (Instant, Timestamp) {
    // Own clock: it is compared only with itself.
    (Instant::now(), Timestamp::now())
}

impl Canvass {
    pub fn new(net: Net, folder: Option<&Path>) -> Self {
        let witness = Mutex::new(Witness::open(folder));
        let (knowledge, last) = Default::default();
        Self { started: net.now(), net, knowledge, witness, last }
    }

    pub fn witness(&self) -> MutexGuard<'_, Witness> {
        self.witness.lock()
    }

    /// Keeps an id that this node is about to tell of.
    pub async fn keep(&self, id: SnapshotId) {
        self.witness().keep(id);
        let written = self.witness().written();
        written.await;
    }

    pub fn testimony(&self) -> Testimony {
        let (is_sure, testimony) = (self.knowledge.lock().is_sure(), self.witness().testimony);
        Testimony { announced: testimony.announced.filter(|_| is_sure), ..testimony }
    }

    /// Notes a read of `head`. An empty store has the default one.
    pub fn saw(&self, head: &Head) {
        // Its committer either remembered every earlier id, or jumped past them.
        if head.stamp().time > self.started && self.witness().testimony.is_blank() {
            self.witness().keep(head.snapshot);
        }
        let mut known = self.knowledge.lock();
        known.sure_at = known.is_sure().then(now);
        if head.lineage.is_some() {
            known.has_run_on |= head.snapshot > *known.first_seen.get_or_insert(head.snapshot);
        }
        known.has_failed_to_commit &= head.snapshot <= known.last_seen;
        known.last_seen = head.snapshot.max(known.last_seen);
    }

    pub fn committed(&self) {
        let mut known = self.knowledge.lock();
        (known.has_run_on, known.has_failed_to_commit) = (true, false);
    }

    pub fn failed_to_commit(&self) {
        self.knowledge.lock().has_failed_to_commit = true;
    }

    pub fn note_stuck_at(&self, snapshot: SnapshotId) {
        self.knowledge.lock().stuck_at = Some(snapshot);
    }

    pub fn has_run_on(&self) -> bool {
        self.knowledge.lock().has_run_on
    }

    pub fn has_failed_to_commit(&self) -> bool {
        self.knowledge.lock().has_failed_to_commit
    }

    pub fn reign(&self) -> Reign {
        self.knowledge.lock().reign
    }

    pub fn set_reign(&self, reign: Reign) {
        self.knowledge.lock().reign = reign;
    }

    /// It does nothing if the reign that began with this snapshot has ended meanwhile.
    pub fn establish_reign(&self, first: SnapshotId) {
        let mut known = self.knowledge.lock();
        if known.reign == Reign::Since(first) {
            known.reign = Reign::Known;
        }
    }

    /// The node that `head` names as the committer has run on only once its reign is known, or it is known
    /// to be stuck at the highest id. `head` is the latest that this node has seen.
    pub fn word(&self, heard: Heard, head: &Head) -> Word {
        let own = self.testimony();
        let testimony = Since::new(head.version, own);
        let says_all = testimony.is_some() || !own.is_blank() && own.highest <= heard.snapshot;
        let known = self.knowledge.lock();
        let is_settled = head.committer != self.net.me()
            || known.reign == Reign::Known
            || known.stuck_at == Some(head.snapshot);
        Word {
            heard,
            is_sure: known.is_sure() && says_all,
            has_run_on: known.has_run_on && is_settled,
            testimony,
        }
    }

    /// Raises `heard` to what others know, if this node may have missed some of it. Fails if it still
    /// may have.
    pub async fn assure(&self, heard: &Mutex<Heard>) -> Result<()> {
        let is_sure = || self.knowledge.lock().is_sure();
        if is_sure() && self.has_run_on() {
            return Ok(());
        }
        let asked = Instant::now();
        let mut last = self.last.lock().await;
        if last.is_none_or(|began| began <= asked) {
            *last = Some(Instant::now());
            let was_sure = is_sure();
            if !was_sure {
                self.witness().testimony.announced = None;
            }
            let (words, mut by_edges) = futures::join!(self.ask_lake_nodes(), ask_edges(&self.net));
            let (mut known, mut heard) = (self.knowledge.lock(), heard.lock());
            // Another node may have taken over in the time that this one has missed.
            if !was_sure && words.iter().any(|it| it.as_ref().is_none_or(Word::may_have_reigned)) {
                (known.reign, known.stuck_at) = (Reign::Unbegun, None);
            }
            by_edges.has_run_on &= known.has_failed_to_commit;
            for word in words.into_iter().flatten().chain([by_edges]) {
                *heard = word.heard.max(*heard);
                known.sure_at = word.is_sure.then(now).or(known.sure_at);
                known.has_run_on |= word.is_sure && word.has_run_on;
            }
        }
        is_sure().then_some(()).ok_or_else(|| {
            Code::Unavailable.error(
                "this lake node has started, stalled or lost the store, and can't tell whether the \
                 store is up to date until a group's leader answers: let it reach the edges",
            )
        })
    }

    pub async fn ask(&self, node: NodeId) -> Option<Word> {
        self.net.call(node, Service::Lake, &Call::Word, answer_time(&self.net, node)).await.ok()
    }

    pub async fn have_all_heard_of(&self, snapshot: SnapshotId) -> bool {
        let has_heard = |word: Option<Word>| word.is_some_and(|it| it.heard.snapshot >= snapshot);
        self.ask_lake_nodes().await.into_iter().all(has_heard)
    }

    /// The other lake nodes.
    pub fn others(&self) -> Vec<NodeId> {
        let (me, config) = (self.net.me(), self.net.config());
        config.with_role(Role::Lake).map(|it| it.id).filter(|id| *id != me).collect()
    }

    async fn ask_lake_nodes(&self) -> Vec<Option<Word>> {
        join_all(self.others().into_iter().map(|node| self.ask(node)).collect::<Vec<_>>()).await
    }
}

pub(crate) fn answer_time(net: &Net, node: NodeId) -> Duration {
    ANSWER_TIME + 4 * net.round_trip(node)
}

/// The highest snapshot that any edge has heard of. It is sure if a leader is among them, or there are
/// no edges to ask.
pub(crate) async fn ask_edges(net: &Net) -> Word {
    let ask = async |node: NodeId| {
        let call = net.call(node, Service::Node, &NodeCall::Status, answer_time(net, node));
        call.await.ok().and_then(Result::<NodeStatus>::ok)
    };
    let asks: Vec<_> = net.config().with_role(Role::Edge).map(|it| ask(it.id)).collect();
    let answers = join_all(asks).await;
    let heard = answers.iter().flatten().map(|status| status.heard).max().unwrap_or_default();
    let is_sure = answers.is_empty() || answers.iter().flatten().any(|it| !it.leading.is_empty());
    let has_run_on = answers.iter().flatten().any(|it| it.has_shipped.as_deref() == Some(&true));
    Word { heard, is_sure, has_run_on, testimony: None }
}
