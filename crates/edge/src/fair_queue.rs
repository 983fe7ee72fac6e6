//! Decides which calls go next, when more have come than a thread or the disk can take at once.
//!
//! Databases with calls waiting get one each in a round. One that sends less than that saves up a
//! few rounds, and so goes ahead of all that wait. Nothing idles while a call is here, so the order
//! costs no throughput.
//!
//! A surge is worth waiting out. A queue that lasts only grows until it fills its clients' connections,
//! where light databases then wait too. So from then on, the calls that are late are given back.

use crate::leader::LONGEST_WAIT;
use rustc_hash::FxHashMap;
use std::collections::BTreeMap;
use std::{ops::Range, time::Duration};
use tidewater_model::DbId;

/// How many rounds a database can save up, so that a light one's bunch of calls doesn't wait.
const SAVED_ROUNDS: u64 = 8;
const SWEEP_EVERY: Duration = Duration::from_millis(50);
const LATE: Duration = Duration::from_millis(500);
/// Calls that have kept being late for longer show an overload.
const LONGEST_SURGE: Duration = Duration::from_secs(3);
/// Either is over once no call has been late for this long.
const CALM: Duration = Duration::from_secs(1);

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
    /// When calls were first and last found to be late.
    surge: Option<Range<Duration>>,
}

impl<T> Default for FairQueue<T> {
    fn default() -> Self {
        let (waiting, last_rounds, swept, surge) = Default::default();
        Self { waiting, last_rounds, round: SAVED_ROUNDS, arrivals: 0, swept, surge }
    }
}

impl<T> FairQueue<T> {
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
        let patience = if self.is_overloaded(now) { LATE } else { LONGEST_WAIT };
        let overdue = self.waiting.extract_if(.., |(round, _), (came, _)| {
            now >= *came + if *round == 0 { LONGEST_WAIT } else { patience }
        });
        overdue.map(|(_, (_, call))| call).collect()
    }

    fn is_overloaded(&mut self, now: Duration) -> bool {
        self.surge.take_if(|surge| now >= surge.end + CALM);
        if self.waiting.values().any(|(came, _)| now >= *came + LATE) {
            self.surge.get_or_insert(now..now).end = now;
        }
        self.surge.as_ref().is_some_and(|surge| now >= surge.start + LONGEST_SURGE)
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
        let mut queue = FairQueue::default();
        push_all(&mut queue, [[1; 50], [2; 50]].concat());
        assert_eq!(pop_some(&mut queue, 41), [[1, 2].repeat(20), vec![1]].concat());
        push_all(&mut queue, [3; 12]);
        queue.push(None, 0, Duration::ZERO);
        assert_eq!(pop_some(&mut queue, 12), [0, 3, 3, 3, 3, 3, 3, 3, 2, 3, 1, 2]);
    }

    #[test]
    fn a_database_keeps_its_order_and_its_debt_through_a_sweep() {
        let mut queue = FairQueue::default();
        for call in 0..40 {
            queue.push(Some(DbId(1)), call, Duration::ZERO);
            assert!(queue.sweep(SWEEP_EVERY * call as u32).is_empty());
        }
        assert_eq!(pop_some(&mut queue, 50), Vec::from_iter(0..40));
    }

    /// Each 10 ms, five calls are served, and a light database sends one beside a heavy one's.
    /// Gives the database of each call that is refused, when, and how long it had waited.
    fn refusals(heavy: impl Fn(u32) -> usize) -> Vec<(u64, Duration, Duration)> {
        let (mut queue, mut refused) = (FairQueue::default(), Vec::new());
        for step in 0..2000 {
            let now = Duration::from_millis(10) * step;
            for db in std::iter::repeat_n(1, heavy(step)).chain([2]) {
                queue.push(Some(DbId(db)), (db, now), now);
            }
            refused.extend(queue.sweep(now).into_iter().map(|(db, came)| (db, now, now - came)));
            (0..5).for_each(|_| _ = queue.pop());
        }
        refused
    }

    #[test]
    fn surges_are_waited_out_and_only_the_excess_of_an_overload_is_refused() {
        assert_eq!(refusals(|step| if step % 500 == 0 { 1200 } else { 0 }), []);
        let mut refused = refusals(|_| 8);
        assert!(refused.iter().all(|(db, ..)| *db == 1) && refused.len() <= 4 * 2000);
        refused.retain(|(_, at, _)| *at > Duration::from_secs(5));
        assert!(refused.len() > 4 * 1490, "{}", refused.len());
        assert!(refused.iter().all(|(.., waited)| *waited <= LATE + SWEEP_EVERY));
    }

    #[test]
    fn overdue_calls_are_given_back_and_an_idle_queue_keeps_nothing() {
        let mut queue = FairQueue::default();
        push_all(&mut queue, [1, 2]);
        queue.push(Some(DbId(3)), 3, LONGEST_WAIT);
        assert_eq!(queue.sweep(LONGEST_WAIT), [1, 2]);
        assert_eq!(pop_some(&mut queue, 5), [3]);
        assert!(queue.sweep(2 * LONGEST_WAIT).is_empty());
        assert!(queue.last_rounds.is_empty());
    }
}
