//! Has a node stand aside when it alone can't carry writes between the edges and the lake.
//!
//! An outage that all share moves nothing: a node gives way only to a peer that reaches more.

use crate::Control;
use futures::future::join_all;
use std::collections::BTreeSet;
use std::time::Duration;
use tidewater_catalog::Timeouts;
use tidewater_model::config::Role;
use tidewater_model::home::NodeCall;
use tidewater_model::{GroupId, NodeId, Result};

const LOOK_EVERY: Duration = Duration::from_secs(2);

impl Control {
    /// Tells this lake node whenever it should give up its shards, or may have them again.
    pub fn stand_aside_with(&self, tell: impl Fn(bool) + Send + 'static) {
        let control = self.clone();
        tokio::spawn(async move {
            let mut was_worse = false;
            loop {
                tokio::time::sleep(LOOK_EVERY).await;
                let is_worse = control.reaches_fewer_regions().await;
                tell(is_worse && was_worse);
                was_worse = is_worse;
            }
        });
    }

    /// Has this edge hand over the groups in which another member reaches more lake nodes.
    pub(crate) async fn keep_comparing_reach(self) {
        let (mut before, mut told) = (Vec::new(), Vec::new());
        while self.net().my_config().role == Role::Edge {
            tokio::time::sleep(LOOK_EVERY).await;
            let Ok(now) = self.groups_that_reach_more().await else { continue };
            let groups: Vec<_> = now.iter().copied().filter(|id| before.contains(id)).collect();
            before = now;
            let call = NodeCall::CutOffFromLake(groups.clone());
            if groups != told
                && self.call_node(self.net().me(), &call, Timeouts::COMMIT).await.is_ok()
            {
                tracing::warn!(?groups, "in these groups, another member reaches more of the lake");
                told = groups;
            }
        }
    }

    async fn with_role_unreached(&self, role: Role) -> (Vec<NodeId>, BTreeSet<NodeId>) {
        let nodes: Vec<_> = self.net().config().with_role(role).map(|node| node.id).collect();
        let answers = join_all(nodes.iter().map(|node| self.answers(*node))).await;
        let silent = nodes.iter().zip(answers).filter(|(_, answers)| !answers);
        let silent = silent.map(|(node, _)| *node).collect();
        (nodes, silent)
    }

    /// The `peers` that answer, and whose list of the `nodes` that they can't reach passes the test.
    async fn peers_missing(
        &self,
        peers: BTreeSet<NodeId>,
        nodes: &[NodeId],
        test: impl Fn(&BTreeSet<NodeId>) -> bool,
    ) -> Vec<NodeId> {
        let others: Vec<_> = peers.into_iter().filter(|peer| *peer != self.net().me()).collect();
        let replies =
            join_all(others.iter().map(|peer| self.round_trips(*peer, nodes.into()))).await;
        let passes = |(peer, times): (NodeId, Option<Vec<Option<_>>>)| {
            let silent = nodes.iter().zip(times?).filter(|(_, time)| time.is_none());
            test(&silent.map(|(node, _)| *node).collect()).then_some(peer)
        };
        others.into_iter().zip(replies).filter_map(passes).collect()
    }

    async fn groups_that_reach_more(&self) -> Result<Vec<GroupId>> {
        let (lakes, mine) = self.with_role_unreached(Role::Lake).await;
        if mine.is_empty() {
            return Ok(Vec::new());
        }
        let ask = async |call| self.call_node(self.net().me(), &call, Timeouts::COMMIT).await;
        let groups = ask(NodeCall::Status).await?.groups;
        let mut views = ask(NodeCall::Locate { names: Vec::new(), groups }).await?.views;
        let members = views.iter().flat_map(|view| view.members.clone()).collect();
        let better = self.peers_missing(members, &lakes, |theirs| is_better(theirs, &mine)).await;
        views.retain(|view| view.members.iter().any(|member| better.contains(member)));
        Ok(views.iter().map(|view| view.group).collect())
    }

    /// A region counts as reached if most of its edges are, since its groups then find such a leader.
    async fn reaches_fewer_regions(&self) -> bool {
        let config = self.net().config();
        let lost_regions = |silent: &BTreeSet<NodeId>| -> BTreeSet<_> {
            let edges = || config.with_role(Role::Edge);
            let is_lost = |region: &&String| {
                let there = || edges().filter(|edge| edge.region == **region);
                2 * there().filter(|edge| silent.contains(&edge.id)).count() > there().count()
            };
            edges()
                .filter(|it| silent.contains(&it.id))
                .map(|it| &it.region)
                .filter(is_lost)
                .collect()
        };
        let lakes: BTreeSet<_> = config.with_role(Role::Lake).map(|node| node.id).collect();
        if lakes.len() < 2 {
            return false;
        }
        let (edges, silent) = self.with_role_unreached(Role::Edge).await;
        let mine = lost_regions(&silent);
        let reaches_more = |silent: &BTreeSet<NodeId>| is_better(&lost_regions(silent), &mine);
        !mine.is_empty() && !self.peers_missing(lakes, &edges, reaches_more).await.is_empty()
    }
}

fn is_better<T: Ord>(their_losses: &BTreeSet<T>, mine: &BTreeSet<T>) -> bool {
    their_losses.len() < mine.len() && their_losses.is_subset(mine)
}
