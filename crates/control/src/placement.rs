//! Decides which nodes should be in which groups. It does no I/O.
//!
//! Each edge leads several groups, with different second members, so other edges share its homes when it
//! fails. Members stay where they are unless there is a reason, and a group never shrinks: a lost
//! member is kept until there is a spare.
//! Once the cluster has had three hosts, no edge is seated beside another member on its host, since
//! those two could acknowledge a write alone. Members that already share one are moved apart.
//!
//! Among the edges that those rules allow, members are in as many zones as there are. An edge without
//! a zone shares none.
//!
//! A spanning group's own region never gets a second seat while the cluster has two edges elsewhere,
//! and borrowed members come from as many regions as there are. Members change one at a time, so
//! that all this holds on the way too.
//!
//! Before all of these, no edge is seated outside the jurisdiction of a group's region. One that is
//! there already is replaced as soon as there is an edge inside, even if the group then ceases to span.

mod catalog;
mod founding;

use crate::distances::Distances;
use crate::layout::{GroupEntry, GroupState, Layout, MEMBERS, Node, NodeState};
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use tidewater_model::config::{ClusterConfig, NodeConfig, Role};
use tidewater_model::home::GroupRoute;
use tidewater_model::hosts::count_hosts;
use tidewater_model::{GroupId, NodeId};

#[derive(Clone, Debug, PartialEq)]
pub enum Change {
    Found(Vec<GroupRoute>),
    Members { group: GroupId, from: Vec<NodeId>, to: Vec<NodeId> },
}

impl Change {
    /// Whether it gives a seat to an edge outside a group's region, for which distances matter.
    pub fn seats_abroad(&self, layout: &Layout) -> bool {
        let is_abroad =
            |route: &GroupRoute, id: &NodeId| layout.count_in(&route.region, &[*id]) == 0;
        match self {
            Self::Found(routes) => {
                routes.iter().any(|it| it.members.iter().any(|id| is_abroad(it, id)))
            }
            Self::Members { group, from, to } => {
                to.iter().any(|id| !from.contains(id) && is_abroad(&layout.groups[group].route, id))
            }
        }
    }
}

pub struct Placement<'a> {
    pub layout: &'a Layout,
    pub config: &'a ClusterConfig,
    /// Whether every node's list of spanning regions is known to be in `config`'s.
    pub is_agreed: bool,
    pub up: &'a BTreeSet<NodeId>,
    /// The groups whose leaders answer, each with the voters that it has now.
    pub led: &'a BTreeMap<GroupId, Vec<NodeId>>,
    /// Down for so long that they should be replaced.
    pub gone: &'a BTreeSet<NodeId>,
    pub distances: &'a Distances,
    /// How many loops each edge has. It is empty before cluster version 4, and each edge then leads two groups.
    pub loops: &'a BTreeMap<NodeId, usize>,
}

/// How many groups each node is in.
#[derive(Clone, Default)]
struct GroupCounts(BTreeMap<NodeId, usize>);

impl GroupCounts {
    fn take<'a>(&mut self, members: impl IntoIterator<Item = &'a NodeId>) {
        members.into_iter().for_each(|member| *self.0.entry(*member).or_default() += 1);
    }

    fn of(&self, node: NodeId) -> usize {
        self.0.get(&node).copied().unwrap_or_default()
    }

    /// The pairs of edges of which the first could give the second a seat, widest gap first.
    fn uneven(&self, edges: &[NodeId]) -> Vec<(NodeId, NodeId)> {
        let pairs = edges.iter().rev().flat_map(|most| edges.iter().map(|few| (*most, *few)));
        let mut pairs: Vec<_> = pairs.filter(|(a, b)| self.of(*a) >= self.of(*b) + 2).collect();
        pairs.sort_by_key(|(most, fewest)| Reverse(self.of(*most) - self.of(*fewest)));
        pairs
    }
}

impl Placement<'_> {
    pub fn changes(&self) -> Vec<Change> {
        let mut counts = GroupCounts::default();
        counts.take(self.layout.groups.values().flat_map(|group| &group.route.members));
        let mut changes = Vec::new();
        let mut busy = BTreeSet::new();
        let hosts = self.layout.hosts_for_a_group();
        for GroupEntry { route, state, .. } in self.layout.groups.values() {
            // Founders must agree on who they are, and only a leader can change members.
            let is_stuck = *state == GroupState::Founding || !self.led.contains_key(&route.group);
            let goal = match route.group {
                _ if is_stuck => continue,
                GroupId::CATALOG => self.fill_catalog(route, &counts),
                _ if self.is_sound(route, hosts) => continue,
                _ => self.fill(route, &counts),
            };
            let mut to = self.step(route, goal);
            // A group that was founded again without a dead member must not call it: the log that
            // it has is of another history.
            let voters = &self.led[&route.group];
            if voters.iter().all(|voter| to.contains(voter)) {
                to.retain(|member| voters.contains(member) || !self.layout.is_dead(*member));
            }
            if to != route.members {
                counts.take(to.iter().filter(|member| !route.members.contains(member)));
                busy.insert(&route.region);
                changes.push(change(route, to));
            }
        }
        let mut founded = Vec::new();
        for region in self.layout.regions.keys() {
            if self.layout.is_open(region) && !busy.contains(region) {
                let before = founded.len();
                self.found_in(region, &mut counts, &mut founded);
                changes.extend((founded.len() == before).then(|| self.even_out(region)).flatten());
            }
        }
        changes.extend((!founded.is_empty()).then_some(Change::Found(founded)));
        changes
    }

    /// A shortcut that keeps a quiet round linear: every member is usable, and where it belongs.
    fn is_sound(&self, route: &GroupRoute, hosts: usize) -> bool {
        let nodes = route.members.iter().filter_map(|member| self.layout.nodes.get(member));
        let usable = nodes.filter(|node| self.may_stay(route, node));
        let regions: Vec<_> = usable.map(|node| &node.config.region).collect();
        regions.len() == MEMBERS
            && self.zone_sharers(&route.members) == 0
            && self.hosts_of(&route.members) == hosts
            && *regions[0] == route.region
            && BTreeSet::from_iter(regions).len() == if self.spans(route) { MEMBERS } else { 1 }
    }

    fn hosts_of(&self, members: &[NodeId]) -> usize {
        count_hosts(self.layout.configs(members))
    }

    /// How many pairs of them are in one zone.
    fn zone_sharers(&self, members: &[NodeId]) -> usize {
        let later = |seat| self.layout.configs(members).skip(seat + 1);
        let seated = self.layout.configs(members).enumerate();
        seated.map(|(seat, node)| later(seat).filter(|it| it.shares_zone(node)).count()).sum()
    }

    fn spans(&self, route: &GroupRoute) -> bool {
        // A node that has not been heard may list the region, so a group that is spread stays so.
        let may_be_listed = || {
            let at_home = self.layout.active_edges().filter(|node| node.region == route.region);
            route.members.len() == MEMBERS
                && self.layout.count_in(&route.region, &route.members) <= 1
                && self.layout.room(at_home) >= MEMBERS
        };
        route.group == GroupId::CATALOG
            || self.config.spanning_regions.contains(&route.region)
            || !self.is_agreed && may_be_listed()
    }

    /// The members to ask for next on the way to `goal`: with at most one that is not yet a voter,
    /// since a group that is given two would not know which takes whose place.
    fn step(&self, route: &GroupRoute, goal: Vec<NodeId>) -> Vec<NodeId> {
        let (from, voters) = (&route.members, &self.led[&route.group]);
        let is_near = |to: &Vec<NodeId>| to.iter().filter(|it| !voters.contains(it)).count() <= 1;
        if is_near(&goal) || from.len() < goal.len() {
            return goal;
        }
        let joiners = || goal.iter().filter(|node| !from.contains(node));
        let leavers = from.iter().filter(|node| !goal.contains(node));
        let swaps = leavers.flat_map(|leaver| joiners().map(move |joiner| (leaver, joiner)));
        let steps = swaps.map(|(leaver, joiner)| {
            let mut to: Vec<_> =
                from.iter().map(|it| if it == leaver { *joiner } else { *it }).collect();
            to.sort_by_key(|node| goal.iter().position(|it| it == node).unwrap_or(usize::MAX));
            (to, self.up.contains(leaver))
        });
        let rank = |(to, leaver_is_up): &(Vec<NodeId>, bool)| {
            let regions = self.layout.configs(to).map(|node| &node.region);
            let spread = BTreeSet::from_iter(regions).len();
            let spread = self
                .spans(route)
                .then(|| (self.layout.count_in(&route.region, to).max(1), Reverse(spread)));
            (Reverse(self.hosts_of(to)), spread, *leaver_is_up, self.zone_sharers(to))
        };
        let best = steps.filter(|(to, _)| is_near(to)).min_by_key(rank);
        best.map_or_else(|| from.clone(), |(to, _)| to)
    }

    /// A region that is being evacuated keeps its own groups until they are empty.
    fn may_stay(&self, route: &GroupRoute, node: &Node) -> bool {
        let NodeConfig { id, region, role, .. } = &node.config;
        node.state == NodeState::Active
            && *role == Role::Edge
            && !self.gone.contains(id)
            && (self.layout.is_open(region) || *region == route.region)
            && self.layout.jurisdictions.allow(&route.region, region)
    }

    fn is_outside(&self, route: &GroupRoute, node: &NodeId) -> bool {
        let is_allowed =
            |it: &Node| self.layout.jurisdictions.allow(&route.region, &it.config.region);
        !self.layout.nodes.get(node).is_none_or(is_allowed)
    }

    fn edges_in<'a>(&'a self, region: &'a str) -> impl Iterator<Item = NodeId> + 'a {
        self.layout.active_edges().filter(move |node| node.region == region).map(|node| node.id)
    }

    /// Seats the best candidates one by one. Only a group that spans regions, or whose region has
    /// too few edges or hosts, takes members from elsewhere.
    fn fill(&self, route: &GroupRoute, counts: &GroupCounts) -> Vec<NodeId> {
        let spans = self.spans(route);
        let at_home = self.layout.active_edges().filter(|node| node.region == route.region);
        let may_borrow = spans || self.layout.room(at_home) < MEMBERS;
        let keeps_apart = self.layout.hosts_for_a_group() == MEMBERS;
        let seat_now = |node: NodeId| route.members.iter().position(|member| *member == node);
        let mut candidates: Vec<_> = (self.layout.nodes.values())
            .filter(|node| self.may_stay(route, node))
            .map(|node| &node.config)
            .filter(|node| may_borrow || node.region == route.region)
            .filter(|node| seat_now(node.id).is_some() || self.up.contains(&node.id))
            .collect();
        let seats_at_home = match spans {
            true if self.layout.room(self.layout.edges_abroad(&route.region)) >= MEMBERS - 1 => 1,
            true if route.members.len() == MEMBERS => {
                let seats = |members: &Vec<NodeId>| {
                    let outside = members.iter().filter(|it| self.is_outside(route, it));
                    self.layout.count_in(&route.region, members).max(1) + outside.count()
                };
                // The edge that was to replace a voter outside may have died since.
                let voters = self.led.get(&route.group);
                let voters = voters.filter(|all| all.iter().any(|it| self.is_outside(route, it)));
                seats(&route.members).max(voters.map_or(0, seats))
            }
            _ => MEMBERS,
        };
        let (mut chosen, mut order) = (Vec::<&NodeConfig>::new(), BTreeMap::new());
        while chosen.len() < MEMBERS {
            let rank = |node: &&NodeConfig| {
                let is_home = node.region == route.region;
                let is_repeated = chosen.iter().any(|other| other.region == node.region);
                let misplaced = match spans && is_repeated {
                    true => (2, is_home),
                    false => (u8::from(!is_home), is_repeated && !is_home),
                };
                let distance = self.distances.between(&route.region, &node.region);
                let shares = chosen.iter().any(|other| other.machine() == node.machine());
                let seat = seat_now(node.id).unwrap_or(usize::MAX);
                let in_zone = chosen.iter().filter(|other| other.shares_zone(node)).count();
                (shares, misplaced, in_zone, seat, distance, counts.of(node.id))
            };
            let Some(best) = candidates.iter().copied().min_by_key(rank) else { break };
            let (shares, misplaced, _, seat, ..) = rank(&best);
            order.insert(best.id, (shares, misplaced, seat));
            let taken = keeps_apart.then(|| best.machine());
            candidates.retain(|node| node.id != best.id && Some(node.machine()) != taken);
            chosen.push(best);
            if chosen.iter().filter(|node| node.region == route.region).count() >= seats_at_home {
                candidates.retain(|node| node.region != route.region);
            }
        }
        // Zones decide who is a member, and not who leads next.
        chosen.sort_by_key(|node| order[&node.id]);
        let mut members: Vec<_> = chosen.iter().map(|node| node.id).collect();
        let mut lost: Vec<_> =
            route.members.iter().filter(|m| !members.contains(m)).copied().collect();
        // A swap needs the two that stay, so a member that is down goes before one that is outside.
        lost.sort_by_key(|node| !(self.is_outside(route, node) && self.up.contains(node)));
        lost.sort_by_key(|node| spans && self.layout.count_in(&route.region, &[*node]) > 0);
        members.extend(lost.into_iter().take(MEMBERS - members.len()));
        members
    }

    /// One step towards equal shares of leading, then of following, then of taking over from each
    /// leader, when nothing else is changing.
    fn even_out(&self, region: &str) -> Option<Change> {
        let groups = self.layout.groups_in(region);
        let edges: Vec<_> = self.edges_in(region).filter(|id| !self.gone.contains(id)).collect();
        let calm = groups.clone().all(|GroupEntry { route, state, settled }| {
            *settled && *state == GroupState::Open && self.led.contains_key(&route.group)
        });
        if !calm || !edges.iter().all(|edge| self.up.contains(edge)) {
            return None;
        }
        let routes = Vec::from_iter(groups.map(|group| &group.route));
        let routes = routes.iter().copied();
        let (mut follows, mut inherits) = (BTreeMap::new(), BTreeMap::new());
        for GroupRoute { members, .. } in routes.clone() {
            for (seat, follower) in members[1..].iter().enumerate() {
                *follows.entry((members[0], *follower)).or_insert(0) += 1;
                *inherits.entry((members[0], *follower)).or_insert(0) += i32::from(seat == 0);
            }
        }
        let (mut leads, mut counts) = (GroupCounts::default(), GroupCounts::default());
        leads.take(routes.clone().map(|route| &route.members[0]));
        counts.take(routes.clone().flat_map(|route| &route.members));
        let is_apart = |(route, to): &(&GroupRoute, Vec<NodeId>)| {
            self.hosts_of(to) >= self.hosts_of(&route.members)
                && self.zone_sharers(to) <= self.zone_sharers(&route.members)
        };
        let new_leaders = leads.uneven(&edges).into_iter().flat_map(|(most, fewest)| {
            let mut led: Vec<_> = routes.clone().filter(|r| r.members[0] == most).collect();
            led.sort_by_key(|route| route.members.contains(&fewest));
            led.into_iter().rev().flat_map(move |route| self.ways_to_lead(route, fewest))
        });
        let new_followers = counts.uneven(&edges).into_iter().flat_map(|(most, fewest)| {
            let followed = routes.clone().filter(move |route| {
                route.members[1..].contains(&most) && !route.members.contains(&fewest)
            });
            // A region that grows thus spreads each edge's groups, with no copy for that alone.
            let mut followed = Vec::from_iter(followed);
            followed.sort_by_key(|route| {
                let of = |edge| follows.get(&(route.members[0], edge)).copied().unwrap_or(0);
                of(fewest) - of(most)
            });
            let swap = move |member: &NodeId| if *member == most { fewest } else { *member };
            followed.into_iter().map(move |route| (route, route.members.iter().map(swap).collect()))
        });
        let new_heirs = routes.clone().filter_map(|route| {
            let [leader, second, third] = route.members[..] else { return None };
            let inherits = |heir| inherits[&(leader, heir)];
            let is_uneven = !self.spans(route) && inherits(second) >= inherits(third) + 2;
            (is_uneven && edges.contains(&third)).then(|| (route, vec![leader, third, second]))
        });
        let mut steps = new_leaders.chain(new_followers).chain(new_heirs);
        steps.find(is_apart).map(|(route, to)| change(route, to))
    }

    /// The lists of members with which `leader` could lead a group, the best first.
    fn ways_to_lead<'r>(
        &self,
        route: &'r GroupRoute,
        leader: NodeId,
    ) -> impl Iterator<Item = (&'r GroupRoute, Vec<NodeId>)> + use<'r> {
        let leavers = if route.members.contains(&leader) {
            vec![leader]
        } else if self.spans(route) {
            vec![route.members[0]]
        } else if route.members.len() < MEMBERS {
            vec![leader]
        } else {
            route.members.iter().rev().copied().collect()
        };
        leavers.into_iter().map(move |leaver| {
            let others = route.members.iter().filter(|member| ![leader, leaver].contains(member));
            (route, [leader].into_iter().chain(others.copied()).collect())
        })
    }
}

fn change(route: &GroupRoute, to: Vec<NodeId>) -> Change {
    Change::Members { group: route.group, from: route.members.clone(), to }
}

#[cfg(test)]
mod tests;
