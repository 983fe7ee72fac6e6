//! Which upgrade or write that is too large for memory is running, and which wait. A group runs one
//! at a time.

use super::call::{Began, Call};
use super::delivery::Delivery;
use crate::env::{CallId, Env};
use crate::pages::View;
use crate::state::State;
use parking_lot::Mutex;
use std::collections::{BTreeMap, VecDeque, btree_map::Entry};
use std::sync::{Arc, Weak};
use std::time::Duration;
use tidewater_engine::{Done, Rewrite};
use tidewater_model::{DbId, Lsn, Position, Version};

/// After a try that came to nothing, a database rests for this many times as long as it took.
const REST_FACTOR: u32 = 4;
const LEAST_REST: Duration = Duration::from_secs(1);

pub use tidewater_model::rollout::PUT_OFF;

pub fn is_put_off(failure: Option<&(Version, String)>) -> bool {
    failure.is_some_and(|(_, cause)| cause.starts_with(PUT_OFF))
}

#[derive(Default)]
pub struct Rewrites {
    running: Option<Running>,
    waiting: BTreeMap<DbId, Waiting>,
    /// The upgrades that requests have asked for, and the room that their rows are known to need.
    asked_for: BTreeMap<DbId, u64>,
    /// The first version that each of these is known not to reach in memory.
    no_step: BTreeMap<DbId, Version>,
    /// Each holds its database's lock.
    writes: VecDeque<(LargeWrite, Box<Rewrite>, View)>,
}

/// The last request of a large transaction, which has run and waits for its record.
pub struct LargeWrite {
    pub key: super::Key,
    pub call: Call,
    pub done: Done,
    pub began: Began,
    pub writer: Version,
}

#[derive(Clone, Copy)]
struct Waiting {
    until: Duration,
    next: NextTry,
}

/// What a database that waits will do.
#[derive(Clone, Copy, PartialEq)]
pub enum NextTry {
    Run,
    /// Unless the database is still at the LSN, and its app at the version, of the last failure.
    Rehearse(Option<(Lsn, Version)>),
}

/// The upgrade's result, and the pages that it ran on. Jobs share it, so that its files are never
/// deleted on the core's thread.
pub type Made = Arc<Mutex<Option<(Box<Rewrite>, View)>>>;

/// One try at rewriting a database, whose record would be at `position`.
#[derive(Clone, Copy)]
pub struct Try {
    pub db: DbId,
    pub position: Position,
    pub to: Version,
    pub began: Duration,
}

struct Running {
    what: Try,
    made: Made,
    delivery: Option<Delivery>,
    /// `None` for an upgrade.
    write: Option<LargeWrite>,
    /// The upgrade is called off once this is dropped.
    _wanted: Arc<()>,
}

impl Rewrites {
    /// Whether it is for these to upgrade the database.
    pub fn has(&self, db: DbId) -> bool {
        self.waiting.contains_key(&db) || self.running.as_ref().is_some_and(|it| it.what.db == db)
    }

    /// Whether its upgrade only waits to be run.
    pub fn is_put_off(&self, db: DbId) -> bool {
        self.waiting.get(&db).is_some_and(|it| it.next == NextTry::Run)
    }

    /// The LSN of the rows on which the last try failed, while the database rests after it.
    pub fn failed_at(&self, db: DbId) -> Option<Lsn> {
        match self.waiting.get(&db)?.next {
            NextTry::Rehearse(failed_at) => failed_at.map(|(lsn, _)| lsn),
            NextTry::Run => None,
        }
    }

    pub fn wait(&mut self, db: DbId, until: Duration, next: NextTry) {
        self.waiting.insert(db, Waiting { until, next });
    }

    pub fn wait_unless_waiting(&mut self, db: DbId, until: Duration, next: NextTry) {
        self.waiting.entry(db).or_insert(Waiting { until, next });
    }

    /// A request needs the database's upgrade. The first to say so ends its rest.
    pub fn ask_for(&mut self, db: DbId, now: Duration) {
        if let Entry::Vacant(entry) = self.asked_for.entry(db) {
            entry.insert(0);
            let waiting = self.waiting.get_mut(&db).filter(|it| it.next == NextTry::Run);
            waiting.into_iter().for_each(|waiting| waiting.until = now);
        }
    }

    /// `None` unless a request has asked for the upgrade.
    pub fn room_needed(&mut self, db: DbId) -> Option<&mut u64> {
        self.asked_for.get_mut(&db)
    }

    pub fn may_step_to(&self, db: DbId, to: Version) -> bool {
        self.no_step.get(&db).is_none_or(|first| to < *first)
    }

    pub fn note_no_step(&mut self, db: DbId, to: Version) {
        self.no_step.insert(db, to);
    }

    pub fn note_upgraded(&mut self, db: DbId) {
        self.asked_for.remove(&db);
    }

    pub fn forget(&mut self, db: DbId) {
        self.waiting.remove(&db);
    }

    /// Forgets the databases that have left, and lists those whose rest is over, the earliest first.
    pub fn due(&mut self, state: &State, now: Duration) -> Vec<(DbId, NextTry)> {
        self.waiting.retain(|db, _| state.databases.contains_key(db));
        self.asked_for.retain(|db, _| state.databases.contains_key(db));
        self.no_step.retain(|db, first| {
            state.databases.get(db).is_some_and(|it| it.identity.version < *first)
        });
        let mut due = Vec::from_iter(self.waiting.iter().filter(|(_, it)| it.until <= now));
        due.sort_by_key(|(_, waiting)| waiting.until);
        due.into_iter().map(|(db, waiting)| (*db, waiting.next)).collect()
    }

    /// Gives the place for its result, and a handle that dies when it is called off.
    pub fn start(&mut self, what: Try) -> (Made, Weak<()>) {
        self.forget(what.db);
        let (wanted, made) = (Arc::new(()), Made::default());
        let handle = Arc::downgrade(&wanted);
        self.running = Some(Running {
            what,
            made: made.clone(),
            delivery: None,
            write: None,
            _wanted: wanted,
        });
        (made, handle)
    }

    pub fn queue_write(&mut self, write: LargeWrite, rewrite: Box<Rewrite>, view: View) {
        self.writes.push_back((write, rewrite, view));
    }

    /// The database whose write is next, if nothing is running.
    pub fn due_write(&self) -> Option<DbId> {
        self.writes.front().filter(|_| self.running.is_none()).map(|(write, ..)| write.call.db())
    }

    /// Starts delivering the write that is due.
    pub fn start_write(&mut self, position: Position, now: Duration) {
        let (write, rewrite, view) = self.writes.pop_front().expect("a write is due");
        let what = Try { db: write.call.db(), position, to: rewrite.commit.version, began: now };
        let delivery = Some(Delivery::new(rewrite.pages.count(), None));
        let (made, write) = (Arc::new(Mutex::new(Some((rewrite, view)))), Some(write));
        self.running = Some(Running { what, made, delivery, write, _wanted: Arc::default() });
    }

    /// The write that is being delivered.
    pub fn write(&self) -> Option<&LargeWrite> {
        self.running.as_ref()?.write.as_ref()
    }

    pub fn end_write(&mut self, env: &mut Env) -> LargeWrite {
        let write = self.running.as_mut().and_then(|it| it.write.take());
        self.end(env);
        write.expect("a write is being delivered")
    }

    pub fn waiting_calls(&self) -> impl Iterator<Item = CallId> {
        self.write().into_iter().chain(self.writes.iter().map(|it| &it.0)).map(|it| it.call.id)
    }

    pub fn running(&self) -> Option<Try> {
        self.running.as_ref().map(|running| running.what)
    }

    pub fn made(&self) -> Option<Made> {
        self.running.as_ref().map(|running| running.made.clone())
    }

    pub fn begin_delivery(&mut self, delivery: Delivery) {
        self.running.as_mut().expect("only an upgrade that has run is delivered").delivery =
            Some(delivery);
    }

    pub fn delivery(&mut self) -> Option<&mut Delivery> {
        self.running.as_mut()?.delivery.as_mut()
    }

    /// Returns until when the database would have to rest, and what follows if its rows are to blame.
    pub fn end(&mut self, env: &mut Env) -> (Duration, NextTry) {
        let running = self.running.take().expect("it is ended once");
        let Try { position, to, began, .. } = running.what;
        env.discard(running);
        let rest = LEAST_REST.max(REST_FACTOR * env.since(began));
        (env.now.steady + rest, NextTry::Rehearse(Some((Lsn(position.lsn.0 - 1), to))))
    }
}
