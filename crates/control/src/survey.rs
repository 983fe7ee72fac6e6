//! Asks nodes and groups how they are: all at once, with the groups of one leader in one call.

use crate::Control;
use crate::layout::Layout;
use futures::future::{join, join_all};
use std::collections::{BTreeMap, BTreeSet};
use tidewater_catalog::Timeouts;
use tidewater_model::fitness::Ailment;
use tidewater_model::home::{GroupCall, GroupReply, GroupStatus, NodeCall, NodeStatus};
use tidewater_model::{GroupId, NodeId, Result, Timestamp};
use tidewater_net::Service;

/// Those that didn't answer are left out.
#[derive(Debug, Default)]
pub struct Survey {
    pub nodes: BTreeMap<NodeId, NodeStatus>,
    pub groups: BTreeMap<GroupId, LeaderReport>,
    /// When it ended, by the cluster's time.
    pub at: Timestamp,
}

impl Survey {
    pub fn ailments(&self) -> impl Iterator<Item = (NodeId, Ailment)> {
        let fitness = self.nodes.iter().filter_map(|(id, it)| Some((*id, it.fitness.as_ref()?)));
        fitness.flat_map(|(id, it)| it.ailments.iter().map(move |ailment| (id, *ailment)))
    }

    /// Whether an edge leaves groups that it should lead to others, for reasons of its own.
    pub fn declines_groups(&self, node: NodeId) -> bool {
        let fitness = self.nodes.get(&node).and_then(|it| it.fitness.as_ref());
        fitness.is_some_and(|it| it.lent_groups > 0 || !it.ailments.is_empty())
    }

    pub fn lag_seconds(&self, led: &LeaderReport) -> f64 {
        led.status.oldest_unconfirmed.map_or(0.0, |time| self.at.since(time).as_secs_f64())
    }
}

#[derive(Debug, Default)]
pub struct LeaderReport {
    pub leader: NodeId,
    pub status: GroupStatus,
}

impl From<(GroupReply, NodeId)> for LeaderReport {
    fn from((reply, leader): (GroupReply, NodeId)) -> Self {
        let GroupReply::Status(status) = reply else {
            unreachable!("{reply:?} in reply to Status")
        };
        Self { leader, status: *status }
    }
}

impl Control {
    pub(crate) async fn survey_all(&self, layout: &Layout) -> Survey {
        // A node that was let go may be switched off, and would hold up every round.
        let seated = layout.groups.values().flat_map(|group| group.route.members.iter().copied());
        let needed = layout.active_edges().map(|edge| edge.id).filter(|id| layout.is_needed(*id));
        let edges = seated.chain(needed).collect::<BTreeSet<_>>().into_iter().collect();
        self.survey(edges, layout.groups.keys().copied().collect()).await
    }

    pub(crate) async fn survey(&self, nodes: Vec<NodeId>, groups: Vec<GroupId>) -> Survey {
        let nodes = nodes.into_iter().map(|node| async move {
            Some((node, self.call_node(node, &NodeCall::Status, Timeouts::STATUS).await.ok()?))
        });
        let finish = |group, reply| async move {
            let report = match reply {
                Some(reply) => LeaderReport::from(reply),
                None => self.group_status(group, Timeouts::STATUS).await.ok()?,
            };
            Some((group, report))
        };
        let calls = (vec![GroupCall::Status], Timeouts::STATUS);
        let groups = self.router().call_groups(groups, calls, finish);
        let (nodes, groups) = join(join_all(nodes), groups).await;
        Survey {
            nodes: nodes.into_iter().flatten().collect(),
            groups: groups.into_iter().flatten().collect(),
            at: self.now(),
        }
    }

    pub(crate) async fn group_status(
        &self,
        group: GroupId,
        timeouts: Timeouts,
    ) -> Result<LeaderReport> {
        self.router().call_group(group, GroupCall::Status, timeouts).await.map(LeaderReport::from)
    }

    pub(crate) async fn call_node(
        &self,
        node: NodeId,
        call: &NodeCall,
        timeouts: Timeouts,
    ) -> Result<NodeStatus> {
        self.net().call(node, Service::Node, call, timeouts.answer).await.map_err(|error| {
            tidewater_model::Code::Unavailable.error(format!("{}: {error}", self.node_name(node)))
        })?
    }

    pub(crate) fn node_name(&self, node: NodeId) -> String {
        let config = self.net().config();
        config.node(node).map_or_else(|| format!("node {node}"), |node| node.name.clone())
    }
}
