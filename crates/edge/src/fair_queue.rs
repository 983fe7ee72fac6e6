//! Decides which calls the core runs next, when more have come than one burst should take.
//!
//! Databases with calls waiting get one each in a round. One that sends less than that saves up a
//! few rounds, and so goes ahead of all that wait. The core never idles while a call is here, so
//! the order costs no throughput, and nothing has to detect an overload.

use crate::leader::LONGEST_WAIT;
use rustc_hash::FxHashMap;
use std::collections::BTreeMap;
use std::time::Duration;
use tidewater_model::DbId;

/// How many rounds a database can save up, so that a light one's bunch of calls doesn't wait.
const SAVED_ROUNDS: u64 = 8;
const SWEEP_EVERY: Duration = Duration::from_secs(1);

/// Its length is bounded by the requests that the edges admit, and by [`LONGEST_WAIT`].
pub struct FairQueue<T> {
    /// By round, and then in order of arrival. Each has the time at which it came.
    waiting: BTreeMap<(u64, u64), (Duration, T)>,
    /// The round of each recent database's last call.
    last_rounds: FxHashMap<DbId, u64>,
    /// The latest round that has been served from.
    round: u64,
    arrivals: u64,
    swept: Duration,
}

impl<T> FairQueue<T> {
    pub fn new() -> Self {
        let (waiting, last_rounds, swept) = Default::default();
        Self { waiting, last_rounds, round: SAVED_ROUNDS, arrivals: 0, swept }
    }

    pub fn is_empty(&self) -> bool {
        self.waiting.is_empty()
    }

    /// A call that counts against no database goes first.
    pub fn push(&mut self, db: Option<DbId>, call: T, now: Duration) {
        let round = db.map_or(0, |db| {
            let last = self.last_rounds.entry(db).or_default();
            *last = (*last).max(self.round - SAVED_ROUNDS) + 1;
            *last
        });
        self.arrivals += 1;
        self.waiting.insert((round, self.arrivals), (now, call));
    }

    pub fn pop(&mut self) -> Option<T> {
        let ((round, _), (_, call)) = self.waiting.pop_first()?;
        self.round = self.round.max(round);
        Some(call)
    }

    /// Now and then, forgets the databases that owe nothing, and returns the overdue calls.
    pub fn sweep(&mut self, now: Duration) -> Vec<T> {
        if now < self.swept + SWEEP_EVERY {
            return Vec::new();
        }
        self.swept = now;
        let is_busy = !self.is_empty();
        self.last_rounds.retain(|_, last| is_busy && *last > self.round - SAVED_ROUNDS);
        let overdue = self.waiting.extract_if(.., |_, (came, _)| now >= *came + LONGEST_WAIT);
        overdue.map(|(_, (_, call))| call).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn push_all(queue: &mut FairQueue<u64>, databases: impl IntoIterator<Item = u64>) {
        databases.into_iter().for_each(|db| queue.push(Some(DbId(db)), db, Duration::ZERO));
    }

    fn pop_some(queue: &mut FairQueue<u64>, count: usize) -> Vec<u64> {
        std::iter::from_fn(|| queue.pop()).take(count).collect()
    }

    #[test]
    fn heavy_databases_take_turns_and_a_light_one_goes_ahead_of_them() {
        let mut queue = FairQueue::new();
        push_all(&mut queue, [[1; 50], [2; 50]].concat());
        assert_eq!(pop_some(&mut queue, 41), [[1, 2].repeat(20), vec![1]].concat());
        push_all(&mut queue, [3; 12]);
        queue.push(None, 0, Duration::ZERO);
        assert_eq!(pop_some(&mut queue, 12), [0, 3, 3, 3, 3, 3, 3, 3, 2, 3, 1, 2]);
    }

    #[test]
    fn a_database_keeps_its_order_and_its_debt_through_a_sweep() {
        let mut queue = FairQueue::new();
        for call in 0..40 {
            queue.push(Some(DbId(1)), call, Duration::ZERO);
            assert!(queue.sweep(Duration::from_millis(200 * call)).is_empty());
        }
        assert_eq!(pop_some(&mut queue, 50), Vec::from_iter(0..40));
    }

    #[test]
    fn overdue_calls_are_given_back_and_an_idle_queue_keeps_nothing() {
        let mut queue = FairQueue::new();
        push_all(&mut queue, [1, 2]);
        queue.push(Some(DbId(3)), 3, LONGEST_WAIT);
        assert_eq!(queue.sweep(LONGEST_WAIT), [1, 2]);
        assert_eq!(pop_some(&mut queue, 5), [3]);
        assert!(queue.sweep(2 * LONGEST_WAIT).is_empty());
        assert!(queue.last_rounds.is_empty());
    }
}
