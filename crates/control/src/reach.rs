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
use tidewater_model::{NodeId, Result};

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

    /// Has this edge hand over its groups while only other members reach a lake node.
    pub(crate) async fn keep_comparing_reach(self) {
        let (mut was_worse, mut told) = (false, false);
        while self.net().my_config().role == Role::Edge {
            tokio::time::sleep(LOOK_EVERY).await;
            let is_worse = self.reaches_fewer_lakes().await.unwrap_or(was_worse);
            let is_cut_off = is_worse && was_worse;
            was_worse = is_worse;
            let call = NodeCall::CutOffFromLake(is_cut_off);
            if is_cut_off != told
                && self.call_node(self.net().me(), &call, Timeouts::COMMIT).await.is_ok()
            {
                tracing::warn!(is_cut_off, "this edge's reach of the lake has changed");
                told = is_cut_off;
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

    /// Which of `nodes` each of the `peers` that answers can't reach.
    async fn unreached_by(
        &self,
        peers: BTreeSet<NodeId>,
        nodes: &[NodeId],
    ) -> Vec<BTreeSet<NodeId>> {
        let others = peers.into_iter().filter(|peer| *peer != self.net().me());
        let replies = join_all(others.map(|peer| self.round_trips(peer, nodes.into()))).await;
        let silent = |times: Vec<Option<_>>| {
            nodes.iter().zip(times).filter(|(_, time)| time.is_none()).map(|it| *it.0).collect()
        };
        replies.into_iter().flatten().map(silent).collect()
    }

    async fn reaches_fewer_lakes(&self) -> Result<bool> {
        let (lakes, mine) = self.with_role_unreached(Role::Lake).await;
        if mine.is_empty() {
            return Ok(false);
        }
        let ask = async |call| self.call_node(self.net().me(), &call, Timeouts::COMMIT).await;
        let groups = ask(NodeCall::Status).await?.groups;
        let views = ask(NodeCall::Locate { names: Vec::new(), groups }).await?.views;
        let members = views.into_iter().flat_map(|view| view.members).collect();
        Ok(self.unreached_by(members, &lakes).await.iter().any(|it| is_better(it, &mine)))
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
        !mine.is_empty()
            && self
                .unreached_by(lakes, &edges)
                .await
                .iter()
                .any(|it| is_better(&lost_regions(it), &mine))
    }
}

fn is_better<T: Ord>(their_losses: &BTreeSet<T>, mine: &BTreeSet<T>) -> bool {
    their_losses.len() < mine.len() && their_losses.is_subset(mine)
}
