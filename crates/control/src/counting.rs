//! Counts an app's databases once each, though groups answer at different instants, and both ends of
//! a move hold its database for a while.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;
use tidewater_model::home::{AppStatus, GroupRoute, MoveSeen, MoveStep};
use tidewater_model::{DbId, Epoch, GroupId, Timestamp, Version};

/// More than two leaders' clocks may differ by.
const CLOCK_SLACK: Duration = Duration::from_secs(2);

/// What each group says about an app, or `None` if it didn't answer.
pub type Reports = Vec<(GroupRoute, Option<AppStatus>)>;

fn ends_of_moves(reports: &Reports) -> BTreeMap<(DbId, Epoch), Vec<&MoveSeen>> {
    let mut moves = BTreeMap::<_, Vec<_>>::new();
    for seen in reports.iter().flat_map(|(_, status)| status).flat_map(|status| &status.moves) {
        moves.entry((seen.db, seen.epoch)).or_default().push(seen);
    }
    moves
}

fn has_answered(reports: &Reports, group: GroupId) -> bool {
    reports.iter().any(|(route, status)| route.group == group && status.is_some())
}

/// For each target, the sealed databases of which it says nothing. It hasn't adopted them yet, or did so
/// too long ago to remember.
pub fn in_doubt(reports: &Reports) -> BTreeMap<GroupId, Vec<(DbId, Epoch)>> {
    let mut doubts = BTreeMap::<_, Vec<_>>::new();
    for (id, ends) in ends_of_moves(reports) {
        if let [&MoveSeen { step: MoveStep::Sealed { target }, .. }] = ends[..]
            && has_answered(reports, target)
        {
            doubts.entry(target).or_default().push(id);
        }
    }
    doubts
}

/// `adopted` are moves whose targets had taken their databases before the survey `began`.
pub fn count(
    reports: &Reports,
    began: Timestamp,
    adopted: &BTreeSet<(DbId, Epoch)>,
) -> BTreeMap<Version, u64> {
    let mut counts = BTreeMap::<_, u64>::new();
    for status in reports.iter().filter_map(|(_, status)| status.as_ref()) {
        for (version, count) in &status.databases_by_version {
            *counts.entry(*version).or_default() += count;
        }
    }
    // An end that says nothing of an older move has forgotten it. Of a new one, it hadn't yet heard.
    let is_new = |time: Timestamp| began.since(time) < CLOCK_SLACK;
    let mut doubled = Vec::new();
    for (id, ends) in ends_of_moves(reports) {
        match ends[..] {
            [&MoveSeen { step: MoveStep::Adopted { from, time }, version, .. }]
                if is_new(time) && has_answered(reports, from) =>
            {
                doubled.push(version)
            }
            [&MoveSeen { step: MoveStep::Released(time), version, .. }] if is_new(time) => {
                *counts.entry(version).or_default() += 1;
            }
            [&MoveSeen { step: MoveStep::Sealed { target }, version, .. }]
                if adopted.contains(&id) && has_answered(reports, target) =>
            {
                doubled.push(version)
            }
            [_, _] => {
                let sealed = ends.iter().find(|it| matches!(it.step, MoveStep::Sealed { .. }));
                doubled.extend(sealed.map(|it| it.version));
            }
            _ => {}
        }
    }
    for version in doubled {
        counts.entry(version).and_modify(|count| *count = count.saturating_sub(1));
    }
    counts
}
