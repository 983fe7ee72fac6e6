//! Time limits for jobs, kept by the core's clock, so that a job reads no clock of its own.

use std::sync::{Arc, Weak};
use std::time::Duration;

/// All of them pass when the term ends.
#[derive(Default)]
pub struct Deadlines(Vec<(Duration, Arc<()>)>);

/// Any thread may look at it.
#[derive(Clone)]
pub struct Deadline(Weak<()>);

impl Deadlines {
    pub fn add(&mut self, at: Duration) -> Deadline {
        let alive = Arc::new(());
        let deadline = Deadline(Arc::downgrade(&alive));
        self.0.push((at, alive));
        deadline
    }

    /// Also forgets those whose jobs have ended.
    pub fn upkeep(&mut self, now: Duration) {
        self.0.retain(|(at, alive)| now < *at && Arc::weak_count(alive) > 0);
    }
}

impl Deadline {
    pub fn has_passed(&self) -> bool {
        self.0.strong_count() == 0
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_deadline_passes_with_the_cores_clock_or_with_its_term() {
        let mut deadlines = Deadlines::default();
        let [early, late] = [1, 2].map(|at| deadlines.add(Duration::from_secs(at)));
        deadlines.upkeep(Duration::from_millis(999));
        assert!(!early.has_passed());
        deadlines.upkeep(Duration::from_secs(1));
        assert!(early.has_passed() && !late.has_passed());
        drop(deadlines);
        assert!(late.has_passed());
    }
}
