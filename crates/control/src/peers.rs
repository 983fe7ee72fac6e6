//! What one node's control asks of another's.

use crate::Control;
use crate::checkup::{Checkup, STORE_TIME};
use crate::looks::{LOOKS_TIME, UNSEEN};
use crate::settings::Profile;
use futures::future::join_all;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};
use tidewater_model::config::{NodeConfig, Role};
use tidewater_model::updates::{ClusterVersion, Since};
use tidewater_model::{DbId, GroupId, NodeId, Timestamp};
use tidewater_net::Service;

const ANSWER_TIME: Duration = Duration::from_millis(1500);
const CALLS_AT_ONCE: usize = 256;

type Marks = Since<3, Vec<(GroupId, Timestamp)>>;

#[derive(Serialize, Deserialize)]
enum PeerCall {
    Ping,
    Learn(Box<NodeConfig>),
    /// Tells the driver that there is new work. A lake node looks at the erasures, and has `troubles` if it can't.
    Nudge,
    WriteOff(Vec<GroupId>),
    Troubles,
    RoundTrips(Vec<NodeId>),
    CheckUp(Vec<NodeId>),
    Profile,
    /// Raises the catalog's mark, which the node keeps in memory, and asks for it.
    CatalogMark(Timestamp),
    /// Tells the driver to replace those of these that are down, without its usual wait.
    Replace(BTreeSet<NodeId>),
    /// As `Profile`, once a lake node has tried to write this version in `head`.
    FinalizeHead(ClusterVersion),
    /// Raises these groups' recent marks, which the node keeps in memory, and asks for them.
    RecentMarks(Marks),
    /// Asks what the node has lately refused work for lack of, as `troubles`.
    Shortages(Since<3, ()>),
    /// As `Nudge` to a lake node, which then searches the bucket for these databases' files only.
    LookFor(Since<4, Vec<DbId>>),
}

#[derive(Default, Serialize, Deserialize)]
struct PeerReply {
    troubles: Vec<String>,
    round_trips: Vec<Option<Duration>>,
    checkup: Checkup,
    catalog_mark: Timestamp,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    recent_marks: Option<Marks>,
}

fn raise(
    known: &mut BTreeMap<GroupId, Timestamp>,
    (group, mark): (GroupId, Timestamp),
) -> (GroupId, Timestamp) {
    (group, *known.entry(group).and_modify(|it| *it = mark.max(*it)).or_insert(mark))
}

impl Control {
    pub(crate) fn serve_peers(&self) {
        let control = self.clone();
        self.net().answer(Service::Control, CALLS_AT_ONCE, move |_, call| {
            let control = control.clone();
            async move { control.answer_peer(call).await }
        });
    }

    async fn answer_peer(&self, call: PeerCall) -> PeerReply {
        let mut reply = PeerReply::default();
        match call {
            PeerCall::Ping => {}
            PeerCall::Learn(node) => self.net().learn_nodes([*node]),
            PeerCall::WriteOff(groups) => self.fence_here(groups).await,
            PeerCall::CatalogMark(mark) => {
                let mut known = self.0.catalog_mark.lock();
                *known = mark.max(*known);
                reply.catalog_mark = *known;
            }
            PeerCall::RecentMarks(marks) => {
                let known = &mut *self.0.recent_marks.lock();
                reply.recent_marks =
                    Some(marks.map(|all| all.into_iter().map(|it| raise(known, it)).collect()));
            }
            PeerCall::Nudge if self.net().my_config().role == Role::Lake => {
                reply.troubles = self.troubles_of_look(None).await;
            }
            PeerCall::LookFor(databases) => {
                reply.troubles = self.troubles_of_look(Some(databases.into_inner())).await;
            }
            PeerCall::Nudge => self.0.driver.wake.notify_one(),
            PeerCall::Replace(nodes) => {
                self.0.driver.missed.lock().extend(nodes);
                self.0.driver.wake.notify_one();
            }
            PeerCall::Troubles => reply.troubles = self.0.driver.troubles.lock().clone(),
            PeerCall::Shortages(_) => reply.troubles = self.0.shortages.look(),
            PeerCall::CheckUp(peers) => reply.checkup = self.check_up(peers).await,
            PeerCall::Profile => reply.checkup.profile = Some(self.own_profile()),
            PeerCall::FinalizeHead(version) => {
                self.raise_head_version(version).await;
                reply.checkup.profile = Some(self.own_profile());
            }
            PeerCall::RoundTrips(nodes) => {
                reply.round_trips = join_all(nodes.iter().map(|node| self.round_trip(*node))).await;
            }
        }
        reply
    }

    async fn troubles_of_look(&self, databases: Option<Vec<DbId>>) -> Vec<String> {
        Vec::from_iter((!self.look_at_erasures_here(databases).await).then(|| UNSEEN.into()))
    }

    async fn call_peer(&self, node: NodeId, call: PeerCall, time: Duration) -> Option<PeerReply> {
        self.net().call(node, Service::Control, &call, time).await.ok()
    }

    /// The first ping may have to open the connection, so the second is timed.
    async fn round_trip(&self, node: NodeId) -> Option<Duration> {
        self.call_peer(node, PeerCall::Ping, ANSWER_TIME).await?;
        let sent = Instant::now();
        self.call_peer(node, PeerCall::Ping, ANSWER_TIME).await.map(|_| sent.elapsed())
    }

    /// How far each of `nodes` is from `from`, or `None` for one that it can't reach.
    pub(crate) async fn round_trips(
        &self,
        from: NodeId,
        nodes: Vec<NodeId>,
    ) -> Option<Vec<Option<Duration>>> {
        let reply = self.call_peer(from, PeerCall::RoundTrips(nodes), 3 * ANSWER_TIME).await?;
        Some(reply.round_trips)
    }

    /// A first call also opens the connection, which takes three more round trips.
    pub(crate) async fn answers(&self, node: NodeId) -> bool {
        let time = ANSWER_TIME + 4 * self.net().round_trip(node);
        self.call_peer(node, PeerCall::Ping, time).await.is_some()
    }

    pub(crate) async fn profile_of(&self, node: NodeId) -> Option<Profile> {
        let time = ANSWER_TIME + 4 * self.net().round_trip(node);
        self.call_peer(node, PeerCall::Profile, time).await?.checkup.profile
    }

    /// Returns the version that `head` then has.
    pub(crate) async fn finalize_head_at(
        &self,
        lake: NodeId,
        version: ClusterVersion,
    ) -> Option<ClusterVersion> {
        self.answers(lake).await.then_some(())?;
        let reply = self.call_peer(lake, PeerCall::FinalizeHead(version), 4 * STORE_TIME).await?;
        reply.checkup.profile?.head_version
    }

    /// `None` if `node` doesn't answer. The ping spares the longer wait for one that is cut off.
    pub(crate) async fn checkup_of(&self, node: NodeId, peers: &[NodeId]) -> Option<Checkup> {
        self.answers(node).await.then_some(())?;
        let slowest = self.net().config().latency_ms.map_or(0, |(_, most)| most);
        let time = STORE_TIME + ANSWER_TIME + 5 * Duration::from_millis(slowest.into());
        Some(self.call_peer(node, PeerCall::CheckUp(peers.into()), time).await?.checkup)
    }

    pub(crate) async fn look_at_erasures_on(
        &self,
        lake: NodeId,
        databases: Option<Since<4, Vec<DbId>>>,
    ) -> bool {
        let call = databases.map_or(PeerCall::Nudge, PeerCall::LookFor);
        self.answers(lake).await
            && (self.call_peer(lake, call, LOOKS_TIME + ANSWER_TIME).await)
                .is_some_and(|reply| reply.troubles.is_empty())
    }

    pub(crate) async fn is_up(&self, node: &NodeConfig) -> bool {
        if node.role != Role::Store {
            return self.answers(node.id).await;
        }
        // A store has no control to ask.
        let connect = tidewater_net::addresses::connect(&node.host, node.port);
        matches!(tokio::time::timeout(ANSWER_TIME, connect).await, Ok(Ok(_)))
    }

    /// Nodes that miss this read of the new one in the catalog.
    pub(crate) async fn introduce(&self, new: &NodeConfig) {
        let config = self.net().config();
        let learn = |node: &NodeConfig| {
            self.call_peer(node.id, PeerCall::Learn(new.clone().into()), ANSWER_TIME)
        };
        join_all(config.nodes.iter().filter(|node| node.role != Role::Store).map(learn)).await;
    }

    /// Nodes that miss this read of it in the catalog.
    pub(crate) async fn spread_write_off(&self, groups: &[GroupId]) {
        let config = self.net().config();
        let tell = |node: &NodeConfig| {
            self.call_peer(node.id, PeerCall::WriteOff(groups.into()), ANSWER_TIME)
        };
        join_all(config.nodes.iter().filter(|node| node.role != Role::Store).map(tell)).await;
    }

    /// Leaves a mark of the catalog's with every node in reach, and returns the latest that any has.
    pub(crate) async fn share_catalog_mark(&self, mark: Timestamp) -> Timestamp {
        let config = self.net().config();
        let ask = |node: &NodeConfig| {
            let time = ANSWER_TIME + 4 * self.net().round_trip(node.id);
            self.call_peer(node.id, PeerCall::CatalogMark(mark), time)
        };
        let replies = join_all(config.nodes.iter().filter(|it| it.role != Role::Store).map(ask));
        replies.await.into_iter().flatten().map(|it| it.catalog_mark).fold(mark, Ord::max)
    }

    /// Leaves marks with the catalog's members, and the catalog's own with every edge. Returns the latest
    /// that any has of those groups.
    pub(crate) async fn share_recent_marks(&self, marks: Vec<(GroupId, Timestamp)>) -> Marks {
        let marks = Marks::always(marks);
        let keepers = match marks.iter().any(|it| it.0 == GroupId::CATALOG) {
            true => self.net().config().with_role(Role::Edge).map(|edge| edge.id).collect(),
            false => self.net().catalog_voters(),
        };
        let ask = |node| {
            let time = ANSWER_TIME + 4 * self.net().round_trip(node);
            self.call_peer(node, PeerCall::RecentMarks(marks.clone()), time)
        };
        let (replies, mut latest) = (join_all(keepers.into_iter().map(ask)).await, BTreeMap::new());
        for known in replies.into_iter().flatten().filter_map(|it| it.recent_marks) {
            known.iter().for_each(|mark| _ = raise(&mut latest, *mark));
        }
        Marks::always(latest.into_iter().collect())
    }

    /// Opens connections that will soon be needed: a first call costs three more round trips.
    pub(crate) fn dial_edges(&self) {
        for edge in self.net().config().with_role(Role::Edge) {
            self.net().send(edge.id, Service::Control, &PeerCall::Ping);
        }
    }

    /// Saves the driver's wait for its next look at the catalog.
    pub(crate) fn nudge_driver(&self) {
        if let Some(driver) = self.router().leader(GroupId::CATALOG) {
            self.net().send(driver, Service::Control, &PeerCall::Nudge);
        }
    }

    pub(crate) fn ask_for_spares(&self, missed: &BTreeSet<NodeId>) {
        if let Some(driver) = self.router().leader(GroupId::CATALOG) {
            self.net().send(driver, Service::Control, &PeerCall::Replace(missed.clone()));
        }
    }

    pub(crate) async fn shortages_of(&self, node: NodeId) -> Vec<String> {
        if node == self.net().me() {
            return self.0.shortages.look();
        }
        let call = PeerCall::Shortages(Since::always(()));
        self.call_peer(node, call, ANSWER_TIME).await.unwrap_or_default().troubles
    }

    /// Why the driver's jobs last failed.
    pub(crate) async fn troubles(&self) -> Vec<String> {
        let Some(driver) = self.router().leader(GroupId::CATALOG) else { return Vec::new() };
        self.call_peer(driver, PeerCall::Troubles, ANSWER_TIME).await.unwrap_or_default().troubles
    }
}

#[test]
fn golden_bytes_keep_their_meaning() {
    tidewater_golden::message::<PeerCall>("control-call");
    tidewater_golden::message::<PeerReply>("control-reply");
}
