//! Keeps a serving thread's queue short when it is offered more than it can do.
//!
//! Now and then a task times its own trip through the thread's queue. While trips stay long, the
//! thread has a window of requests in flight, and what doesn't fit waits in a [`Rota`]. The window
//! grows whenever a trip is short, so waiting for disks, locks or far regions never closes it.

use super::rota::{Rota, Waiter};
use parking_lot::Mutex;
use std::cell::{Cell, RefCell};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};
use tokio::sync::oneshot;

const REQUESTS_BETWEEN_WATCHES: u32 = 256;
const BETWEEN_TRIPS: Duration = Duration::from_millis(4);
/// The gate goes up after this many long trips in a row, by when other threads have begun to wake.
const LONG_TRIPS: u32 = 10;
const LONG_TRIP: Duration = Duration::from_millis(2);
/// A forwarded request makes about a dozen trips, on three nodes.
const WANTED_TRIP: Duration = Duration::from_millis(1);
const LEAST_WINDOW: usize = 48;
const FIRST_WINDOW: usize = 256;
const MOST_WINDOW: usize = 8192;
/// A request that is out for two of these is stuck on something else, and leaves the window.
const TRIPS_IN_AN_ERA: u32 = 25;

thread_local! {
    static REQUESTS: Cell<u32> = const { Cell::new(0) };
    static IS_WATCHED: Cell<bool> = const { Cell::new(false) };
    static GATE: RefCell<Option<Arc<Gate>>> = const { RefCell::new(None) };
}

/// Other threads come here only for the few requests whose connections have moved.
struct Gate(Mutex<State>);

struct State {
    rota: Rota<oneshot::Sender<Place>>,
    window: usize,
    era: u32,
    /// The places that were given in this era, and in the one before.
    out: [usize; 2],
    anyone_waited: bool,
}

/// A request's place in the window.
pub struct Place {
    gate: Weak<Gate>,
    era: u32,
}

pub enum Entry {
    Now(Option<Place>),
    Later(oneshot::Receiver<Place>),
}

impl Waiter for oneshot::Sender<Place> {
    fn has_left(&self) -> bool {
        self.is_closed()
    }
}

pub fn enter(database: u64) -> Entry {
    REQUESTS.set(REQUESTS.get().wrapping_add(1));
    if REQUESTS.get().is_multiple_of(REQUESTS_BETWEEN_WATCHES)
        && tidewater_threads::current().is_some()
        && !IS_WATCHED.replace(true)
    {
        tokio::spawn(async {
            watch().await;
            IS_WATCHED.set(false);
        });
    }
    GATE.with_borrow(|gate| gate.as_ref().map_or(Entry::Now(None), |gate| gate.enter(database)))
}

async fn trip() -> Duration {
    let start = Instant::now();
    tokio::task::yield_now().await;
    start.elapsed()
}

async fn watch() {
    for _ in 0..LONG_TRIPS {
        if trip().await < LONG_TRIP {
            return;
        }
        tokio::time::sleep(BETWEEN_TRIPS).await;
    }
    let gate = Gate::new();
    GATE.set(Some(gate.clone()));
    metrics::gauge!("tidewater_overloaded_threads").increment(1);
    loop {
        for _ in 0..TRIPS_IN_AN_ERA {
            tokio::time::sleep(BETWEEN_TRIPS).await;
            gate.adjust(trip().await);
        }
        if !gate.start_era() {
            break;
        }
    }
    GATE.set(None);
    metrics::gauge!("tidewater_overloaded_threads").decrement(1);
}

impl State {
    fn has_room(&self) -> bool {
        self.out[0] + self.out[1] < self.window
    }

    fn place(&mut self, gate: &Arc<Gate>) -> Place {
        self.out[0] += 1;
        Place { gate: Arc::downgrade(gate), era: self.era }
    }
}

impl Gate {
    fn new() -> Arc<Self> {
        let (rota, window) = (Rota::default(), FIRST_WINDOW);
        Arc::new(Self(Mutex::new(State { rota, window, era: 0, out: [0; 2], anyone_waited: true })))
    }

    fn enter(self: &Arc<Self>, database: u64) -> Entry {
        let mut state = self.0.lock();
        let has_room = state.has_room();
        if state.rota.arrive(database, has_room) {
            return Entry::Now(Some(state.place(self)));
        }
        let (waiter, place) = oneshot::channel();
        state.rota.wait(database, waiter);
        state.anyone_waited = true;
        Entry::Later(place)
    }

    fn adjust(self: &Arc<Self>, trip: Duration) {
        let mut state = self.0.lock();
        let step = state.window / 16;
        if trip > WANTED_TRIP {
            state.window = (state.window - step).max(LEAST_WINDOW);
        } else if !state.rota.is_empty() {
            state.window = (state.window + step).min(MOST_WINDOW);
        }
        drop(state);
        self.let_in();
    }

    /// Says whether the gate is still needed.
    fn start_era(self: &Arc<Self>) -> bool {
        let mut state = self.0.lock();
        (state.era, state.out) = (state.era + 1, [0, state.out[0]]);
        let is_waiting = !state.rota.is_empty();
        std::mem::replace(&mut state.anyone_waited, is_waiting)
    }

    fn let_in(self: &Arc<Self>) {
        loop {
            let mut state = self.0.lock();
            let Some(waiter) = state.has_room().then(|| state.rota.take_next()).flatten() else {
                return;
            };
            let place = state.place(self);
            drop(state);
            let _ = waiter.send(place);
        }
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        let Some(gate) = self.gate.upgrade() else { return };
        let mut state = gate.0.lock();
        let age = (state.era - self.era) as usize;
        state.out.get_mut(age).into_iter().for_each(|out| *out -= 1);
        drop(state);
        gate.let_in();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A gate whose window one database has filled, with 1,000 more of its requests waiting.
    fn flooded() -> (Arc<Gate>, Vec<Place>, Vec<oneshot::Receiver<Place>>) {
        let (gate, mut out, mut waiting) = (Gate::new(), Vec::new(), Vec::new());
        for _ in 0..FIRST_WINDOW + 1000 {
            match gate.enter(1) {
                Entry::Now(place) => out.extend(place),
                Entry::Later(place) => waiting.push(place),
            }
        }
        assert_eq!(out.len(), FIRST_WINDOW);
        (gate, out, waiting)
    }

    fn started(waiting: &[oneshot::Receiver<Place>]) -> usize {
        waiting.iter().filter(|place| !place.is_empty()).count()
    }

    #[test]
    fn a_full_window_holds_only_the_heavy_and_follows_the_trips() {
        let (gate, mut out, waiting) = flooded();
        assert!(matches!(gate.enter(2), Entry::Now(_)));
        out.pop();
        assert_eq!(started(&waiting), 1);
        (0..100).for_each(|_| gate.adjust(LONG_TRIP));
        drop(out);
        assert_eq!(started(&waiting), LEAST_WINDOW);
        (0..100).for_each(|_| gate.adjust(Duration::ZERO));
        assert_eq!(started(&waiting), 1000);
        assert!(gate.start_era() && !gate.start_era());
    }

    #[test]
    fn stuck_requests_leave_the_window() {
        let (gate, _stuck, waiting) = flooded();
        assert!(gate.start_era() && gate.start_era());
        gate.let_in();
        assert_eq!(started(&waiting), FIRST_WINDOW);
    }
}
