//! The package's budget for tries that are sent again.

use std::cell::Cell;
use std::time::Instant;

const MOST: f64 = 1000.0;
const FOR_EACH_ANSWER: f64 = 0.2;
const EACH_SECOND: f64 = 100.0;

pub struct RetryBudget {
    left: Cell<f64>,
    counted_at: Cell<Instant>,
}

impl RetryBudget {
    pub fn new() -> Self {
        Self { left: MOST.into(), counted_at: Instant::now().into() }
    }

    pub fn take(&self) -> bool {
        self.add(self.counted_at.replace(Instant::now()).elapsed().as_secs_f64() * EACH_SECOND);
        let has_one = self.left.get() >= 1.0;
        self.add(-f64::from(has_one));
        has_one
    }

    pub fn note_answer(&self, was_repeat: bool) {
        self.add(FOR_EACH_ANSWER + f64::from(was_repeat));
    }

    fn add(&self, units: f64) {
        self.left.update(|left| (left + units).min(MOST));
    }
}
