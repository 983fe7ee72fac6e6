//! Which edges of a region have room for more databases, and which must be rid of some.

use super::{Measure, Reason, Shift};
use crate::layout::{GroupState, Layout};
use crate::survey::{LeaderReport, Survey};
use std::collections::BTreeMap;
use tidewater_model::NodeId;
use tidewater_model::fitness::Load;
use tidewater_model::home::GroupRoute;

/// Moves fill an edge up to this share of its CPU to even a region out, and up to the second to relieve another
/// edge. So what has been moved for relief is never moved back for evenness.
const EVEN_FILL: f32 = 0.7;
const RELIEF_FILL: f32 = 0.8;
/// A strained edge gives up at least this share of its load at a time.
const LEAST_RELIEF: f32 = 0.2;
/// If no edge has this many cores to spare, as when they share a busy machine, their room says nothing.
const SOME_CORES: f32 = 0.1;

/// The loads of the edges that say theirs, which they do from cluster version 5 on.
pub(super) struct Rooms<'a> {
    survey: &'a Survey,
    loads: BTreeMap<NodeId, Load>,
}

impl<'a> Rooms<'a> {
    pub fn new(layout: &Layout, survey: &'a Survey, region: &str) -> Self {
        let edges = layout.groups_in(region).flat_map(|group| &group.route.members);
        let load = |id: &NodeId| Some((*id, survey.nodes.get(id)?.fitness.as_ref()?.load?));
        Self { survey, loads: edges.filter_map(load).collect() }
    }

    pub fn leader(&self, route: &GroupRoute) -> NodeId {
        self.survey.groups.get(&route.group).map_or(route.members[0], |led| led.leader)
    }

    /// `None` if nothing is known to limit it.
    fn limit_of(&self, node: NodeId) -> Option<&Load> {
        let do_they_differ = self.loads.values().any(|it| it.spare_cores >= SOME_CORES);
        self.loads.get(&node).filter(|it| do_they_differ || it.is_strained || it.has_been_strained)
    }

    /// Whether a group may be given databases for evenness.
    pub fn may_take(&self, route: &GroupRoute) -> bool {
        self.limit_of(self.leader(route)).is_none_or(|it| it.free_cores(EVEN_FILL) > 0.0)
            && self.weak_members(route).next().is_none()
    }

    /// Those that would soon be strained by more work, even as followers.
    fn weak_members<'r>(&'r self, route: &'r GroupRoute) -> impl Iterator<Item = &'r NodeId> {
        let is_weak =
            |it: &Load| it.is_strained || it.has_been_strained && it.free_cores(EVEN_FILL) <= 0.0;
        route.members.iter().filter(move |id| self.loads.get(id).is_some_and(is_weak))
    }

    /// Shares each edge's room among the shifts that go to it.
    pub fn limit(&self, shifts: &mut [Shift]) {
        let takers = Vec::from_iter(shifts.iter().map(|it| self.leader(&it.to)));
        for (shift, taker) in shifts.iter_mut().zip(&takers) {
            let giver = self.loads.get(&self.leader(&shift.from));
            if let Some((its, giver)) = self.limit_of(*taker).zip(giver) {
                let parts = takers.iter().filter(|it| *it == taker).count();
                shift.most_calls = f64::from(its.room_for(giver, EVEN_FILL)) / parts as f64;
            }
        }
    }

    /// Spreads a part of each strained edge's load over the edges that have room, in proportion to that.
    /// Those are dealt to the strained edges, as a part of one's room may be too small for any database.
    pub fn relief(&self, layout: &Layout, region: &str) -> Vec<Shift> {
        let open = layout.groups_in(region).filter(|group| {
            group.settled
                && group.state == GroupState::Open
                && layout.outsiders(&group.route).is_empty()
        });
        let led = open.filter_map(|it| Some((&it.route, self.survey.groups.get(&it.route.group)?)));
        let led = Vec::from_iter(led);
        let strained = Vec::from_iter(self.loads.iter().filter(|(_, it)| it.is_strained));
        let rate = |led: &LeaderReport| led.status.requests_per_second;
        // Of each edge's groups, the one with the fewest weak followers, and then the least load.
        let targets = self.loads.iter().filter_map(|(node, load)| {
            let its = led.iter().filter(|(_, led)| led.leader == *node);
            let best =
                its.min_by_key(|(route, led)| (self.weak_members(route).count(), rate(led) as u64));
            Some((best?.0, load))
                .filter(|_| !load.is_strained && load.free_cores(RELIEF_FILL) > 0.0)
        });
        let mut targets = Vec::from_iter(targets);
        targets.sort_by(|a, b| b.1.free_cores(RELIEF_FILL).total_cmp(&a.1.free_cores(RELIEF_FILL)));
        let mut shifts = Vec::new();
        for (turn, &(&giver, load)) in strained.iter().enumerate() {
            let own = targets.iter().skip(turn).step_by(strained.len());
            let mut rooms =
                Vec::from_iter(own.map(|(to, its)| (*to, its.room_for(load, RELIEF_FILL))));
            if rooms.iter().any(|(to, _)| self.weak_members(to).next().is_none()) {
                rooms.retain(|(to, _)| self.weak_members(to).next().is_none());
            }
            let all_room: f32 = rooms.iter().map(|it| it.1).sum();
            let wanted = load.served * (load.unmet() / (1.0 + load.unmet())).max(LEAST_RELIEF);
            let mut sources = Vec::from_iter(led.iter().filter(|(_, led)| led.leader == giver));
            sources.sort_by(|a, b| rate(b.1).total_cmp(&rate(a.1)));
            for ((to, room), (from, _)) in rooms.into_iter().zip(sources.into_iter().cycle()) {
                shifts.push(Shift {
                    from: (*from).clone(),
                    to: to.clone(),
                    reason: Reason::Relief,
                    amount: f64::from(room * (wanted / all_room).min(1.0)),
                    most_calls: room.into(),
                });
            }
        }
        shifts
    }
}

impl Reason {
    pub(super) fn measure(self) -> Measure {
        match self {
            Self::Relief => Measure::Load,
            Self::Uneven(measure) => measure,
        }
    }
}
