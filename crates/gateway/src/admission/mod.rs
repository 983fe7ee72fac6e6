//! Bounds the work that a node has taken on. Whatever is refused here has not run.
//!
//! The limits are for requests that wait: for an election, a lock or a far region. A node that is short
//! of CPU leaves it to the homes to choose what runs, and refuses only what they [would](counts).

mod counts;

pub use counts::Fate;

use counts::Counts;
use std::borrow::Cow;
use std::hash::{BuildHasher, RandomState};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Instant;
use tidewater_model::home::overloaded;
pub use tidewater_model::memory::NO_DATABASE;
use tidewater_model::memory::{Claim, MEMORY};
use tidewater_model::sql::{Command, SqlRequest};
use tidewater_model::{Code, Error, Result};
use tokio::sync::{Semaphore, SemaphorePermit};

/// Past the first, only a database that has few requests under way gets a place.
const REQUESTS: usize = 16_384;
const MOST_REQUESTS: usize = REQUESTS + 4096;
const FEW_REQUESTS: u32 = 16;
/// So that one database that is stuck or flooded can't take every place.
const REQUESTS_PER_DATABASE: u32 = 4096;
/// Past any of those, so many more places are kept for open transactions, which the others may be waiting for.
const RESERVED: u32 = 1024;
/// Databases are counted by the hash of their name, in this many lists that have a lock each.
const COUNTER_LISTS: usize = 1024;
/// Management calls and queries have places of their own, so that operators get through.
const CALLS: usize = 2048;

/// Small bodies are bounded by the number of requests.
const SMALL_BODY_BYTES: usize = 16 << 10;
/// A body is held as it came, parsed, and on its way to the home.
const COPIES_OF_A_BODY: usize = 3;
/// However short a statement is, its copies and its result take about this much.
const BYTES_A_STATEMENT: usize = 768;
/// A request with fewer statements is covered well enough by what its body counts.
const MANY_STATEMENTS: usize = 100;

pub struct Admission {
    /// The SQL requests that this node has taken from clients and not yet answered.
    in_flight: AtomicUsize,
    by_database: Box<[Counts]>,
    hasher: RandomState,
    calls: Semaphore,
    shed_total: metrics::Counter,
}

impl Admission {
    pub fn new() -> Arc<Self> {
        Arc::new(Self {
            in_flight: AtomicUsize::new(0),
            by_database: (0..COUNTER_LISTS).map(|_| Counts::default()).collect(),
            hasher: RandomState::new(),
            calls: Semaphore::new(CALLS),
            shed_total: metrics::counter!("tidewater_requests_shed_total"),
        })
    }
}

/// A request's place among those in flight.
pub struct Admitted {
    admission: Arc<Admission>,
    /// The hash of its name.
    database: u64,
    is_surplus: bool,
    /// The limit that it is past, if it has one of the reserved places.
    excess: Option<&'static str>,
    pub fate: Fate,
}

impl Admitted {
    /// Refuses a request that is past a limit, or that its overloaded home would have no time for, unless it
    /// is of an open transaction.
    pub fn check(&self, is_for_home: bool, is_in_transaction: impl FnOnce() -> bool) -> Result<()> {
        let is_surplus = self.is_surplus && is_for_home;
        if !is_surplus && self.excess.is_none() || is_in_transaction() {
            return Ok(());
        }
        if let Some(cause) = self.excess.filter(|_| !is_surplus) {
            return Err(busy(cause));
        }
        self.admission.shed_total.increment(1);
        Err(overloaded())
    }
}

impl Drop for Admitted {
    fn drop(&mut self) {
        self.admission.in_flight.fetch_sub(1, Relaxed);
        self.admission.counts_with(self.database).remove(self.database, self.fate, Instant::now);
    }
}

/// A body's share of the node's memory. It is taken as bytes arrive, so a client can't
/// reserve what it doesn't send.
pub struct Held<'a> {
    /// Whose memory it counts as.
    pub database: Cow<'a, str>,
    bytes: usize,
    claim: Option<Claim>,
}

impl Held<'_> {
    pub fn grow(&mut self, bytes: usize) -> Result<()> {
        self.bytes += bytes;
        if self.bytes <= SMALL_BODY_BYTES {
            return Ok(());
        }
        let claim = self.claim.get_or_insert_with(|| MEMORY.claim(&self.database));
        claim.resize(COPIES_OF_A_BODY * self.bytes).inspect_err(count_shed)
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn into_claim(self) -> Option<Claim> {
        self.claim
    }

    pub fn release(&mut self) {
        (self.bytes, self.claim) = (0, None);
    }
}

impl Admission {
    /// For a request that is of no transaction, and that no window covers.
    pub fn admit(self: &Arc<Self>, database: &str) -> Result<Admitted> {
        self.reserve(database).and_then(|it| it.check(false, || false).map(|()| it))
    }

    /// The request may go on only once it has passed [`Admitted::check`].
    pub fn reserve(self: &Arc<Self>, database: &str) -> Result<Admitted> {
        MEMORY.admit(database).inspect_err(count_shed)?;
        let database = self.hasher.hash_one(database);
        let (ahead, is_surplus) = self.counts_with(database).add(database, Instant::now);
        let in_flight = self.in_flight.fetch_add(1, Relaxed);
        let most = if ahead < FEW_REQUESTS { MOST_REQUESTS } else { REQUESTS };
        let excess_beyond = |more: u32| {
            if in_flight >= most + more as usize {
                return Some("this node is overloaded");
            }
            let is_flooded = ahead >= REQUESTS_PER_DATABASE + more;
            is_flooded.then_some("too many requests are waiting for this database")
        };
        let (admission, excess, fate) = (self.clone(), excess_beyond(0), Fate::Other);
        let admitted = Admitted { admission, database, is_surplus, excess, fate };
        excess_beyond(RESERVED).map_or(Ok(admitted), |cause| Err(busy(cause)))
    }

    fn counts_with(&self, database: u64) -> &Counts {
        &self.by_database[database as usize % COUNTER_LISTS]
    }

    pub fn admit_call(&self) -> Result<SemaphorePermit<'_>> {
        self.calls.try_acquire().map_err(|_| busy("this node has too many calls in progress"))
    }

    pub fn hold<'a>(&self, database: impl Into<Cow<'a, str>>) -> Held<'a> {
        Held { database: database.into(), bytes: 0, claim: None }
    }
}

fn count_statements(request: &SqlRequest) -> usize {
    let count = |command: &Command| match command {
        Command::Batch(steps) => steps.len(),
        _ => 1,
    };
    request.commands.iter().map(count).sum()
}

pub fn has_many_statements(request: &SqlRequest) -> bool {
    count_statements(request) >= MANY_STATEMENTS
}

/// The memory for the statements of a request that has many.
pub fn claim_for_statements(database: &str, request: &SqlRequest) -> Result<Option<Claim>> {
    if !has_many_statements(request) {
        return Ok(None);
    }
    let statements = count_statements(request);
    let mut claim = MEMORY.claim(database);
    claim.resize(BYTES_A_STATEMENT * statements).inspect_err(count_shed).map(|()| Some(claim))
}

fn busy(cause: &str) -> Error {
    let error = Code::Unavailable.error(format!("{cause}, and ran nothing: try again shortly"));
    count_shed(&error);
    error
}

fn count_shed(_: &Error) {
    metrics::counter!("tidewater_requests_shed_total").increment(1);
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_flooded_database_leaves_room_for_others_and_recovers() {
        let admission = Admission::new();
        let admitted: Vec<_> = (0..REQUESTS).map_while(|_| admission.admit("hot").ok()).collect();
        assert_eq!(admitted.len(), REQUESTS_PER_DATABASE as usize);
        assert!(["a", "b", "c", "d"].iter().any(|other| admission.admit(other).is_ok()));
        assert!(admission.reserve("hot").unwrap().check(true, || true).is_ok());
        drop(admitted);
        assert!(admission.admit("hot").is_ok());
        assert_eq!(admission.in_flight.load(Relaxed), 0);
    }

    #[test]
    fn no_idle_database_is_refused_for_the_floods_of_others() {
        let admission = Admission::new();
        let admission = &admission;
        let flood = |name| (0..REQUESTS).map_while(move |_| admission.admit(name).ok()).collect();
        let _floods: [Vec<_>; 6] = ["a", "b", "c", "d", "e", "f"].map(flood);
        assert!((0..20_000).all(|n| admission.admit(&format!("idle-{n}")).is_ok()));
    }

    #[test]
    fn large_bodies_share_a_bound_that_small_ones_ignore() {
        let admission = Admission::new();
        MEMORY.set_limit(COPIES_OF_A_BODY << 20);
        let hold = |bytes| {
            let mut held = admission.hold("acme");
            held.grow(bytes).map(|()| held)
        };
        let all = hold(1 << 20).unwrap();
        assert_eq!(hold(SMALL_BODY_BYTES + 1).err().unwrap().code, Code::Unavailable);
        assert!(hold(SMALL_BODY_BYTES).is_ok());
        drop(all);
        assert!(hold(1 << 20).is_ok());
    }
}
