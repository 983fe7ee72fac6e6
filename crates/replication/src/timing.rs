//! Every interval. Timeouts grow by a few of the group's measured round trips, so the same
//! figures serve a group in one region and one that spans an ocean.

use std::time::Duration;

const fn ms(milliseconds: u64) -> Duration {
    Duration::from_millis(milliseconds)
}

pub const HEARTBEAT: Duration = ms(100);
/// A follower that has heard its leader this recently refuses pre-votes.
pub const REFUSE_PRE_VOTES: Duration = ms(350);
/// The silence after which the first follower campaigns.
pub const ELECTION: Duration = ms(450);
/// Each further follower waits this much longer, so that votes are rarely split.
pub const STAGGER: Duration = ms(100);
/// The least time between campaigns. A random share of the same again is added.
pub const CAMPAIGN_RETRY: Duration = ms(150);
/// A leader that hears from no majority for this long steps down.
pub const QUORUM_SILENCE: Duration = ms(600);
/// A member's silence is put down to a queue on its link for this long at most.
pub const LONGEST_BACKLOG: Duration = ms(20_000);
/// The most that one gap between ticks counts for. After a pause, a node has not yet read what its
/// peers sent meanwhile, and must not take that for silence.
pub const LONGEST_GAP: Duration = ms(200);
/// A gap this long is more than a busy machine's. The node is current again once it has kept up for as long.
pub const PAUSE: Duration = ms(2000);

/// While a round is unanswered, later reads gather for this long before the next one starts.
pub const ROUND_SPACING: Duration = ms(1);
/// A round goes to a bare majority first, and to the rest after this.
pub const ROUND_WIDENING: Duration = ms(2);

/// A member is caught up if it has what was committed between one and two of these ago.
pub const LAG: Duration = ms(500);
/// How long the preferred member must have been healthy before it is handed the group.
pub const HANDOVER_HEALTH: Duration = ms(1000);
/// For this long after a leader has stopped, whoever won the election hands over without that.
pub const FRESH_LEADER: Duration = ms(700);
pub const HANDOVER: Duration = ms(300);
pub const HANDOVER_RETRY: Duration = ms(5000);
/// In place of those two for a slow leader, which needs longer for each step and must not stay.
pub const SLOW_HANDOVER: Duration = ms(1000);
pub const SLOW_HANDOVER_RETRY: Duration = ms(500);
/// How long a handover waits for the owner's unfinished work: as a rule, when the leader is slow,
/// and when it is about to stop.
pub const WIND_DOWN: Duration = ms(2000);
pub const SLOW_WIND_DOWN: Duration = ms(1000);
pub const LAST_WIND_DOWN: Duration = ms(5000);
/// How much longer it waits if it only evens out the load: as long as a transaction may last.
pub const PUT_OFF: Duration = ms(60_000);
pub const COPY_REMINDER: Duration = ms(1000);
/// The log is kept for a member that answers, and has taken some this recently. It may pause for a checkpoint.
pub const CATCHING_UP: Duration = ms(30_000);

/// How long a node that has started must keep up with its groups before it is fit.
pub const WARM_UP: Duration = ms(1000);
pub const AWAIT_LEADERS: Duration = ms(10_000);
pub const CUT_OFF: Duration = ms(2000);
/// A round trip is late if it takes this much longer than the link's best.
pub const LATE: Duration = ms(50);
pub const LATENESS_WINDOW: Duration = ms(200);
pub const LATENESS_WINDOWS: u32 = 20;
/// A peer that has said nothing in this many windows is not compared with.
pub const SILENT_WINDOWS: u32 = 5;
/// What a link's best round trip gains in each window, so that a longer route becomes the norm.
pub const BEST_ROUND_TRIP_DRIFT: Duration = Duration::from_micros(50);
/// Work excuses lateness for this long, as the queues that it has made take time to drain.
pub const AFTER_WORK: Duration = ms(500);
/// A node that was at fault this recently stands aside even if its peers can't spare it.
pub const FRESH_FAULT: Duration = ms(1000);
pub const PROBATION: Duration = ms(30_000);
pub const LONGEST_PROBATION: Duration = ms(60_000);
/// A node that turns slow again within this has relapsed.
pub const RELAPSE: Duration = ms(600_000);
/// How long a node that has twice lost a group by a stall leads none. Each further time doubles it.
pub const KEPT_OUT: Duration = ms(15_000);
pub const LONGEST_KEPT_OUT: Duration = ms(480_000);
/// The longest that a node's last shortage of CPU or of disk counts against it.
pub const LONGEST_SPELL: Duration = ms(3_600_000);
/// A fault that returns this soon after the node was trusted again has lasted all along.
pub const SAME_FAULT: Duration = ms(120_000);
/// A follower whose best round trip is longer is in another region, and is lent no group.
pub const NEARBY: Duration = ms(10);

/// A disk is stuck if one call to it has waited this long, in this window or the last.
pub const STUCK_DISK: Duration = ms(3000);
pub const DISK_WINDOW: Duration = ms(5000);

pub const FULL_DISK_RETRY: Duration = ms(200);

pub const ASK_FLOOR: Duration = ms(100);
pub const TELL_OF_WRITE_OFF: Duration = ms(500);
/// A written-off group goes on without the floor of a member that has been silent for this long.
pub const WRITTEN_OFF_SILENCE: Duration = ms(3000);
pub const UNCALLED: Duration = ms(10_000);
pub const CLOCK_NOTE: Duration = ms(500);
/// A longer sample is of a pause, or echoes an earlier run.
pub const LONGEST_ROUND_TRIP: Duration = ms(1000);
