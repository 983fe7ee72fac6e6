//! Places the catalog's group, which alone grows and shrinks with the cluster.

use super::{GroupCounts, Placement};
use crate::layout::MEMBERS;
use std::collections::BTreeSet;
use tidewater_model::NodeId;
use tidewater_model::config::NodeConfig;
use tidewater_model::home::GroupRoute;
use tidewater_model::voters::{self, FEW_VOTERS};

impl Placement<'_> {
    /// The voters that it should have. It grows only onto edges that are up, and shrinks only when edges
    /// are let go, so a voter that is merely lost stays until there is a spare.
    pub(super) fn fill_catalog(&self, route: &GroupRoute, counts: &GroupCounts) -> Vec<NodeId> {
        let open = self.layout.active_edges().filter(|edge| self.layout.is_open(&edge.region));
        let open = open.filter(|it| route.members.contains(&it.id) || self.up.contains(&it.id));
        let room = voters::how_many(&self.apart(voters::rank(open.collect(), |_, _| ())));
        let ranked = self.apart(self.rank_voters(route, counts, route.members.len() > room));
        let size = if route.members.len() > FEW_VOTERS {
            room
        } else {
            room.min(voters::how_many(&ranked))
        };
        let mut members: Vec<_> = ranked.iter().map(|edge| edge.id).collect();
        let mut lost: Vec<_> = route.members.iter().filter(|it| !members.contains(it)).collect();
        lost.sort_by_key(|node| (self.layout.is_dead(**node), !self.up.contains(node)));
        members.extend(lost);
        members.truncate(size);
        members
    }

    /// Members keep their seats, but those that are down are the first to go when there are too many.
    fn rank_voters(
        &self,
        route: &GroupRoute,
        counts: &GroupCounts,
        shrinks: bool,
    ) -> Vec<&NodeConfig> {
        let usable = self.layout.nodes.values().filter(|node| self.may_stay(route, node));
        let edges = usable.map(|node| &node.config);
        let edges = edges.filter(|it| route.members.contains(&it.id) || self.up.contains(&it.id));
        voters::rank(edges.collect(), |edge, seated| {
            let seat = route.members.iter().position(|member| *member == edge.id);
            let distance =
                seated.first().map(|it| self.distances.between(&it.region, &edge.region));
            let is_spare = shrinks && !self.up.contains(&edge.id);
            (is_spare, seat.unwrap_or(usize::MAX), distance, counts.of(edge.id))
        })
    }

    /// Leaves out those that share a host with an earlier one, once the cluster has had three hosts.
    fn apart<'a>(&self, mut ranked: Vec<&'a NodeConfig>) -> Vec<&'a NodeConfig> {
        let (keeps_apart, mut hosts) =
            (self.layout.hosts_for_a_group() == MEMBERS, BTreeSet::new());
        ranked.retain(|edge| !keeps_apart || hosts.insert(edge.machine()));
        ranked
    }
}
