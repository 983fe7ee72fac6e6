//! A call to a group, with what its leader has learned about it so far.

use super::previews::WantedPreview;
use crate::env::CallId;
use crate::home::Cold;
use rustc_hash::FxBuildHasher;
use std::hash::BuildHasher;
use std::time::Duration;
use tidewater_model::home::GroupCall;
use tidewater_model::sql::{Command, SqlRequest, TransactionId};
use tidewater_model::{Code, DbId, Error};

/// How long a call may wait for a burst, a lock, a move or a repair before it is refused.
pub const LONGEST_WAIT: Duration = Duration::from_secs(10);

/// Counts a call that the home has no room for, and gives the error for its caller.
pub fn count_shed() -> Error {
    metrics::counter!("tidewater_shed_requests_total").increment(1);
    Code::Unavailable.error("the home is overloaded: try again later")
}

pub struct Call {
    pub id: CallId,
    /// Its waits count from then. The time that it spends in the line of slow requests is added.
    pub arrived: Duration,
    /// Whether a majority is already known to have followed this leader since the call arrived.
    pub confirmed: bool,
    /// Whether it has turned out to be a write that needs more than the core's budget.
    pub writes_slowly: bool,
    /// Whether it has waited for its database's lock.
    pub has_awaited_lock: bool,
    /// Whether it has come first in a queue once. It then keeps the lock while it waits for another thread.
    pub keeps_its_place: bool,
    /// Whether it is a read that waits for the lock only because its database must be upgraded.
    pub reads_after_upgrade: bool,
    /// Whether it begins by ending its read-only transaction, whose old snapshot has been dropped.
    pub has_left_snapshot: bool,
    /// Whether a slow read of it has lost its pages, so that the next must pin them.
    pub pins_pages: bool,
    /// Set once it has missed a page.
    pub cold: Option<Box<Cold>>,
    /// When it first ran on another thread, or waited to. Its time limit counts from then, however often it runs.
    pub began_slowly: Option<Duration>,
    /// Set once it has turned out to be a read that needs an upgrade which can't commit.
    pub preview: Option<Box<WantedPreview>>,
    /// Set if it is to be refused for this reason, unless it repeats a request that has run.
    pub refusal: Option<Box<tidewater_model::Error>>,
    pub what: GroupCall,
}

impl Call {
    pub fn new(id: CallId, arrived: Duration, confirmed: bool, what: GroupCall) -> Self {
        Self {
            id,
            arrived,
            confirmed,
            writes_slowly: false,
            has_awaited_lock: false,
            keeps_its_place: false,
            reads_after_upgrade: false,
            has_left_snapshot: false,
            pins_pages: false,
            cold: None,
            began_slowly: None,
            preview: None,
            refusal: None,
            what,
        }
    }

    /// For a call that is known to be SQL.
    pub fn sql(&self) -> (DbId, &SqlRequest) {
        match &self.what {
            GroupCall::Sql { db, request, .. } => (*db, request),
            _ => unreachable!("only SQL calls come here"),
        }
    }

    /// The transaction that it continues.
    pub fn transaction(&self) -> Option<TransactionId> {
        let GroupCall::Sql { request, .. } = &self.what else { return None };
        request.session.transaction
    }

    /// A hash of its text, for a call that is one statement.
    pub fn statement_hash(&self) -> Option<u64> {
        let [Command::Execute(statement)] = &self.sql().1.commands[..] else { return None };
        Some(FxBuildHasher.hash_one(&statement.sql))
    }

    /// For a call that is known to be SQL.
    pub fn db(&self) -> DbId {
        self.sql().0
    }
}

/// When some work began, and under which of its app's versions.
#[derive(Clone, Copy)]
pub struct Began {
    pub at: Duration,
    pub newest: tidewater_model::Version,
    pub locked: bool,
}
