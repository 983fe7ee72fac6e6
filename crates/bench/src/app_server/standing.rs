//! Whether an edge seems to lead nothing, by the package's rule.

use std::cell::Cell;
use std::time::{Duration, Instant};

const STALE_HINTS: u32 = 32;
const ASIDE: Duration = Duration::from_secs(60);

#[derive(Default)]
pub struct Standing {
    stale_hints: Cell<u32>,
    aside_until: Cell<Option<Instant>>,
}

impl Standing {
    pub fn is_aside(&self) -> bool {
        self.aside_until.get().is_some_and(|until| Instant::now() < until)
    }

    pub fn note_leads(&self) {
        self.stale_hints.take();
        self.aside_until.take();
    }

    pub fn note_stale_hint(&self) {
        self.stale_hints.update(|count| count + 1);
        if self.stale_hints.get() >= STALE_HINTS {
            self.set_aside();
        }
    }

    pub fn set_aside(&self) {
        self.aside_until.set(Some(Instant::now() + ASIDE));
    }
}
