//! Decides when a client's SQL may start on another thread, so that an edge runs no more than its cores bear.
//!
//! Only *young* work counts against the cores. Work that outlasts its youth shares them in
//! [slices](tidewater_engine::share_cores) instead, so no long statement keeps another from starting.
//!
//! Calls that hold a lock or a transaction get every other turn. For the rest, databases take turns in order.
//! Every other one of those goes to the newest *newcomer*: a database that had nothing waiting and whose work has
//! lately been short, or else one whose short work has just ended. So a light database hardly waits behind a crowd.

use crate::env::CallId;
use crate::tally::Tally;
use rustc_hash::FxHashMap;
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;
use tidewater_model::DbId;

const YOUTH: Duration = Duration::from_millis(50);
/// Some work waits for the disk, and a core must not idle while the next is handed to it.
const YOUNG_FOR_A_CORE: u64 = 2;
/// With this many running for each core, more would only make them all miss their time limits. Calls then
/// start in order once the last has ended, or at a pace, which is so much for each that a core has.
const CROWD_FOR_A_CORE: u64 = 4;
const PACE_IN_A_CROWD: Duration = Duration::from_millis(100);
/// Work is short if it needs at most one slice after its youth. It waits so long for that, for each that a core has.
const SLICE_WAIT: Duration = Duration::from_millis(20);
/// Each has a thread and a connection.
const MOST_RUNNING: u64 = 512;
const MOST_WAITING: usize = 16_384;
const NEWCOMER_FOR: Duration = Duration::from_millis(500);
/// A database whose work has outlasted its youth is no newcomer for this long.
const HEAVY_FOR: Duration = Duration::from_secs(5);
/// It leaves a statement its whole time within its request's.
const LONGEST_WAIT: Duration = Duration::from_secs(30);
const LONGEST_WAIT_IN_AN_OVERLOAD: Duration = Duration::from_millis(250);
/// A crowd that comes at once is served to the last. It is an overload if the line has grown at so many looks
/// in a row, and by so many calls and a quarter of its length.
const LOOK_EVERY: Duration = Duration::from_millis(500);
const GROWING_LOOKS: u32 = 4;
const LEAST_GROWTH: usize = 32;
/// An overload is over once no call has been refused for this long.
const CALM: Duration = Duration::from_secs(2);

/// One loop's part. `T` is what waits.
pub struct SlowLine<T> {
    cores: u64,
    /// The databases that have calls waiting, by their places.
    order: BTreeMap<u64, (DbId, VecDeque<Waiting<T>>)>,
    places: FxHashMap<DbId, u64>,
    holders: VecDeque<Waiting<T>>,
    last_was_holder: bool,
    last_place: u64,
    length: usize,
    /// Their places, and when they came.
    newcomers: VecDeque<(u64, Duration)>,
    heavy_until: FxHashMap<DbId, Duration>,
    last_went_in_order: bool,
    /// The last call that started in order, while it runs, and when the next may follow it in a crowd.
    pace: Option<(CallId, Duration)>,
    /// Oldest first, each with its start.
    young: VecDeque<(CallId, DbId, Duration)>,
    counts: Counts,
    growth: Growth,
    overload_ends: Duration,
}

/// What all of a node's loops have running. A clone is another loop's.
#[derive(Clone, Default)]
pub struct Counts {
    young: Tally,
    running: Tally,
}

struct Waiting<T> {
    what: T,
    since: Duration,
    /// No overload cuts such a call's wait short.
    is_holder: bool,
}

#[derive(Default)]
struct Growth {
    looked: Duration,
    looks: u32,
    first_length: usize,
    last_length: usize,
}

impl Growth {
    /// Whether calls keep coming faster than they end.
    fn is_lasting(&mut self, length: usize, now: Duration) -> bool {
        if now < self.looked + LOOK_EVERY {
            return false;
        }
        (self.looks, self.first_length) = match length > self.last_length {
            true => (self.looks + 1, self.first_length),
            false => (0, length),
        };
        (self.looked, self.last_length) = (now, length);
        self.looks >= GROWING_LOOKS && length - self.first_length >= LEAST_GROWTH.max(length / 4)
    }
}

impl<T> SlowLine<T> {
    pub fn new(cores: usize, counts: Counts) -> Self {
        let (order, places, newcomers, heavy_until, young, growth) = Default::default();
        Self {
            cores: cores as u64,
            order,
            places,
            last_place: 0,
            length: 0,
            newcomers,
            heavy_until,
            last_went_in_order: false,
            pace: None,
            holders: VecDeque::new(),
            last_was_holder: false,
            young,
            counts,
            growth,
            overload_ends: Duration::ZERO,
        }
    }

    pub fn set_cores(&mut self, cores: usize) {
        self.cores = cores as u64;
    }

    pub fn is_empty(&self) -> bool {
        self.length == 0
    }

    pub fn is_full(&self) -> bool {
        self.length >= MOST_WAITING
    }

    /// Whether each core has a client's work already.
    pub fn are_cores_taken(&self) -> bool {
        self.counts.running.total() >= self.cores
    }

    /// Whether new work need not wait.
    pub fn is_open(&mut self, now: Duration) -> bool {
        self.is_empty() && self.has_room(now)
    }

    /// A loop may always have one that is young, so that no other loop can starve it.
    fn has_room(&mut self, now: Duration) -> bool {
        while let Some((_, db, _)) = self.young.pop_front_if(|it| now >= it.2 + YOUTH) {
            self.heavy_until.insert(db, now + HEAVY_FOR);
        }
        let Counts { young, running } = &mut self.counts;
        young.set(self.young.len() as u64);
        (young.own() == 0 || young.total() < YOUNG_FOR_A_CORE * self.cores)
            && running.total() < MOST_RUNNING
    }

    pub fn note_start(&mut self, call: CallId, db: DbId, now: Duration) {
        self.young.push_back((call, db, now));
        self.counts.young.add(1);
        self.counts.running.add(1);
        if self.last_went_in_order && !self.last_was_holder {
            self.pace = Some((call, now + PACE_IN_A_CROWD * self.running_for_a_core()));
        }
    }

    fn running_for_a_core(&self) -> u32 {
        (self.counts.running.total() / self.cores) as u32
    }

    pub fn note_end(&mut self, call: CallId, db: DbId, began: Duration, now: Duration) {
        if now < began + YOUTH + SLICE_WAIT * self.running_for_a_core()
            && let Some(place) = self.places.get(&db)
        {
            self.newcomers.push_front((*place, now));
        }
        self.pace.take_if(|it| it.0 == call);
        self.young.retain(|it| it.0 != call);
        self.counts.young.set(self.young.len() as u64);
        self.counts.running.subtract(1);
    }

    pub fn add(&mut self, db: DbId, what: T, is_holder: bool, now: Duration) {
        let waiting = Waiting { what, since: now, is_holder };
        self.length += 1;
        if is_holder {
            return self.holders.push_back(waiting);
        }
        if !self.places.contains_key(&db) {
            self.put_last(db, VecDeque::new());
            if self.heavy_until.get(&db).is_none_or(|until| now >= *until) {
                self.newcomers.push_back((self.last_place, now));
            }
        }
        let (_, calls) = self.order.get_mut(&self.places[&db]).expect("it has a place");
        calls.push_back(waiting);
    }

    fn put_last(&mut self, db: DbId, calls: VecDeque<Waiting<T>>) {
        self.last_place += 1;
        self.places.insert(db, self.last_place);
        self.order.insert(self.last_place, (db, calls));
    }

    /// The next that may start, and since when it has waited.
    pub fn next(&mut self, now: Duration) -> Option<(T, Duration)> {
        if !self.has_room(now) || self.is_empty() {
            return None;
        }
        let is_for_a_holder = !self.last_was_holder && !self.holders.is_empty();
        let other = (!is_for_a_holder).then(|| self.take_by_database(now)).flatten();
        let Waiting { what, since, is_holder } = other.or_else(|| self.holders.pop_front())?;
        (self.length, self.last_was_holder) = (self.length - 1, is_holder);
        Some((what, since))
    }

    fn take_by_database(&mut self, now: Duration) -> Option<Waiting<T>> {
        let is_crowded = self.counts.running.total() >= CROWD_FOR_A_CORE * self.cores;
        let may_go_in_order = !is_crowded || self.pace.is_none_or(|(_, until)| now >= until);
        let is_for_a_newcomer = self.last_went_in_order || !may_go_in_order;
        let newcomer = is_for_a_newcomer.then(|| self.take_newcomer(now)).flatten();
        let first = self.order.keys().next().copied().filter(|_| may_go_in_order);
        let (db, mut calls) = self.order.remove(&newcomer.or(first)?)?;
        self.last_went_in_order = newcomer.is_none();
        let first = calls.pop_front();
        self.places.remove(&db);
        if !calls.is_empty() {
            self.put_last(db, calls);
        }
        first
    }

    fn take_newcomer(&mut self, now: Duration) -> Option<u64> {
        let mut newest = std::iter::from_fn(|| self.newcomers.pop_back());
        newest
            .find(|(at, came)| now < *came + NEWCOMER_FOR && self.order.contains_key(at))
            .map(|it| it.0)
    }

    /// Takes out those that have waited too long. It must be called several times a second.
    pub fn take_overdue(&mut self, now: Duration) -> Vec<T> {
        self.heavy_until.retain(|_, until| now < *until);
        self.newcomers.retain(|(_, came)| now < *came + NEWCOMER_FOR);
        // Those that run count too, or clients that each send again after a reply would seem to grow in number.
        let in_all = self.length + self.counts.running.own() as usize;
        let is_overloaded = self.growth.is_lasting(in_all, now) || now < self.overload_ends;
        let overdue = self.extract(|it| match is_overloaded && !it.is_holder {
            true => now > it.since + LONGEST_WAIT_IN_AN_OVERLOAD,
            false => now > it.since + LONGEST_WAIT,
        });
        if !overdue.is_empty() {
            self.overload_ends = now + CALM;
        }
        overdue
    }

    pub fn take_if(&mut self, is_wanted: impl Fn(&T) -> bool) -> Vec<T> {
        self.extract(|it| is_wanted(&it.what))
    }

    fn extract(&mut self, is_wanted: impl Fn(&Waiting<T>) -> bool) -> Vec<T> {
        let mut taken = Vec::new();
        let mut take_from = |calls: &mut VecDeque<Waiting<T>>| {
            if calls.iter().any(&is_wanted) {
                let (wanted, rest): (VecDeque<_>, _) = calls.drain(..).partition(&is_wanted);
                taken.extend(wanted.into_iter().map(|it| it.what));
                *calls = rest;
            }
        };
        take_from(&mut self.holders);
        self.order.retain(|_, (db, calls)| {
            take_from(calls);
            if calls.is_empty() {
                self.places.remove(db);
            }
            !calls.is_empty()
        });
        self.length -= taken.len();
        taken
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const CORES: usize = 2;
    const LIGHT: u64 = 1_000_000;

    /// An edge whose running work shares two cores evenly. Times are in ms.
    struct Edge {
        line: SlowLine<(u64, f64)>,
        now: u64,
        calls: u64,
        running: Vec<(CallId, u64, f64, Duration)>,
        most_running: usize,
        /// The database of each call that has started, and how long that had waited.
        waits: Vec<(u64, u128)>,
        refused: usize,
    }

    impl Edge {
        fn new() -> Self {
            let (now, calls, running, most_running, waits, refused) = Default::default();
            let line = SlowLine::new(CORES, Counts::default());
            Self { line, now, calls, running, most_running, waits, refused }
        }

        fn send(&mut self, db: u64, cost: f64) {
            self.line.add(DbId(db), (db, cost), false, Duration::from_millis(self.now));
        }

        /// Lets a millisecond pass, and gives the databases whose work has ended.
        fn step(&mut self) -> Vec<u64> {
            self.now += 1;
            let now = Duration::from_millis(self.now);
            if self.now.is_multiple_of(100) {
                self.refused += self.line.take_overdue(now).len();
            }
            while let Some(((db, cost), since)) = self.line.next(now) {
                self.calls += 1;
                self.line.note_start(CallId(self.calls), DbId(db), now);
                self.running.push((CallId(self.calls), db, cost, now));
                self.waits.push((db, (now - since).as_millis()));
            }
            self.most_running = self.most_running.max(self.running.len());
            let share = (CORES as f64 / self.running.len() as f64).min(1.0);
            self.running.iter_mut().for_each(|it| it.2 -= share);
            let ended = Vec::from_iter(self.running.extract_if(.., |it| it.2 <= 0.0));
            ended.iter().for_each(|it| self.line.note_end(it.0, DbId(it.1), it.3, now));
            ended.into_iter().map(|it| it.1).collect()
        }

        /// Gives the longest wait of a light database that sends a short statement now and then.
        fn run_beside_a_light_one(
            &mut self,
            time: u64,
            mut on_end: impl FnMut(&mut Self, u64),
        ) -> u128 {
            for at in 1..=time {
                if at % 333 == 0 {
                    self.send(LIGHT, 2.0);
                }
                self.step().into_iter().filter(|db| *db != LIGHT).for_each(|db| on_end(self, db));
            }
            self.waits.iter().filter(|it| it.0 == LIGHT).map(|it| it.1).max().unwrap()
        }
    }

    #[test]
    fn a_crowd_is_served_to_the_last_a_few_at_a_time_and_a_light_database_hardly_waits() {
        let mut edge = Edge::new();
        (0..400).for_each(|db| edge.send(db, 100.0));
        assert!(edge.run_beside_a_light_one(25_000, |_, _| {}) <= 100);
        assert_eq!((edge.refused, edge.line.length), (0, 0));
        assert!(edge.most_running <= 48, "{}", edge.most_running);
    }

    #[test]
    fn statements_that_never_end_keep_no_other_from_starting() {
        let mut edge = Edge::new();
        (0..100).for_each(|db| edge.send(db, f64::MAX));
        assert!(edge.run_beside_a_light_one(20_000, |_, _| {}) <= 100);
    }

    #[test]
    fn a_page_of_short_reads_is_not_paced_by_long_statements_that_run_or_wait() {
        for long in [24, 200] {
            let mut edge = Edge::new();
            (0..long).for_each(|db| edge.send(db, f64::MAX));
            (0..3000).for_each(|_| drop(edge.step()));
            (0..40).for_each(|_| edge.send(LIGHT, 10.0));
            let ended = (0..15_000).flat_map(|_| edge.step()).count();
            assert_eq!(ended, 40, "beside {long}");
        }
    }

    #[test]
    fn an_open_transaction_goes_ahead_of_a_crowd_however_long_its_last_statement_took() {
        let mut edge = Edge::new();
        edge.send(LIGHT, 150.0);
        (0..100).for_each(|db| edge.send(db, 400.0));
        for _ in 0..4 {
            while !edge.step().contains(&LIGHT) {}
            edge.line.add(DbId(LIGHT), (LIGHT, 150.0), true, Duration::from_millis(edge.now));
        }
        assert!(edge.waits.iter().all(|it| it.0 != LIGHT || it.1 <= 100), "{:?}", edge.waits);
    }

    #[test]
    fn clients_that_each_wait_for_a_reply_are_never_refused() {
        let mut edge = Edge::new();
        (0..100).for_each(|db| edge.send(db, 80.0));
        edge.run_beside_a_light_one(120_000, |edge, db| edge.send(db, 80.0));
        assert_eq!(edge.refused, 0);
    }

    #[test]
    fn a_database_with_many_calls_gets_no_more_turns_than_another() {
        let mut edge = Edge::new();
        (0..1000).for_each(|_| edge.send(1, 10.0));
        (0..10).for_each(|_| edge.send(2, 10.0));
        (0..150).for_each(|_| drop(edge.step()));
        assert_eq!(edge.waits.iter().filter(|it| it.0 == 2).count(), 10);
    }

    #[test]
    fn a_lasting_overload_is_refused_and_leaves_no_backlog() {
        let mut edge = Edge::new();
        for at in 0..12_000 {
            // That is five times what it can take, and then five sixths.
            if at < 8000 || at % 6 == 0 {
                edge.send(at % 300, 10.0);
            }
            if at == 10_000 {
                edge.waits.clear();
            }
            edge.step();
        }
        assert!(edge.refused > 5000 && edge.calls > 2200);
        assert!(edge.waits.iter().all(|it| it.1 < 100), "{:?}", edge.waits);
    }
}
