//! Keeps a serving thread's queue short when it is offered more than it can do.
//!
//! Now and then a task times its own trip through the thread's queue. While trips stay long, the
//! thread has a window of requests in flight, and what doesn't fit waits in a [`Rota`]. The window
//! grows whenever a trip is short or the thread has time to spare, so waiting for disks, locks or
//! peers never closes it.

use super::rota::{Rota, Waiter};
use parking_lot::Mutex;
use std::cell::{Cell, RefCell};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};
use tokio::runtime::Handle;
use tokio::sync::oneshot;

const REQUESTS_BETWEEN_WATCHES: u32 = 256;
const BETWEEN_TRIPS: Duration = Duration::from_millis(4);
/// The gate goes up after this many trips that are long on average, with no rest between them. By
/// then other threads have begun to wake.
const LONG_TRIPS: u32 = 10;
const LONG_TRIP: Duration = Duration::from_millis(2);
/// A forwarded request makes about a dozen trips, on three nodes.
const WANTED_TRIP: Duration = Duration::from_millis(1);
/// The share of its time that a thread may spend waiting for work, and still count as full.
const WANTED_IDLENESS: f64 = 0.07;
const LEAST_WINDOW: usize = 48;
const FIRST_WINDOW: usize = 512;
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

/// How the thread did since the last look.
#[derive(Clone, Copy)]
struct Look {
    trip: Duration,
    idleness: f64,
}

struct Watch {
    at: Instant,
    busy: Duration,
}

impl Watch {
    fn now() -> Self {
        Self { at: Instant::now(), busy: Handle::current().metrics().worker_total_busy_duration(0) }
    }

    async fn look(&mut self) -> Look {
        tokio::time::sleep(BETWEEN_TRIPS).await;
        let (trip, before) = (trip().await, std::mem::replace(self, Self::now()));
        let busy = (self.busy - before.busy).div_duration_f64(self.at - before.at);
        Look { trip, idleness: 1.0 - busy.min(1.0) }
    }
}

async fn trip() -> Duration {
    let start = Instant::now();
    tokio::task::yield_now().await;
    start.elapsed()
}

async fn watch() {
    if trip().await < WANTED_TRIP {
        return;
    }
    let (mut watch, mut trips) = (Watch::now(), Duration::ZERO);
    for _ in 0..LONG_TRIPS {
        let look = watch.look().await;
        if look.idleness > 2.0 * WANTED_IDLENESS {
            return;
        }
        trips += look.trip;
    }
    if trips < LONG_TRIPS * LONG_TRIP {
        return;
    }
    let gate = Gate::new();
    GATE.set(Some(gate.clone()));
    metrics::gauge!("tidewater_overloaded_threads").increment(1);
    loop {
        for _ in 0..TRIPS_IN_AN_ERA {
            gate.adjust(watch.look().await);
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

    fn adjust(self: &Arc<Self>, Look { trip, idleness }: Look) {
        let least = if trip > WANTED_TRIP { -1.0 } else { 0.06 };
        let growth = (0.5 * (idleness - WANTED_IDLENESS)).max(least);
        let mut state = self.0.lock();
        if growth < 0.0 || !state.rota.is_empty() {
            let window = state.window as f64 * (1.0 + growth);
            state.window = (window.round() as usize).clamp(LEAST_WINDOW, MOST_WINDOW);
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
        (0..100).for_each(|_| gate.adjust(Look { trip: LONG_TRIP, idleness: 0.0 }));
        drop(out);
        assert_eq!(started(&waiting), LEAST_WINDOW);
        (0..100).for_each(|_| gate.adjust(Look { trip: Duration::ZERO, idleness: 0.0 }));
        assert_eq!(started(&waiting), 1000);
        assert!(gate.start_era() && !gate.start_era());
    }

    #[test]
    fn long_trips_do_not_close_the_window_of_a_thread_that_often_waits_for_work() {
        let (gate, _out, waiting) = flooded();
        for idleness in [0.0, 0.0, 0.0, 0.9].repeat(20) {
            gate.adjust(Look { trip: 10 * LONG_TRIP, idleness });
        }
        assert_eq!(started(&waiting), 1000);
    }

    #[test]
    fn stuck_requests_leave_the_window() {
        let (gate, _stuck, waiting) = flooded();
        assert!(gate.start_era() && gate.start_era());
        gate.let_in();
        assert_eq!(started(&waiting), FIRST_WINDOW);
    }
}
