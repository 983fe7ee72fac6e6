//! Finalizes an update of Tidewater by the real steps, in the real logs and `head`.
//!
//! Two finalizers run at once, and each is killed at any point, again and again. Meanwhile an operator rolls
//! back nodes whose folders allow it. The catalog's row and the nodes' builds are simulated.

use crate::choices::{ms, pick};
use crate::clients::Client;
use crate::coverage::reached;
use crate::script::groups;
use crate::sim::Sim;
use crate::world::World;
use futures::future::{Either, join, join_all, select};
use std::collections::{BTreeMap, BTreeSet};
use std::pin::pin;
use tidewater_lake::protocol::Offer;
use tidewater_model::home::{GroupCall, GroupReply};
use tidewater_model::updates::{ClusterVersion, Listed, NodeVersion, Seen, Spoken, Step};
use tidewater_model::{GroupId, NodeId};

const OLD: ClusterVersion = Spoken::BUILT.oldest;
const NEW: ClusterVersion = Spoken::BUILT.newest;

#[derive(Default)]
pub struct Update {
    listed: Listed,
    rolled_back: BTreeSet<NodeId>,
    /// The nodes whose folders have the new version.
    bound: BTreeSet<NodeId>,
    /// The groups that have said that they have it.
    finalized: BTreeSet<GroupId>,
}

impl World {
    fn needed_nodes(&self) -> Vec<NodeId> {
        self.live_edges().into_iter().chain(self.plan.lakes.clone()).collect()
    }

    fn node_version(&self, node: NodeId) -> Option<NodeVersion> {
        let Update { rolled_back, bound, .. } = &self.update;
        let newest = if rolled_back.contains(&node) { OLD } else { NEW };
        let ours = NodeVersion::ours(Some(if bound.contains(&node) { NEW } else { OLD }));
        self.is_awake(node)
            .then_some(NodeVersion { speaks: Spoken { oldest: OLD, newest }, ..ours })
    }

    fn swap_builds(&mut self) {
        self.update.rolled_back.clear();
        let nodes = self.needed_nodes();
        let node = pick(&mut self.rng, &nodes);
        if self.is_stormy
            && pick(&mut self.rng, &[true, false])
            && !self.update.bound.contains(&node)
        {
            self.update.rolled_back.insert(node);
        }
    }

    fn check_nobody_can_roll_back(&self, holder: &str) {
        let unbound = self.needed_nodes().into_iter().find(|it| !self.update.bound.contains(it));
        assert!(
            unbound.is_none(),
            "updates: {holder} has the new version, but {unbound:?} can roll back"
        );
    }
}

pub async fn finalize(sim: &Sim) {
    while join(try_until_killed(sim), try_until_killed(sim)).await == (false, false) {
        sim.with(World::swap_builds);
        sim.sleep(ms(200)).await;
    }
    reached("update: finalized");
    let head = sim.world().store.head().map(|head| head.version);
    assert_eq!(
        (sim.world().update.listed.in_force, head),
        (NEW, Some(NEW)),
        "updates: it ended early"
    );
}

async fn try_until_killed(sim: &Sim) -> bool {
    let life = ms(sim.pick(&[30, 150, 600, 2_000, 15_000]));
    match select(pin!(try_to_finalize(sim)), pin!(sim.sleep(life))).await {
        Either::Left((is_done, _)) => is_done,
        Either::Right(_) => {
            let Listed { decided, in_force } = sim.world().update.listed;
            if in_force < decided {
                reached("update: finalizer killed half way");
            }
            false
        }
    }
}

async fn try_to_finalize(sim: &Sim) -> bool {
    let seen = look(sim).await;
    match seen.finalizable() {
        Ok(NEW) => take(sim, Step::Decide).await,
        _ if seen.reached() == NEW => {}
        _ => return false,
    }
    loop {
        let steps = look(sim).await.next_steps();
        if steps.is_empty() {
            return true;
        }
        join_all(steps.into_iter().map(|step| take(sim, step))).await;
    }
}

async fn look(sim: &Sim) -> Seen {
    let listed = sim.world().update.listed;
    let ask = async |group| (group, group_version(sim, group).await);
    let groups = BTreeMap::from_iter(join_all(groups(sim).into_iter().map(ask)).await);
    let world = sim.world();
    let head = world.store.head().map(|head| head.version);
    if head == Some(NEW) {
        world.check_nobody_can_roll_back("`head`");
    }
    let nodes = world.needed_nodes().into_iter().map(|id| (id, world.node_version(id))).collect();
    Seen { listed, nodes, head, groups }
}

async fn group_version(sim: &Sim, group: GroupId) -> Option<ClusterVersion> {
    let was_finalized = sim.world().update.finalized.contains(&group);
    let reply = Client::new(sim).call_group(group, &GroupCall::Status).await;
    let GroupReply::Status(status) = reply?.ok()? else { return None };
    assert!(
        !was_finalized || status.cluster_version == NEW,
        "updates: group {group} has gone back"
    );
    if status.cluster_version == NEW || status.leaders.is_some() {
        sim.world().check_nobody_can_roll_back(&format!("group {group}"));
    }
    Some(status.cluster_version)
}

async fn take(sim: &Sim, step: Step) {
    sim.sleep(ms(100)).await;
    match step {
        Step::Decide => sim.world().update.listed.decided = NEW,
        // An old build exits, and is updated.
        Step::Bind(node) => sim.with(|world| {
            if world.is_awake(node) && !world.update.rolled_back.remove(&node) {
                world.update.bound.insert(node);
            }
        }),
        Step::Head => {
            sim.world().offer_to_committer(Offer { finalize: Some(NEW), ..Offer::default() });
            sim.sleep(ms(400)).await;
        }
        Step::Group(group) => {
            let reply = Client::new(sim).call_group(group, &GroupCall::Finalize(NEW)).await;
            sim.world().update.finalized.extend(reply.and_then(Result::ok).map(|_| group));
        }
        Step::Enforce => sim.world().update.listed.in_force = NEW,
    }
}
