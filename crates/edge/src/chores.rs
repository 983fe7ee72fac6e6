//! Spreads the groups' periodic work over the upkeeps.
//!
//! All of a node's loops have their upkeep in the same turn. If every group did a chore then, each request
//! would wait for all of them.

use std::time::Duration;
use tidewater_model::GroupId;

/// How often timeouts are checked and background work is started.
pub const UPKEEP_EVERY: Duration = Duration::from_millis(100);

/// When a group next does a chore that it does once in each `period`, which is some upkeeps long.
pub fn next_turn(group: GroupId, now: Duration, period: Duration) -> Duration {
    let upkeeps = (period.as_nanos() / UPKEEP_EVERY.as_nanos()) as u32;
    let shifted = now + UPKEEP_EVERY * (group.0 % upkeeps);
    now + period - Duration::from_nanos((shifted.as_nanos() % period.as_nanos()) as u64)
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::collections::BTreeSet;

    #[test]
    fn groups_that_began_together_take_turns_and_keep_their_period() {
        let (now, period) = (Duration::from_millis(7203), Duration::from_secs(1));
        // One of three edges leads every third group.
        let groups = (2..20).step_by(3).map(GroupId);
        let turns = BTreeSet::from_iter(groups.clone().map(|it| next_turn(it, now, period)));
        assert_eq!(turns.len(), 6);
        for group in groups {
            let turn = next_turn(group, now, period);
            assert!(turn > now && turn <= now + period);
            assert_eq!(next_turn(group, turn + Duration::from_millis(3), period), turn + period);
        }
    }
}
