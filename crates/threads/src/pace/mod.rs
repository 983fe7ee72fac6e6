//! Makes a busy edge take requests in batches, so that they share wake-ups, sends and syncs.
//!
//! A thread that wakes for each packet spends more on waking than on SQL. Whenever a [`trial`] shows
//! that clients don't mind, it reads their requests only on a beat, which falls at the same instants
//! on every node. Each batch then runs through its forwarding, SQL and replies without a pause.
//!
//! Otherwise it works in turns: before it waits for the network again, it naps out the rest of its
//! turn. A turn is longer the more requests are in flight.

mod trial;

use crate::meter;
use parking_lot::Mutex;
use std::cell::Cell;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;
use tidewater_model::Timestamp;
use trial::Trials;

/// A read waits half of one on average, and a write one and a half.
const BEAT: Duration = Duration::from_micros(2000);
/// By this long after a beat its writes have reached every member, and a quick disk syncs them
/// before the next.
const SYNC_AFTER_BEAT: Duration = Duration::from_micros(1500);
/// A third of what a request costs, so clients that wait for each reply hardly notice.
const TURN_PER_REQUEST: Duration = Duration::from_micros(10);
/// A write waits for about five turns, on three nodes.
const LONGEST_TURN: Duration = Duration::from_micros(700);
/// The kernel would stretch a shorter one to about this.
const SHORTEST_NAP: Duration = Duration::from_micros(70);
/// A sync costs as much CPU as several requests, and only writes wait for it.
const TURNS_BETWEEN_SYNCS: f64 = 2.5;
/// Syncs that would be closer than this are not worth delaying.
const SHORTEST_SYNC_GAP: Duration = Duration::from_millis(1);

/// One node's load, and the pace that suits it.
#[derive(Default)]
pub struct Pace {
    /// The SQL requests that this node has taken from clients and not yet answered.
    pub in_flight: AtomicUsize,
    /// How many requests have ever come from clients, and how many calls to this node's homes.
    arrivals: AtomicUsize,
    trials: Mutex<Trials>,
    is_on_beats: AtomicBool,
    is_forced: AtomicBool,
}

/// When to sync the node's log, while its syncs are spaced.
#[derive(Debug, PartialEq)]
pub struct NextSync {
    pub wait: Duration,
    /// How far apart syncs start.
    pub period: Duration,
    /// A sync that takes less ends before the next beat, when the serving thread will wake anyway.
    pub until_beat: Duration,
}

impl Pace {
    /// Paces the threads of the runtime that will serve these requests.
    pub(crate) fn install(self: &Arc<Self>, runtime: &mut tokio::runtime::Builder) {
        thread_local!(static TURN_BEGAN: Cell<Timestamp> = Timestamp::now().into());
        let pace = self.clone();
        runtime.on_thread_unpark(|| {
            meter::end_idling();
            TURN_BEGAN.set(Timestamp::now());
        });
        runtime.on_thread_park(move || {
            meter::begin_idling();
            let now = Timestamp::now();
            pace.review(now);
            let nap = rest_of_turn(pace.turn(), TURN_BEGAN.get(), now);
            if nap >= SHORTEST_NAP && !pace.is_on_beats() {
                std::thread::sleep(nap);
            }
        });
    }

    pub fn note_arrivals(&self, count: usize) {
        self.arrivals.fetch_add(count, Relaxed);
    }

    pub fn is_on_beats(&self) -> bool {
        self.is_on_beats.load(Relaxed)
    }

    /// `None` while requests are read as they come.
    pub(crate) fn until_beat(&self) -> Option<Duration> {
        self.is_on_beats().then(|| until_next(BEAT, Duration::ZERO, Timestamp::now()))
    }

    /// `None` while each sync should start as soon as it can.
    pub fn next_sync(&self) -> Option<NextSync> {
        let (period, offset, until_beat) = match self.is_on_beats() {
            true => (BEAT, SYNC_AFTER_BEAT, BEAT - SYNC_AFTER_BEAT),
            false => (self.turn().mul_f64(TURNS_BETWEEN_SYNCS), Duration::ZERO, Duration::ZERO),
        };
        let wait = || until_next(period, offset, Timestamp::now());
        (period >= SHORTEST_SYNC_GAP).then(|| NextSync { wait: wait(), period, until_beat })
    }

    fn review(&self, now: Timestamp) {
        let Some(mut trials) = self.trials.try_lock() else { return };
        if !self.is_forced.load(Relaxed) {
            self.is_on_beats.store(trials.wants_beats(now, self.arrivals.load(Relaxed)), Relaxed);
        }
    }

    /// For tests, whose load is too light for beats. No trial is made from now on.
    pub(crate) fn force_beats(&self, is_on_beats: bool) {
        self.is_forced.store(true, Relaxed);
        self.is_on_beats.store(is_on_beats, Relaxed);
    }

    fn turn(&self) -> Duration {
        (TURN_PER_REQUEST * self.in_flight.load(Relaxed) as u32).min(LONGEST_TURN)
    }
}

/// Until the wall clock is next `offset` past a multiple of `period`.
fn until_next(period: Duration, offset: Duration, now: Timestamp) -> Duration {
    let past = (now.0 - offset.as_micros() as i64).rem_euclid(period.as_micros() as i64);
    period - Duration::from_micros(past as u64)
}

/// Turns of full length begin at the same instants on every node. A message then waits one turn at
/// each hop, where it would otherwise wait two at some of them, and that shortens the tail.
fn rest_of_turn(turn: Duration, began: Timestamp, now: Timestamp) -> Duration {
    let late = if turn == LONGEST_TURN { began.0.rem_euclid(turn.as_micros() as i64) } else { 0 };
    turn.saturating_sub(now.since(Timestamp(began.0 - late)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_full_turn_ends_with_the_other_nodes_and_a_clock_that_steps_back_costs_one_turn() {
        let rest = |turn, began, now| {
            rest_of_turn(Duration::from_micros(turn), Timestamp(began), Timestamp(now)).as_micros()
        };
        assert_eq!(rest(300, 7100, 7200), 200);
        assert_eq!(rest(700, 7100, 7200), 500);
        assert_eq!(rest(700, 7100, 7800), 0);
        assert_eq!(rest(700, 7100, 0), 700);
    }

    #[test]
    fn a_node_with_few_requests_neither_naps_nor_spaces_its_syncs() {
        let with = |requests: usize| Pace { in_flight: requests.into(), ..Pace::default() };
        assert!(with(6).turn() < SHORTEST_NAP);
        assert_eq!(with(30).turn(), Duration::from_micros(300));
        assert_eq!(with(30).next_sync(), None);
        assert_eq!(with(10_000).turn(), LONGEST_TURN);
        assert_eq!(with(10_000).next_sync().unwrap().period, Duration::from_micros(1750));
    }

    #[test]
    fn the_next_sync_is_within_one_beat_and_never_now() {
        let wait = |now| until_next(BEAT, SYNC_AFTER_BEAT, Timestamp(now)).as_micros();
        assert_eq!([8000, 9499, 9500, 9501, -1].map(wait), [1500, 1, 2000, 1999, 1501]);
    }
}
