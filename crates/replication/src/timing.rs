//! Every interval. Timeouts grow by a few of the group's measured round trips, so the same
//! figures serve a group in one region and one that spans an ocean.

use std::time::Duration;

const fn ms(milliseconds: u64) -> Duration {
    Duration::from_millis(milliseconds)
}

pub const HEARTBEAT: Duration = ms(100);
/// A follower that has heard its leader this recently refuses pre-votes.
pub const LOYALTY: Duration = ms(350);
/// The silence after which the first follower campaigns.
pub const ELECTION: Duration = ms(450);
/// Each further follower waits this much longer, so that votes are rarely split.
pub const STAGGER: Duration = ms(100);
/// The least time between campaigns. A random share of the same again is added.
pub const CAMPAIGN_RETRY: Duration = ms(150);
/// A leader that hears from no majority for this long steps down.
pub const QUORUM_SILENCE: Duration = ms(600);
/// The most that one gap between ticks counts for. After a pause, a node has not yet read what its
/// peers sent meanwhile, and must not take that for silence.
pub const LONGEST_GAP: Duration = ms(200);

/// While a round is unanswered, later reads gather for this long before the next one starts.
pub const ROUND_SPACING: Duration = ms(1);
/// A round goes to a bare majority first, and to the rest after this.
pub const ROUND_PATIENCE: Duration = ms(2);

/// A member is caught up if it has what was committed between one and two of these ago.
pub const LAG: Duration = ms(500);
/// How long the preferred member must have been healthy before it is handed the group.
pub const HANDOVER_HEALTH: Duration = ms(1000);
pub const HANDOVER: Duration = ms(300);
pub const HANDOVER_RETRY: Duration = ms(5000);
pub const COPY_REMINDER: Duration = ms(1000);

pub const FULL_DISK_RETRY: Duration = ms(200);

pub const ASK_FLOOR: Duration = ms(100);
pub const FORSAKEN: Duration = ms(10_000);
pub const CLOCK_NOTE: Duration = ms(500);
/// A longer sample is of a pause, or echoes an earlier run.
pub const LONGEST_ROUND_TRIP: Duration = ms(1000);
