//! How fast a queue ships a backlog.
//!
//! All of it at once would take the thread that serves clients for seconds. So a queue ships what
//! is new, and a steady part of the rest: enough to end in a fraction of the time that it waited,
//! and sooner if the whole node has little to ship. Only a failure lowers the pace, so a burst in a
//! healthy cluster ends as fast as it began.

use crate::env::Env;
use std::{ops::Range, time::Duration};

/// A backlog goes at least this many times as fast as it grew.
const SPEED: u32 = 5;
/// New writes queue behind it. The rest of P8's 30 s is for noticing the lake's return, and its commit.
const LONGEST: Duration = Duration::from_secs(20);

/// Counts in a queue's records.
#[derive(Default)]
pub struct CatchUp {
    /// The queue's end at the last round, if this leader has had one.
    end: Option<u64>,
    /// Old records a second. Worked out afresh, it would fall for ever as the last of them aged.
    pace: f64,
    /// What a round leaves unused is not saved up.
    limit: u64,
}

impl CatchUp {
    /// Begins a round, `gap` after the last. The queue's oldest record has `waited` that long.
    pub fn begin_round(&mut self, env: &Env, unsent: Range<u64>, waited: Duration, gap: Duration) {
        let new = unsent.end - self.end.replace(unsent.end).unwrap_or(unsent.end);
        let old = unsent.end.saturating_sub(unsent.start + new);
        let by_bytes =
            env.room.buffered.total() as f64 / env.config.catch_up_bytes_per_second as f64;
        let seconds = by_bytes.min((waited / SPEED).min(LONGEST).as_secs_f64());
        let gap = gap.min(2 * env.config.ship_every).as_secs_f64();
        self.pace = if old == 0 { 0.0 } else { self.pace.max(old as f64 / seconds.max(gap)) };
        self.limit = unsent.start + new + (self.pace * gap).ceil() as u64;
    }

    /// This round ships no record from here on.
    pub fn limit(&self) -> u64 {
        self.limit
    }

    /// What was right for a young backlog is too fast once the lake has been away.
    pub fn forget_pace(&mut self) {
        self.pace = 0.0;
    }
}
