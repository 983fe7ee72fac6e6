//! Makes a busy edge work in turns, so that requests share wake-ups, sends and syncs.
//!
//! A thread that wakes for each packet spends more on waking than on SQL. So before it waits for
//! the network again, it naps out the rest of its turn, and then finds a batch. A turn is longer
//! the more requests are in flight, and a node with only a few takes no nap at all.

use std::cell::Cell;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

/// About what a request costs, so clients that wait for each reply can still keep the thread busy.
const TURN_PER_REQUEST: Duration = Duration::from_micros(30);
/// A write waits for about five turns, on three nodes.
const LONGEST_TURN: Duration = Duration::from_micros(700);
/// The kernel would stretch a shorter one to about this.
const SHORTEST_NAP: Duration = Duration::from_micros(70);
/// A sync costs as much CPU as several requests, and only writes wait for it.
const TURNS_PER_SYNC: u32 = 3;
/// The runtime's timers would stretch a shorter one to this.
const SHORTEST_SYNC_GAP: Duration = Duration::from_millis(1);

/// How many SQL requests this node has taken from clients and not yet answered.
#[derive(Clone, Default)]
pub struct InFlight(pub(crate) Arc<AtomicUsize>);

impl InFlight {
    /// Paces the threads of the runtime that will serve these requests.
    pub fn pace(&self, runtime: &mut tokio::runtime::Builder) {
        thread_local!(static TURN_BEGAN: Cell<Instant> = Instant::now().into());
        let requests = self.0.clone();
        runtime.on_thread_unpark(|| TURN_BEGAN.set(Instant::now()));
        runtime.on_thread_park(move || {
            if let Some(nap) = nap(requests.load(Relaxed), TURN_BEGAN.get().elapsed()) {
                std::thread::sleep(nap);
            }
        });
    }

    /// How far apart the syncs of the node's log should be just now.
    pub fn sync_gap(&self) -> Duration {
        let gap = TURNS_PER_SYNC * turn(self.0.load(Relaxed));
        if gap < SHORTEST_SYNC_GAP { Duration::ZERO } else { gap }
    }
}

fn turn(in_flight: usize) -> Duration {
    (TURN_PER_REQUEST * in_flight as u32).min(LONGEST_TURN)
}

fn nap(in_flight: usize, worked: Duration) -> Option<Duration> {
    turn(in_flight).checked_sub(worked).filter(|nap| *nap >= SHORTEST_NAP)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_node_with_many_requests_and_time_to_spare_naps() {
        assert_eq!(nap(2, Duration::ZERO), None);
        assert_eq!(nap(10, Duration::from_micros(100)), Some(Duration::from_micros(200)));
        assert_eq!(nap(10_000, Duration::ZERO), Some(LONGEST_TURN));
        assert_eq!(nap(10_000, LONGEST_TURN), None);
    }

    #[test]
    fn only_a_node_with_many_requests_spaces_its_syncs() {
        let gap = |requests: usize| InFlight(Arc::new(requests.into())).sync_gap();
        assert_eq!(gap(10), Duration::ZERO);
        assert_eq!(gap(10_000), TURNS_PER_SYNC * LONGEST_TURN);
    }
}
