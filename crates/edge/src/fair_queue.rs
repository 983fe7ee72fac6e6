//! Decides which calls the core runs next, when more have come than one burst should take.
//!
//! Databases with calls waiting get one each in a round. One that sends less than that saves up a
//! few rounds, and so goes ahead of all that wait. The core never idles while a call is here, so
//! the order costs no throughput.

use rustc_hash::FxHashMap;
use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};
use std::time::Duration;
use tidewater_model::DbId;

/// How many rounds a database can save up, so that a light one's bunch of calls doesn't wait.
const SAVED_ROUNDS: u64 = 8;

/// Whose turns a call takes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub enum Share {
    Clients(DbId),
    /// They follow a database in order, so a newer call is worth no more than an older one.
    Listeners(DbId),
}

/// One share's calls, oldest first, each with the time at which it came.
struct Line<T> {
    calls: VecDeque<(Duration, T)>,
    /// That of its next turn if it has one, and otherwise that of its last.
    round: u64,
    has_turn: bool,
}

/// A round, a number that orders the turns within it, and whose turn it is.
type Turn = Reverse<(u64, u64, Share)>;

/// Its length is bounded by the requests that the edges admit.
pub struct FairQueue<T> {
    /// Those that take no turns, and go before all others.
    first: VecDeque<T>,
    lines: FxHashMap<Share, Line<T>>,
    /// The next turn of each line that has calls, or had them until they were overdue.
    turns: BinaryHeap<Turn>,
    /// The turns that could not be taken in this burst.
    put_off: Vec<Turn>,
    /// The latest round that has been served from.
    round: u64,
    turns_given: u64,
    length: usize,
}

impl<T> FairQueue<T> {
    pub fn new() -> Self {
        let (first, lines, turns, put_off) = Default::default();
        Self { first, lines, turns, put_off, round: SAVED_ROUNDS, turns_given: 0, length: 0 }
    }

    pub fn len(&self) -> usize {
        self.length
    }

    pub fn is_empty(&self) -> bool {
        self.length == 0
    }

    /// A call that is of no share goes first, and is never overdue.
    pub fn push(&mut self, share: Option<Share>, call: T, now: Duration) {
        self.length += 1;
        let Some(share) = share else { return self.first.push_back(call) };
        let new = || Line { calls: VecDeque::new(), round: 0, has_turn: false };
        let line = self.lines.entry(share).or_insert_with(new);
        line.calls.push_back((now, call));
        if !std::mem::replace(&mut line.has_turn, true) {
            line.round = line.round.max(self.round - SAVED_ROUNDS) + 1;
            self.turns_given += 1;
            self.turns.push(Reverse((line.round, self.turns_given, share)));
        }
    }

    /// A line whose call may not begin keeps its turn, and is passed over until [`Self::end_burst`].
    pub fn pop(&mut self, newest_first: bool, mut may_begin: impl FnMut(&T) -> bool) -> Option<T> {
        let call = self.first.pop_front().or_else(|| self.take_turn(newest_first, &mut may_begin));
        call.inspect(|_| self.length -= 1)
    }

    fn take_turn(
        &mut self,
        newest_first: bool,
        may_begin: &mut impl FnMut(&T) -> bool,
    ) -> Option<T> {
        loop {
            let turn @ Reverse((round, _, share)) = self.turns.pop()?;
            let line = self.lines.get_mut(&share).expect("a line that has a turn is kept");
            if line.calls.front().is_some_and(|(_, call)| !may_begin(call)) {
                self.put_off.push(turn);
                continue;
            }
            let call = match share {
                Share::Clients(_) if newest_first => line.calls.pop_back(),
                _ => line.calls.pop_front(),
            };
            if line.calls.is_empty() {
                (line.calls, line.has_turn) = (VecDeque::new(), false);
            } else {
                // One that was passed over for long has not saved up any more than the others.
                line.round = round.max(self.round - SAVED_ROUNDS) + 1;
                self.turns_given += 1;
                self.turns.push(Reverse((line.round, self.turns_given, share)));
            }
            if let Some((_, call)) = call {
                self.round = self.round.max(round);
                return Some(call);
            }
        }
    }

    pub fn end_burst(&mut self) {
        self.turns.extend(self.put_off.drain(..));
    }

    /// Gives up the calls that are overdue, by their shares and the times at which they came.
    pub fn take_overdue(&mut self, is_overdue: impl Fn(Share, Duration) -> bool) -> Vec<T> {
        let mut overdue = Vec::new();
        for Reverse((.., share)) in &self.turns {
            let calls = &mut self.lines.get_mut(share).expect("it has a turn").calls;
            let count = calls.partition_point(|(came, _)| is_overdue(*share, *came));
            overdue.extend(calls.drain(..count).map(|(_, call)| call));
        }
        self.length -= overdue.len();
        overdue
    }

    /// Forgets the databases that owe nothing. None does while no call waits.
    pub fn forget_idle(&mut self) {
        if self.is_empty() {
            *self = Self::new();
        }
        self.lines.retain(|_, line| line.has_turn || line.round > self.round - SAVED_ROUNDS);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn clients(db: u64) -> Option<Share> {
        Some(Share::Clients(DbId(db)))
    }

    fn push_all(queue: &mut FairQueue<u64>, databases: impl IntoIterator<Item = u64>) {
        databases.into_iter().for_each(|db| queue.push(clients(db), db, Duration::ZERO));
    }

    fn pop_some(queue: &mut FairQueue<u64>, count: usize) -> Vec<u64> {
        std::iter::from_fn(|| queue.pop(false, |_| true)).take(count).collect()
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
    fn a_database_keeps_its_order_and_its_debt_when_idle_ones_are_forgotten() {
        let mut queue = FairQueue::new();
        for call in 0..40 {
            queue.push(clients(1), call, Duration::from_millis(200 * call));
            queue.forget_idle();
        }
        assert_eq!(pop_some(&mut queue, 39), Vec::from_iter(0..39));
        queue.forget_idle();
        queue.push(clients(2), 100, Duration::from_secs(8));
        assert_eq!(pop_some(&mut queue, 5), [100, 39]);
    }

    #[test]
    fn only_clients_calls_are_ever_served_newest_first() {
        let mut queue = FairQueue::new();
        for (share, first) in [(clients(1), 10), (Some(Share::Listeners(DbId(1))), 20), (None, 0)] {
            (first..first + 2).for_each(|call| queue.push(share, call, Duration::ZERO));
        }
        let order = Vec::from_iter(std::iter::from_fn(|| queue.pop(true, |_| true)));
        assert_eq!(order, [0, 1, 11, 20, 10, 21]);
    }

    #[test]
    fn a_line_that_is_passed_over_goes_first_in_the_next_burst() {
        let mut queue = FairQueue::new();
        push_all(&mut queue, [1, 1, 2, 2, 2]);
        assert_eq!([(); 2].map(|()| queue.pop(false, |call| *call != 1)), [Some(2); 2]);
        queue.end_burst();
        assert_eq!(pop_some(&mut queue, 5), [1, 1, 2]);
    }

    #[test]
    fn overdue_calls_are_given_back_and_an_idle_queue_keeps_nothing() {
        let mut queue = FairQueue::new();
        push_all(&mut queue, [1, 2]);
        queue.push(None, 0, Duration::ZERO);
        queue.push(clients(2), 3, Duration::from_secs(1));
        let mut overdue = queue.take_overdue(|_, came| came.is_zero());
        overdue.sort_unstable();
        assert_eq!((overdue, queue.len()), (vec![1, 2], 2));
        assert_eq!(pop_some(&mut queue, 5), [0, 3]);
        queue.forget_idle();
        assert!(queue.lines.is_empty() && queue.turns.is_empty());
    }
}
