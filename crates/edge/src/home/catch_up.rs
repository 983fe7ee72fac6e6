//! How fast a lane ships a backlog.
//!
//! All of it at once would take the thread that serves clients for seconds. So a lane ships what
//! is new, and a steady part of the rest: enough to end in a fraction of the time that it waited,
//! and sooner if the whole node has little to ship.

use crate::env::Env;
use std::{ops::Range, time::Duration};

/// A backlog goes at least this many times as fast as it grew.
const SPEED: u32 = 5;

/// Counts in a lane's records.
#[derive(Default)]
pub struct CatchUp {
    /// The lane's end at the last turn, if this leader has had one.
    end: Option<u64>,
    /// This turn ships no record from here on. What a turn leaves unused is not saved up.
    pub limit: u64,
}

impl CatchUp {
    /// Begins a turn, `gap` after the last. The lane's oldest record has `waited` that long.
    pub fn turn(&mut self, env: &Env, unsent: Range<u64>, waited: Duration, gap: Duration) {
        let new = unsent.end - self.end.replace(unsent.end).unwrap_or(unsent.end);
        let old = unsent.end.saturating_sub(unsent.start + new);
        let by_bytes = env.room.buffered as f64 / env.config.catch_up_bytes_per_second as f64;
        let seconds = by_bytes.min((waited / SPEED).as_secs_f64());
        let gap = gap.min(2 * env.config.ship_every).as_secs_f64();
        self.limit = unsent.start + new + (old as f64 * gap / seconds.max(gap)).ceil() as u64;
    }
}
