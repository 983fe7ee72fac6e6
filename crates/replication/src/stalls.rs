//! Keeps groups from a node that stalls again and again, as a failing host does.
//!
//! Between its stalls such a node looks well, so it would get its groups back, and fail their requests at the
//! next. A stall counts only if it has cost the node a group. So a pause that all members share counts for none.

use crate::steps::count;
use crate::timing;
use std::time::Duration;

#[derive(Clone, Default)]
pub(crate) struct Stalls {
    /// When the last one ended, until it is counted.
    woke_at: Option<Duration>,
    counted_at: Option<Duration>,
    /// How long the node must run without a stall before it leads again. It is zero after the first.
    penalty: Duration,
    kept_out_until: Duration,
}

impl Stalls {
    pub fn is_kept_out(&self, now: Duration) -> bool {
        now < self.kept_out_until
    }

    pub fn note_stall(&mut self, now: Duration) {
        self.woke_at = Some(now);
        if self.is_kept_out(now) {
            self.kept_out_until = now + self.penalty;
        }
    }

    /// Another member has been elected in a group that this node led.
    pub fn note_ousted(&mut self, now: Duration) {
        if self.woke_at.take().is_none_or(|at| now > at + timing::PAUSE) {
            return;
        }
        let last = self.counted_at.replace(now).map(|at| at.max(self.kept_out_until));
        self.penalty = match last.is_some_and(|at| now < at + timing::RELAPSE) {
            true => (self.penalty * 2).clamp(timing::KEPT_OUT, timing::LONGEST_KEPT_OUT),
            false => Duration::ZERO,
        };
        self.kept_out_until = now + self.penalty;
        if self.is_kept_out(now) {
            count("stalls");
            tracing::warn!(time = ?self.penalty, "this node keeps stalling, so it leads no group for a time");
        }
    }

    /// For a node whose peers can't spare it.
    pub fn let_back(&mut self, now: Duration) {
        self.kept_out_until = self.kept_out_until.min(now);
    }
}
