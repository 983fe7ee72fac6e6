//! A time for which a node is not trusted after a fault. Each relapse makes the next one longer, so a fault
//! that comes and goes moves groups ever more rarely.

use crate::timing;
use std::time::Duration;
use tidewater_model::fitness::{Ailment, Fault};

/// How long a spell outlasts the fault's last sign.
pub(crate) struct Terms {
    pub first: Duration,
    /// After a relapse it doubles, within these two.
    pub least: Duration,
    pub longest: Duration,
}

#[derive(Clone, Default)]
pub(crate) struct Spell {
    began: Duration,
    last_sign: Option<Duration>,
    penalty: Duration,
    until: Duration,
}

impl Spell {
    pub fn is_on(&self, now: Duration) -> bool {
        now < self.until
    }

    pub fn penalty(&self) -> Duration {
        self.penalty
    }

    /// The fault has begun, or begun again.
    pub fn strike(&mut self, terms: &Terms, now: Duration) {
        if self.penalty.is_zero() || now >= self.until + timing::SAME_FAULT {
            self.began = now;
        }
        self.penalty = match self.last_sign.is_some() && now < self.until + timing::RELAPSE {
            true => (self.penalty * 2).clamp(terms.least, terms.longest),
            false => terms.first,
        };
        self.prolong(now);
    }

    /// The fault goes on.
    pub fn prolong(&mut self, now: Duration) {
        (self.last_sign, self.until) = (Some(now), now + self.penalty);
    }

    /// Takes a sign of the fault, and returns whether that has begun a spell.
    pub fn note(&mut self, terms: &Terms, now: Duration) -> bool {
        let is_new = !self.is_on(now);
        if is_new {
            self.strike(terms, now)
        } else {
            self.prolong(now)
        }
        is_new
    }

    pub fn ailment(&self, fault: Fault, now: Duration) -> Ailment {
        let last_sign = self.last_sign.unwrap_or(self.began);
        Ailment { fault, lasted: last_sign - self.began, quiet_for: now.saturating_sub(last_sign) }
    }
}
