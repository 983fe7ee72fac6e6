//! What a node knows of the cluster's version, and whether its build may run at that.
//!
//! The version only rises, and nodes tell it to each other in every greeting. Each notes it in its folder,
//! so that a build which doesn't speak it stops before it opens anything else.
//!
//! A folder from before [`OLDEST_SERVED`] is raised to that version as its node starts, unless a node of that
//! time is still running. Until then the node names no version, since the older nodes would stop on hearing it.

use crate::{CallError, FileKind, Net, Service, write_file};
use futures::future::join_all;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::{io, path::Path, time::Duration};
use tidewater_formats::stored::BINDING;
use tidewater_model::NodeId;
use tidewater_model::updates::{
    ClusterVersion, NodeVersion, OLDEST_SERVED, Since, Spoken, TIDEWATER,
};
use tidewater_threads::workers::{self, Priority};
use tokio::sync::watch;
use tokio::time::Instant;

const FILE: &str = "version";
const CALLS_AT_ONCE: usize = 256;
const ANSWER_TIME: Duration = Duration::from_millis(1500);
const WRITE_AGAIN: Duration = Duration::from_secs(1);
/// A node of 0.3.1 dials more often than this for as long as it runs.
const OUTDATED_FOR: Duration = Duration::from_secs(15);

#[derive(Clone, Serialize, Deserialize)]
struct Binding {
    version: ClusterVersion,
    /// A version of Tidewater that is known to speak it.
    spoken_by: Option<String>,
}

impl Binding {
    fn check(&self) -> io::Result<()> {
        let (Self { version, spoken_by }, ours) = (self, Spoken::ours());
        if ours.has(*version) {
            return Ok(());
        }
        let other = spoken_by.as_ref().map_or_else(
            || "the version of Tidewater that the other nodes run".into(),
            |tidewater| format!("Tidewater {tidewater}"),
        );
        if *version < OLDEST_SERVED {
            return Err(io::Error::other(format!(
                "another node is running at cluster version {version}, and Tidewater \
                 {TIDEWATER} can replace nodes one at a time only from version {OLDEST_SERVED}. Stop \
                 every node of the cluster, and then start them all with this version"
            )));
        }
        let (age, then) = match *version > ours.newest {
            true => ("old", "An update that has been finalized can't be rolled back"),
            false => ("new", "Then update to each later version in turn, and finalize each"),
        };
        Err(io::Error::other(format!(
            "Tidewater {TIDEWATER} is too {age} for this cluster: it speaks cluster version {ours}, \
             and the cluster is at {version}. Install {other}. {then}"
        )))
    }
}

pub(crate) struct Versions {
    /// The highest that this node has heard of.
    known: watch::Sender<Option<Binding>>,
    /// The one in its folder.
    noted: watch::Sender<Option<ClusterVersion>>,
    /// Whether the folder was last used at a version that this build converts.
    has_old_folder: bool,
    /// When each node that is too old to exchange versions last dialled.
    outdated: Mutex<BTreeMap<NodeId, Instant>>,
}

impl Versions {
    /// Fails if the folder is bound to a version that this build doesn't speak. A file that is missing or
    /// damaged is written again, once another node has said the version.
    pub fn recall(folder: &Path) -> io::Result<Self> {
        let bytes = std::fs::read(folder.join(FILE)).unwrap_or_default();
        let binding = BINDING.open::<Binding>(&bytes).ok();
        let has_old_folder = Spoken::ours().oldest == OLDEST_SERVED
            && binding.as_ref().is_some_and(|it| it.version < OLDEST_SERVED);
        let binding = binding.filter(|_| !has_old_folder);
        binding.iter().try_for_each(Binding::check)?;
        let noted = watch::Sender::new(binding.as_ref().map(|it| it.version));
        let known = watch::Sender::new(binding);
        Ok(Self { known, noted, has_old_folder, outdated: Mutex::default() })
    }

    fn learn(&self, new: Binding) {
        self.known.send_if_modified(|known| {
            let is_higher = known.as_ref().is_none_or(|known| known.version < new.version);
            if is_higher {
                *known = Some(new);
            }
            is_higher
        });
    }

    async fn known_once(&self, is_so: impl Fn(&Binding) -> bool) -> Binding {
        let mut known = self.known.subscribe();
        let found = known.wait_for(|known| known.as_ref().is_some_and(&is_so)).await;
        found.ok().and_then(|it| it.clone()).expect("the sender is here")
    }
}

impl Net {
    /// It names the cluster's version only once that is in its folder.
    pub fn own_version(&self) -> NodeVersion {
        NodeVersion::ours(*self.0.versions.noted.borrow())
    }

    /// For a message of a newer version. `None` until this node knows that every other can read it.
    pub fn since<const V: u32, T>(&self, value: T) -> Option<Since<V, T>> {
        Since::new((*self.0.versions.noted.borrow())?, value)
    }

    /// Takes the word of the catalog or of `head`.
    pub fn learn_cluster_version(&self, version: ClusterVersion) {
        self.0.versions.learn(Binding { version: version.max(OLDEST_SERVED), spoken_by: None });
    }

    /// Binds a folder from before [`OLDEST_SERVED`] to that version, so that the builds of its time can't open what
    /// this one goes on to write. It fails, and changes nothing, if one of those is running on another node.
    pub async fn convert_old_folder(&self) -> io::Result<()> {
        if self.0.versions.has_old_folder {
            let config = self.config();
            join_all(config.nodes.iter().map(|node| self.ask_version(node.id, None))).await;
            self.check_version()?;
            self.learn_cluster_version(OLDEST_SERVED);
            let mut noted = self.0.versions.noted.subscribe();
            tokio::select! {
                _ = noted.wait_for(Option::is_some) => {}
                misfit = self.until_misfit() => misfit?,
            }
        }
        Ok(())
    }

    /// Fails, with what to install, if this build doesn't speak the version that the node has heard of.
    pub fn check_version(&self) -> io::Result<()> {
        self.0.versions.known.borrow().iter().try_for_each(Binding::check)
    }

    /// Returns once [`Net::check_version`] fails.
    pub async fn until_misfit(&self) -> io::Result<()> {
        self.0.versions.known_once(|known| known.check().is_err()).await.check()
    }

    /// Asks a node of any role. With `bind`, it answers once that version is in its folder.
    pub async fn ask_version(
        &self,
        node: NodeId,
        bind: Option<ClusterVersion>,
    ) -> Result<NodeVersion, CallError> {
        let time = ANSWER_TIME + 4 * self.round_trip(node);
        self.call(node, Service::Version, &NodeVersion::ours(bind), time).await
    }

    /// Whether a node has lately dialled this one as 0.3.0 and 0.3.1 do.
    pub fn is_outdated(&self, node: NodeId) -> bool {
        self.0.versions.outdated.lock().get(&node).is_some_and(|at| at.elapsed() < OUTDATED_FOR)
    }

    pub(crate) fn note_outdated(&self, node: NodeId) {
        if self.config().node(node).is_some() {
            self.0.versions.outdated.lock().insert(node, Instant::now());
        }
    }

    /// Takes a greeting, or the answer to one. Returns the highest version that both ends know.
    pub(crate) fn agree_with(&self, peer: &NodeVersion) -> io::Result<ClusterVersion> {
        self.hear(peer);
        let known = self.0.versions.known.borrow().as_ref().map(|it| it.version);
        let shared = Spoken::ours().shared_with(peer.speaks).filter(|it| known <= Some(*it));
        shared.ok_or_else(|| {
            let NodeVersion { tidewater, speaks, .. } = peer;
            io::Error::other(format!("it runs Tidewater {tidewater}, of cluster version {speaks}"))
        })
    }

    /// Returns once the cluster has gone past the version that a connection's ends agreed on.
    pub(crate) async fn until_outgrown(&self, agreed: ClusterVersion) {
        self.0.versions.known_once(|known| known.version > agreed).await;
    }

    fn hear(&self, peer: &NodeVersion) {
        if let Some(version) = peer.bound_to {
            self.0.versions.learn(Binding { version, spoken_by: Some(peer.tidewater.clone()) });
        }
    }

    pub(crate) fn start_keeping_version(&self) {
        let net = self.clone();
        self.answer_while_awaited(Service::Version, CALLS_AT_ONCE, move |_, peer: NodeVersion| {
            net.hear(&peer);
            let (net, mut noted) = (net.clone(), net.0.versions.noted.subscribe());
            async move {
                drop(noted.wait_for(|noted| *noted >= peer.bound_to).await);
                net.own_version()
            }
        });
        tokio::spawn(self.0.closing.clone().run_until_cancelled_owned(self.clone().keep_noting()));
    }

    async fn keep_noting(self) {
        let versions = &self.0.versions;
        loop {
            let noted = *versions.noted.borrow();
            let is_new = |known: &Binding| noted < Some(known.version) && known.check().is_ok();
            let version = versions.known_once(is_new).await.version;
            let (path, mut bytes) = (self.my_config().dir.join(FILE), Vec::new());
            BINDING.seal(&Binding { version, spoken_by: Some(TIDEWATER.into()) }, &mut bytes);
            match workers::run(Priority::Node, move || write_file(&path, bytes, FileKind::Public))
                .await
            {
                Ok(()) => _ = versions.noted.send_replace(Some(version)),
                Err(error) => {
                    tracing::warn!(%error, "can't note the cluster's version in this node's folder");
                    tokio::time::sleep(WRITE_AGAIN).await;
                }
            }
        }
    }
}

#[test]
fn golden_bytes_keep_their_meaning() {
    tidewater_golden::stored::<Binding>("binding", BINDING);
    tidewater_golden::message::<NodeVersion>("node-version");
}
