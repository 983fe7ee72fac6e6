//! Decides how many groups a region has, and who the first members of a new one are.
//!
//! An edge's groups come in pairs. The two have the same followers, so they share their messages, and in
//! the opposite order, so two edges share their homes when the leader fails. An edge has a pair for each
//! of its loops. In a large region it has at least three, each with other followers.

use super::{GroupCounts, Placement};
use crate::layout::{GroupState, MEMBERS};
use tidewater_model::home::GroupRoute;
use tidewater_model::{GroupId, NodeId};

/// With this many, six edges share a failed one's homes.
const PAIRS_TO_SPREAD: usize = 3;
/// Each further peer costs batching, and makes it likelier that two failures stop some group.
const MOST_PEERS: usize = 8;

impl Placement<'_> {
    /// Every edge of a region gets the same share of its load, so the one with the fewest loops decides.
    fn pairs_per_edge(&self, edges: &[NodeId], has_heirs: bool) -> usize {
        let loops = edges.iter().map(|edge| self.loops.get(edge).copied());
        let Some(loops) = loops.min().flatten().map(|loops| loops.max(1)) else { return 1 };
        match has_heirs {
            true => PAIRS_TO_SPREAD.min((edges.len() - 1) / 2).next_multiple_of(loops),
            false => loops,
        }
    }

    /// Founds groups until each edge has its number. An edge gets one of each pair in a row, so that
    /// the ids of a pair leave the same remainder when they are divided by the number of loops.
    pub(super) fn found_in(
        &self,
        region: &str,
        counts: &mut GroupCounts,
        founded: &mut Vec<GroupRoute>,
    ) {
        let edges: Vec<_> = self.edges_in(region).filter(|id| !self.gone.contains(id)).collect();
        // The second of a pair is of use only if two other edges of the region could take over.
        let spans = self.config.spanning_regions.iter().any(|it| it == region);
        let has_heirs = !spans && edges.len() >= MEMBERS;
        let pairs = self.pairs_per_edge(&edges, has_heirs);
        let groups = self.layout.groups_in(region).filter(|g| g.state != GroupState::Closed);
        let mut lists: Vec<_> = groups.map(|group| group.route.members.clone()).collect();
        let mut leads = GroupCounts::default();
        leads.take(lists.iter().map(|members| &members[0]));
        for _ in lists.len()..edges.len() * pairs * if has_heirs { 2 } else { 1 } {
            let first = (0..edges.len()).min_by_key(|index| leads.of(edges[*index]) / pairs);
            let mut ring = edges.clone();
            ring.rotate_left(first.unwrap_or_default());
            let led: Vec<_> =
                lists.iter().filter(|it| it[0] == ring[0]).map(Vec::as_slice).collect();
            let group = GroupId(self.layout.last_group.0 + 1 + founded.len() as u32);
            let members = if has_heirs { next_members(&ring, &led, pairs) } else { ring };
            let mut route = GroupRoute { group, region: region.into(), members };
            route.members.truncate(MEMBERS);
            let room = self.layout.room(self.layout.configs(&route.members));
            if self.spans(&route) || room < route.members.len() {
                route.members.truncate(1);
            }
            // Where hosts or zones rule a follower out, a peer that the leader lacks so far comes first.
            let mut wary = counts.clone();
            for follower in led.iter().flat_map(|members| &members[1..]).filter(|_| pairs > 1) {
                *wary.0.entry(*follower).or_default() += lists.len() * MEMBERS;
            }
            route.members = self.fill(&route, &wary);
            // Every first member must answer before a group can start, so wait for the latecomers.
            let living = self.layout.active_edges().filter(|edge| !self.gone.contains(&edge.id));
            let size = MEMBERS.min(self.layout.room(living));
            if route.members.len() < size || !route.members.iter().all(|m| self.up.contains(m)) {
                return;
            }
            leads.take(&route.members[..1]);
            counts.take(&route.members);
            lists.push(route.members.clone());
            founded.push(route);
        }
    }
}

/// The members of the next group of the `ring`'s first edge, which has `led` so far.
fn next_members(ring: &[NodeId], led: &[&[NodeId]], pairs: usize) -> Vec<NodeId> {
    let mut lacking: Vec<Vec<NodeId>> = Vec::new();
    for members in led {
        match (lacking.iter().position(|twin| twin == members), *members) {
            (Some(place), _) => drop(lacking.remove(place)),
            (None, &[leader, second, third]) => lacking.push(vec![leader, third, second]),
            (None, _) => {}
        }
    }
    let are_all_begun = led.len() + lacking.len() >= 2 * pairs;
    if are_all_begun && !lacking.is_empty() {
        return lacking.remove(0);
    }
    let peers = &ring[1..ring.len().min(1 + MOST_PEERS)];
    let pair = |at: usize| [peers[2 * at % peers.len()], peers[(2 * at + 1) % peers.len()]];
    let uses = |peer: &NodeId| led.iter().filter(|members| members.contains(peer)).count();
    let followers = (0..pairs).map(pair).min_by_key(|both| both.iter().map(uses).sum::<usize>());
    [ring[0]].into_iter().chain(followers.into_iter().flatten()).collect()
}
