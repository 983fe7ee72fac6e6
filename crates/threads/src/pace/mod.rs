//! Makes a busy edge work in turns, so that requests share wake-ups, sends and syncs.
//!
//! A thread that wakes for each packet spends more on waking than on SQL. So before it waits for
//! the network again, it naps out the rest of its turn, and then finds a batch. A turn is longer
//! the more requests are in flight, and longest whenever a [`trial`] shows that clients don't mind.

mod trial;

use parking_lot::Mutex;
use std::cell::Cell;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;
use tidewater_model::Timestamp;
use trial::Trials;

/// A third of what a request costs, so clients that wait for each reply hardly notice.
const TURN_PER_REQUEST: Duration = Duration::from_micros(10);
/// A write waits for about five turns, on three nodes.
const LONGEST_TURN: Duration = Duration::from_micros(700);
/// The kernel would stretch a shorter one to about this.
const SHORTEST_NAP: Duration = Duration::from_micros(70);
/// A sync costs as much CPU as several requests, and only writes wait for it. One starts in every
/// third turn, at whatever point of it the last one did.
const TURNS_BETWEEN_SYNCS: f64 = 2.5;
/// The runtime's timers would stretch a shorter one to this.
const SHORTEST_SYNC_GAP: Duration = Duration::from_millis(1);

/// One node's load, and the pace that suits it.
#[derive(Default)]
pub struct Pace {
    /// The SQL requests that this node has taken from clients and not yet answered.
    pub in_flight: AtomicUsize,
    /// How many requests have ever come from clients, and how many calls to this node's homes.
    arrivals: AtomicUsize,
    trials: Mutex<Trials>,
    long_turns: AtomicBool,
}

impl Pace {
    /// Paces the threads of the runtime that will serve these requests.
    pub(crate) fn install(self: &Arc<Self>, runtime: &mut tokio::runtime::Builder) {
        thread_local!(static TURN_BEGAN: Cell<Timestamp> = Timestamp::now().into());
        let pace = self.clone();
        runtime.on_thread_unpark(|| TURN_BEGAN.set(Timestamp::now()));
        runtime.on_thread_park(move || {
            let now = Timestamp::now();
            pace.review(now);
            let nap = rest_of_turn(pace.turn(), TURN_BEGAN.get(), now);
            if nap >= SHORTEST_NAP {
                std::thread::sleep(nap);
            }
        });
    }

    pub fn note_arrivals(&self, count: usize) {
        self.arrivals.fetch_add(count, Relaxed);
    }

    /// How far apart the syncs of the node's log should be just now.
    pub fn sync_gap(&self) -> Duration {
        let gap = self.turn().mul_f64(TURNS_BETWEEN_SYNCS);
        if gap < SHORTEST_SYNC_GAP { Duration::ZERO } else { gap }
    }

    fn review(&self, now: Timestamp) {
        let Some(mut trials) = self.trials.try_lock() else { return };
        let long_turns = trials.wants_long_turns(now, self.arrivals.load(Relaxed));
        self.long_turns.store(long_turns, Relaxed);
    }

    fn turn(&self) -> Duration {
        match self.long_turns.load(Relaxed) {
            true => LONGEST_TURN,
            false => (TURN_PER_REQUEST * self.in_flight.load(Relaxed) as u32).min(LONGEST_TURN),
        }
    }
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
    fn a_full_turn_ends_on_the_beat_and_a_clock_that_steps_back_costs_one_turn() {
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
        assert_eq!(with(30).sync_gap(), Duration::ZERO);
        assert_eq!(with(10_000).turn(), LONGEST_TURN);
        assert_eq!(with(10_000).sync_gap(), Duration::from_micros(1750));
    }
}
