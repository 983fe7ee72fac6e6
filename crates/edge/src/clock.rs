//! Dates commits by the cluster's time. See [`tidewater_model::clock`].
//!
//! The core's wall clock is the node's own, moved into the interval that holds the cluster's. Where that
//! is narrow, a commit takes its late end, and no reply shows the commit until the early end has passed
//! that. Whatever a client does next then has a later time, in any group.

use crate::Core;
use crate::env::{CallId, Env, Reply};
use std::time::Duration;
use tidewater_model::Timestamp;
use tidewater_model::clock::{Interval, NARROW, SLEW};
use tidewater_model::planted::planted;
use tidewater_replication::Now;

/// A time that is further ahead is not waited for. Its group's clocks were once fast.
const LONGEST_HOLD: Duration = NARROW.saturating_mul(2);

#[derive(Default)]
pub(crate) struct Clock {
    measured: Option<Interval>,
    /// The steady clock at the first tick after that was set, and how far the boot clock was ahead of it.
    measured_at: Option<(Duration, Duration)>,
    /// As of the last tick at which it was narrow.
    narrow: Option<Interval>,
    /// While this is set, replies are held until then, by the steady clock.
    pub holds_until: Option<Duration>,
    held: Vec<(Duration, CallId, Reply)>,
}

impl Clock {
    pub fn correct(&mut self, now: Now, boot_clock_ahead_by: Duration) -> Now {
        let Some(known) = self.measured else { return now };
        let (then, was_ahead_by) =
            *self.measured_at.get_or_insert((now.steady, boot_clock_ahead_by));
        // NTP slews the steady clock, and not the boot clock. More than it can do is a suspension.
        let most = (now.steady.saturating_sub(then) / SLEW).as_micros() as i64;
        let gained = was_ahead_by.as_micros() as i64 - boot_clock_ahead_by.as_micros() as i64;
        let known = known.moved_to(now.steady + boot_clock_ahead_by);
        let known =
            Interval { at: now.steady, ..known.allowing_for_slew(gained.clamp(-most, most)) };
        self.narrow = Some(known).filter(Interval::is_narrow).or(self.narrow);
        Now { wall: known.correct(now.wall), ..now }
    }

    pub fn deadline(&self) -> Duration {
        self.held.iter().map(|(until, ..)| *until).min().unwrap_or(Duration::MAX)
    }

    pub fn hold(&mut self, until: Duration, call: CallId, reply: Reply) {
        metrics::counter!("tidewater_replies_held_for_time_total").increment(1);
        self.held.push((until, call, reply));
    }
}

impl Env {
    pub fn commit_time(&self) -> Timestamp {
        let narrow = self.clock.narrow.filter(|known| known.at == self.now.steady);
        narrow.filter(|_| !planted("trust-the-own-clock")).map_or(self.now.wall, |known| known.late)
    }

    /// When a commit's time will certainly have passed, if that is still to be waited for.
    pub fn passing_of(&self, time: Timestamp) -> Option<Duration> {
        let known = self.clock.narrow.filter(|_| !planted("reply-before-its-time"))?;
        let wait = time.since(known.early);
        Some(known.at + wait).filter(|until| *until > self.now.steady && wait <= LONGEST_HOLD)
    }

    pub fn release_held_replies(&mut self) {
        let now = self.now.steady;
        let due: Vec<_> = self.clock.held.extract_if(.., |(until, ..)| *until <= now).collect();
        due.into_iter().for_each(|(_, call, reply)| self.reply(call, reply));
    }
}

impl Core {
    /// It is measured against the clock that counts a suspension, and holds from the next tick on.
    pub fn set_cluster_time(&mut self, measured: Option<Interval>) {
        (self.env.clock.measured, self.env.clock.measured_at) = (measured, None);
    }
}
