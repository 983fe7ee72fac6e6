//! Evens out a region's groups by moving databases between them: by load, size and count.
//!
//! A move costs its database a pause, so it takes a large gap that has lasted. Each measure moves
//! the databases that matter to it and little to the others, so the three don't undo each other.
//!
//! Edges differ, so none is given more than it has room for. One that is still strained after it has
//! lent what groups it could is relieved of databases first.

mod room;

use crate::Control;
use crate::evacuation::emptying::batches;
use crate::layout::{GroupState, Layout};
use crate::moves::Mover;
use crate::survey::Survey;
use room::Rooms;
use std::collections::BTreeMap;
use std::time::Duration;
use tidewater_model::home::{DatabaseInfo, GroupRoute, GroupStatus};
use tidewater_model::{DbId, NodeId, Result};

/// How long a gap must last.
const UNEVEN_FOR: Duration = Duration::from_secs(15);
/// The same for a gap in load. A group's rate of requests shows a burst for up to 20 s after its end.
const UNEVENLY_LOADED_FOR: Duration = Duration::from_secs(26);
/// The same for an edge's strain, which has lasted for seconds before the edge reports it.
const STRAINED_FOR: Duration = Duration::from_secs(6);
/// A gap counts only if it is this share of the region's mean, as well as a measure's own least.
const TOLERANCE: f64 = 0.5;
/// How many databases one shift looks at.
const CANDIDATES: u32 = 5000;
const BUSIEST: u32 = 250;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Reason {
    Relief,
    Uneven(Measure),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Measure {
    Load,
    Size,
    Count,
}

impl Measure {
    fn least_gap(self) -> f64 {
        match self {
            Self::Load => 300.0,
            Self::Size => (4u64 << 30) as f64,
            Self::Count => 25.0,
        }
    }

    fn of_group(self, status: &GroupStatus) -> f64 {
        match self {
            Self::Load => status.requests_per_second.into(),
            Self::Size => status.size_bytes as f64,
            Self::Count => status.databases as f64,
        }
    }

    fn of_database(self, info: &DatabaseInfo) -> f64 {
        match self {
            Self::Load => info.requests_per_second.into(),
            Self::Size => info.size_bytes as f64,
            Self::Count => 1.0,
        }
    }
}

/// Up to `amount` of a measure should go from one group to another.
#[derive(Clone, Debug, PartialEq)]
pub struct Shift {
    pub from: GroupRoute,
    pub to: GroupRoute,
    reason: Reason,
    amount: f64,
    /// The most requests in a second that the other has room for.
    most_calls: f64,
}

/// Remembers since when each edge has had too much. It does no I/O.
#[derive(Default)]
pub struct Balancer(BTreeMap<String, BTreeMap<(NodeId, Reason), Duration>>);

impl Balancer {
    /// The shifts that have been called for in every round for long enough. The most important comes first.
    pub fn due(
        &mut self,
        layout: &Layout,
        survey: &Survey,
        region: &str,
        now: Duration,
    ) -> Vec<Shift> {
        let rooms = Rooms::new(layout, survey, region);
        let mut shifts = rooms.relief(layout, region);
        shifts.extend(even_out(layout, survey, region, &rooms));
        let key = |shift: &Shift| (rooms.leader(&shift.from), shift.reason);
        let since = self.0.entry(region.into()).or_default();
        *since =
            shifts.iter().map(key).map(|key| (key, *since.get(&key).unwrap_or(&now))).collect();
        shifts.retain(|shift| {
            now - since[&key(shift)]
                >= match shift.reason {
                    Reason::Relief => STRAINED_FOR,
                    Reason::Uneven(Measure::Load) => UNEVENLY_LOADED_FOR,
                    Reason::Uneven(_) => UNEVEN_FOR,
                }
        });
        // A gap that no move can close must last all over again before the next try.
        shifts.iter().for_each(|shift| _ = since.remove(&key(shift)));
        shifts
    }

    /// After moves, what was seen before them counts no longer.
    pub fn forget(&mut self, region: &str) {
        self.0.remove(region);
    }
}

/// Nothing is planned while the region is changing or unwell.
fn even_out(layout: &Layout, survey: &Survey, region: &str, rooms: &Rooms) -> Vec<Shift> {
    let well = layout.groups_in(region).map(|group| {
        let status = &survey.groups.get(&group.route.group)?.status;
        let calm = group.settled
            && group.state == GroupState::Open
            && layout.outsiders(&group.route).is_empty();
        (calm && status.healthy.len() == status.members.len()).then_some((&group.route, status))
    });
    let Some(groups) = well.collect::<Option<Vec<_>>>() else { return Vec::new() };
    let by = |measure| {
        let mut shifts = shifts_by(measure, &groups, |route| rooms.may_take(route));
        rooms.limit(&mut shifts);
        shifts
    };
    [Measure::Load, Measure::Size, Measure::Count].into_iter().flat_map(by).collect()
}

/// Groups that share a leader share its capacity, so each should have less.
fn shifts_by(
    measure: Measure,
    groups: &[(&GroupRoute, &GroupStatus)],
    may_take: impl Fn(&GroupRoute) -> bool,
) -> Vec<Shift> {
    let mut leaders = BTreeMap::<_, (f64, f64)>::new();
    for (route, status) in groups {
        let (count, sum) = leaders.entry(route.members[0]).or_default();
        (*count, *sum) = (*count + 1.0, *sum + measure.of_group(status));
    }
    let share = |route: &GroupRoute| 1.0 / leaders[&route.members[0]].0;
    let total: f64 = groups.iter().map(|(_, status)| measure.of_group(status)).sum();
    let mean = total / leaders.len() as f64;
    let excess = groups.iter().map(|(r, status)| (measure.of_group(status) - mean * share(r), *r));
    let mut excess: Vec<_> =
        excess.filter(|(over, route)| *over > 0.0 || may_take(route)).collect();
    // Many small groups differ more by chance, while their leader's whole share can still be far off.
    let pairs = (groups.len() as f64 / leaders.len() as f64 / 2.0).max(1.0);
    let sums = leaders.values().map(|(_, sum)| *sum);
    let gap = sums.clone().fold(0.0, f64::max) - sums.fold(f64::MAX, f64::min);
    let mut tolerated =
        measure.least_gap().max(TOLERANCE * total / groups.len() as f64 * pairs.sqrt());
    if gap > (2.0 * measure.least_gap()).max(TOLERANCE * mean) {
        tolerated /= pairs;
    }
    let mut shifts = Vec::new();
    // Each step levels one of its two groups.
    for _ in groups {
        excess.sort_by(|a, b| a.0.total_cmp(&b.0));
        let [(under, to), .., (over, from)] = &mut excess[..] else { break };
        if *over - *under <= tolerated || *under >= 0.0 || *over <= 0.0 {
            break;
        }
        // Once databases have to move at all, narrower gaps are closed too.
        tolerated /= if shifts.is_empty() { 4.0 } else { 1.0 };
        let amount = over.min(-*under);
        (*over, *under) = (*over - amount, *under + amount);
        let (reason, most_calls) = (Reason::Uneven(measure), f64::MAX);
        shifts.push(Shift { from: from.clone(), to: to.clone(), reason, amount, most_calls });
    }
    shifts
}

/// Takes the databases that fit in the amount. One that is larger would only move the problem.
pub fn choose(shift: &Shift, mut candidates: Vec<DatabaseInfo>) -> Vec<DatabaseInfo> {
    let measure = shift.reason.measure();
    if measure != Measure::Load {
        let load: f32 = candidates.iter().map(|info| info.requests_per_second).sum();
        let quiet = (load / candidates.len() as f32).max(1.0);
        candidates.retain(|info| info.requests_per_second <= quiet);
    }
    match measure {
        Measure::Count => candidates.sort_by_key(|info| info.size_bytes),
        _ => candidates.sort_by(|a, b| measure.of_database(b).total_cmp(&measure.of_database(a))),
    }
    let (mut left, mut room) = (shift.amount, shift.most_calls);
    candidates.retain(|info| {
        let (amount, calls) = (measure.of_database(info), Measure::Load.of_database(info));
        let worth_it = measure == Measure::Count || amount >= shift.amount / f64::from(CANDIDATES);
        // A strained edge is better rid of a little too much than of nothing.
        let fits = amount <= left || shift.reason == Reason::Relief && left > 0.0;
        let taken = worth_it && fits && calls <= room;
        if taken {
            (left, room) = (left - amount, room - calls);
        }
        taken
    });
    candidates
}

impl Control {
    /// Carries out the shifts of the first reason that finds something to move.
    pub(crate) async fn shift(&self, shifts: &[Shift]) -> Result<()> {
        let mut begun = None;
        for shift in shifts {
            if begun.is_some_and(|reason| reason != shift.reason) {
                break;
            }
            let chosen = choose(shift, self.candidates(shift).await?);
            let movers = Vec::from_iter(chosen.iter().map(Mover::from));
            if movers.is_empty() {
                continue;
            }
            tracing::info!(?shift, databases = movers.len(), "balancing");
            for batch in batches(&movers, 1) {
                let errors = self.move_batch(&shift.from, &shift.to, &batch).await?;
                errors.into_iter().next().map_or(Ok(()), Err)?;
            }
            begun = Some(shift.reason);
        }
        Ok(())
    }

    async fn candidates(&self, shift: &Shift) -> Result<Vec<DatabaseInfo>> {
        if shift.reason.measure() != Measure::Load {
            return self.list_group(&shift.from, DbId::default(), CANDIDATES).await;
        }
        self.busiest_in(&shift.from, BUSIEST).await
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use tidewater_model::GroupId;

    /// Each group is given as its leader and its requests a second.
    fn shifts(loads: &[(u32, f32)]) -> Vec<Shift> {
        let group = |(id, (leader, load)): (u32, &(u32, f32))| {
            let members = vec![NodeId(*leader)];
            let status = GroupStatus { requests_per_second: *load, ..GroupStatus::default() };
            (GroupRoute { group: GroupId(id), region: "oslo".into(), members }, status)
        };
        let groups: Vec<_> = (0..).zip(loads).map(group).collect();
        shifts_by(Measure::Load, &groups.iter().map(|(a, b)| (a, b)).collect::<Vec<_>>(), |_| true)
    }

    fn moved(shift: &Shift, loads: &[f32]) -> Vec<u64> {
        let info = |(id, load): (u64, &f32)| DatabaseInfo {
            db: DbId(id),
            requests_per_second: *load,
            ..DatabaseInfo::default()
        };
        choose(shift, (0..).zip(loads).map(info).collect()).iter().map(|m| m.db.0).collect()
    }

    #[test]
    fn small_gaps_are_left_alone() {
        assert_eq!(shifts(&[(1, 250.0), (2, 0.0)]), []);
        assert_eq!(shifts(&[(1, 12_000.0), (2, 9_000.0)]), []);
        assert_eq!(shifts(&[(1, 500.0), (1, 500.0), (2, 1000.0)]), [], "two share a leader");
    }

    #[test]
    fn many_small_groups_are_judged_by_their_leaders_whole_share_too() {
        let of_leaders = |loads: [[f32; 2]; 2]| {
            let groups =
                (0..32).map(|group| (group % 2, loads[group as usize % 2][group as usize / 16]));
            shifts(&Vec::from_iter(groups))
        };
        assert_eq!(of_leaders([[1400.0, 600.0], [600.0, 1400.0]]), []);
        assert_eq!(of_leaders([[250.0, 250.0], [50.0, 50.0]]).len(), 16);
    }

    #[test]
    fn one_plan_levels_all_the_groups() {
        let loads = [(1, 4000.0), (2, 4000.0), (3, 4000.0), (1, 0.0), (2, 0.0), (3, 0.0)];
        let mut after = loads.map(|(_, load)| f64::from(load));
        for Shift { from, to, amount, .. } in shifts(&loads) {
            after[from.group.0 as usize] -= amount;
            after[to.group.0 as usize] += amount;
        }
        assert_eq!(after, [2000.0; 6]);
    }

    #[test]
    fn hot_databases_spread_but_a_single_one_stays() {
        let [shift] = shifts(&[(1, 0.0), (2, 3000.0), (3, 1500.0)]).try_into().unwrap();
        assert_eq!((shift.from.group.0, shift.to.group.0, shift.amount), (1, 0, 1500.0));
        assert_eq!(moved(&shift, &[400.0, 1000.0, 900.0, 700.0, 0.0]), [1, 0]);
        assert_eq!(moved(&shift, &[3000.0, 0.0]), [0u64; 0]);
    }
}
