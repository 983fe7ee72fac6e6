//! Keeps groups from a node that drops out again and again, as a failing host or a flapping network does.
//!
//! Between its stalls such a node looks well, so it would get its groups back, and fail their requests at the
//! next. A stall counts only if it has cost the node a group. So a pause that all members share counts for none.
//! A time in which the node runs and hears no peer is a stall too.

use crate::spell::{Spell, Terms};
use crate::steps::count;
use crate::timing;
use std::time::Duration;
use tidewater_model::fitness::{Ailment, Fault};

const TERMS: Terms =
    Terms { first: Duration::ZERO, least: timing::KEPT_OUT, longest: timing::LONGEST_KEPT_OUT };

/// Its links may take this long to come back after a stall, and so may the news that it has lost a group.
const NEWS_TIME: Duration = Duration::from_secs(10);
/// It leads again, for the time being, once its peers have needed it for this long.
const NEEDED_FOR: Duration = Duration::from_secs(3);

#[derive(Clone, Default)]
pub(crate) struct Stalls {
    /// When the last one ended, and whether it has been counted.
    woke_at: Option<Duration>,
    is_counted: bool,
    heard_at: Option<Duration>,
    spell: Spell,
    /// Since when its peers have seemed unable to do without it.
    needed_since: Option<Duration>,
}

impl Stalls {
    pub fn is_kept_out(&self, now: Duration) -> bool {
        self.spell.is_on(now) && self.needed_since.is_none_or(|since| now < since + NEEDED_FOR)
    }

    pub fn ailment(&self, now: Duration) -> Option<Ailment> {
        self.spell.is_on(now).then(|| self.spell.ailment(Fault::DropsOut, now))
    }

    pub fn note_stall(&mut self, now: Duration) {
        (self.woke_at, self.is_counted) = (Some(now), false);
        if self.spell.is_on(now) {
            self.spell.prolong(now);
        }
    }

    /// A batch has come from any peer.
    pub fn note_heard(&mut self, now: Duration) {
        if self.hears_nobody(now) {
            self.note_stall(now);
        }
        self.heard_at = Some(now);
    }

    fn hears_nobody(&self, now: Duration) -> bool {
        self.heard_at.is_some_and(|at| now >= at + timing::QUORUM_SILENCE)
    }

    /// The other members have elected one of themselves in a group that this node led.
    pub fn note_ousted(&mut self, now: Duration) {
        let is_recent = self.woke_at.is_some_and(|at| now <= at + NEWS_TIME);
        if std::mem::replace(&mut self.is_counted, true) || !is_recent {
            return;
        }
        self.spell.strike(&TERMS, now);
        if self.spell.is_on(now) {
            count("stalls");
            let time = self.spell.penalty();
            tracing::warn!(?time, "this node keeps dropping out, so it leads no group for a time");
        }
    }

    /// From inside a cut, the peers always seem unable to carry on.
    pub fn review(&mut self, can_peers_carry_on: bool, now: Duration) {
        let is_needed = !can_peers_carry_on && !self.hears_nobody(now);
        self.needed_since = is_needed.then(|| self.needed_since.unwrap_or(now));
    }
}
