//! Whose request starts next on a thread that is short of CPU. It does no I/O.
//!
//! Databases that have requests waiting take turns, and once each has had one, a round is over. A
//! database that sends less than one request a round never waits, and may save up a few turns.

use std::collections::{HashMap, VecDeque};

/// Requests come in bunches even at a low rate, as when an app draws a page.
const SAVED_TURNS: u64 = 8;

/// A request that is waiting.
pub trait Waiter {
    fn has_left(&self) -> bool;
}

struct Line<W> {
    /// Its turns are used up to this round, which is at most `SAVED_TURNS` ahead.
    used_until: u64,
    waiting: VecDeque<W>,
}

pub struct Rota<W> {
    /// By the hash of the database's name.
    lines: HashMap<u64, Line<W>>,
    /// The lines that have someone waiting, in the order of their turns.
    ring: VecDeque<u64>,
    round: u64,
    left_in_round: usize,
    /// How many lines there were after the idle ones were last forgotten.
    kept_lines: usize,
}

impl<W> Default for Rota<W> {
    fn default() -> Self {
        let (lines, ring) = Default::default();
        Self { lines, ring, round: 0, left_in_round: 0, kept_lines: 0 }
    }
}

impl<W: Waiter> Rota<W> {
    pub fn is_empty(&self) -> bool {
        self.ring.is_empty()
    }

    /// Says whether a request may start at once. If not, it should [`Rota::wait`].
    pub fn arrive(&mut self, database: u64, has_room: bool) -> bool {
        if self.lines.len() > 2 * self.kept_lines + 1024 {
            self.forget_idle_lines();
        }
        let new = || Line { used_until: 0, waiting: VecDeque::new() };
        let line = self.lines.entry(database).or_insert_with(new);
        if line.used_until == self.round + SAVED_TURNS && has_room && self.ring.is_empty() {
            self.round += 1;
        }
        let has_turn = line.waiting.is_empty() && line.used_until < self.round + SAVED_TURNS;
        if has_turn {
            line.used_until = line.used_until.max(self.round) + 1;
        }
        has_turn
    }

    pub fn wait(&mut self, database: u64, waiter: W) {
        let waiting = &mut self.lines.get_mut(&database).expect("it has just arrived").waiting;
        if waiting.is_empty() {
            self.ring.push_back(database);
        }
        while waiting.pop_front_if(|it| it.has_left()).is_some() {}
        waiting.push_back(waiter);
    }

    pub fn take_next(&mut self) -> Option<W> {
        loop {
            let database = self.ring.pop_front()?;
            if self.left_in_round == 0 {
                (self.round, self.left_in_round) = (self.round + 1, self.ring.len() + 1);
            }
            self.left_in_round -= 1;
            let line = self.lines.get_mut(&database).expect("a line in the ring is kept");
            line.used_until = self.round + SAVED_TURNS;
            let next = std::iter::from_fn(|| line.waiting.pop_front()).find(|it| !it.has_left());
            self.ring.extend(line.waiting.front().map(|_| database));
            if next.is_some() {
                return next;
            }
        }
    }

    /// While nobody waits, rounds don't end, and so no line's record matters for long.
    fn forget_idle_lines(&mut self) {
        self.round += u64::from(self.ring.is_empty());
        self.lines.retain(|_, line| !line.waiting.is_empty() || line.used_until > self.round);
        self.kept_lines = self.lines.len();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const GONE: u64 = u64::MAX;

    impl Waiter for u64 {
        fn has_left(&self) -> bool {
            *self == GONE
        }
    }

    #[test]
    fn the_heavy_share_what_the_light_leave_and_the_light_never_wait() {
        let (mut rota, mut served) = (Rota::default(), [0; 3]);
        // There is room for eight requests a tick. Two databases offer 5 and 50, a third offers a
        // bunch of six now and then, and thousands of others one each.
        for tick in 0..3000 {
            let mut room = 8;
            let bunch = if tick % 6 == 0 { 6 } else { 0 };
            for (database, count) in [(0, 5), (1, 50), (2, bunch), (3 + tick, 1)] {
                for _ in 0..count {
                    if rota.arrive(database, false) {
                        served.get_mut(database as usize).into_iter().for_each(|it| *it += 1);
                        room -= 1;
                    } else {
                        assert!(database < 2, "database {database} waited at {tick}");
                        rota.wait(database, database);
                    }
                }
            }
            (0..room).for_each(|_| served[rota.take_next().unwrap() as usize] += 1);
        }
        assert_eq!(served[2], 3000);
        assert!(served[..2].iter().all(|it| (8950..9050).contains(it)), "{served:?}");
        assert!(rota.lines.len() < 1100);
    }

    #[test]
    fn nobody_waits_while_there_is_room_and_those_who_left_cost_no_turn() {
        let mut rota = Rota::default();
        assert!((0..100).all(|_| rota.arrive(1, true)));
        for waiter in [7, GONE, GONE, 8] {
            assert!(!rota.arrive(1, false));
            rota.wait(1, waiter);
        }
        assert!(!rota.arrive(1, true));
        assert_eq!([(); 3].map(|()| rota.take_next()), [Some(7), Some(8), None]);
        assert!(rota.is_empty() && rota.arrive(1, true));
    }
}
