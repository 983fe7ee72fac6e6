//! The engine's front door: its calls, and what they give back.

use crate::capture::Capture;
use crate::connection::Connection;
use crate::context::{Budget, Context};
use crate::draft::Uncommitted;
use crate::footprint::Kept;
use crate::large::Spill;
use crate::meter::Stop;
use crate::own_tables::KnownOwnTables;
use crate::pool::Pool;
use crate::runner::Progress;
use crate::shortcut::Releases;
use crate::side::Side;
use crate::statistics::KnownStatistics;
use crate::warm_up::WarmedSchemas;
use crate::{Delta, Rewrite, Trail, request};
use std::sync::Arc;
use std::time::Duration;
use tidewater_model::changes::Changes;
use tidewater_model::record::Cause;
use tidewater_model::schema::Schema;
use tidewater_model::sql::{Output, Session, SqlError, SqlRequest, TransactionId};
use tidewater_model::{Error, Position, Result, Version};

/// A bounded pool of connections. Clones share it, and may be used on any thread.
#[derive(Clone, Default)]
pub struct Engine(pub(crate) Arc<Shared>);

#[derive(Default)]
pub(crate) struct Shared {
    pub pool: Pool,
    pub side: Side,
    pub own_tables: KnownOwnTables,
    pub statistics: KnownStatistics,
    pub releases: Releases,
    pub roots: crate::emptiness::KnownRoots,
    pub warmed: WarmedSchemas,
}

/// Under any outcome but the first, nothing happened.
#[allow(
    clippy::large_enum_variant,
    reason = "nearly every request is done, and a box would cost each"
)]
pub enum Outcome {
    Done(Done),
    /// Run it again with [`Budget::Full`], on a thread that may block.
    OverBudget,
    /// Run it again once the write lock is free.
    MustWait,
    /// Log an [`Engine::upgrade`] to this version, then run it again.
    NeedsUpgrade(Version),
    /// The same, with an upgrade to any version that [examines](crate::Allowance::examines) it.
    NeedsExamination,
    Refused(Error),
}

pub struct Done {
    /// One for each command.
    pub results: Vec<Result<Output, SqlError>>,
    pub session: Session,
    /// `None` if the request changed nothing.
    pub commit: Option<Commit>,
    /// In place of the commit, for a large transaction.
    pub rewrite: Option<Box<Rewrite>>,
    /// The transaction that the request left open.
    pub transaction: Option<Transaction>,
    /// For a repeat under an idempotency key, where the first request committed.
    pub repeats: Option<Position>,
}

/// All that one call committed, which makes one record.
#[derive(Clone, Debug, PartialEq)]
pub struct Commit {
    pub delta: Delta,
    pub changes: Changes,
    /// The database's own tables and objects, if they changed.
    pub own_schema: Option<Arc<Schema>>,
    /// The database's version afterwards.
    pub version: Version,
    /// The version that the writer spoke.
    pub writer: Version,
    pub cause: Cause,
}

/// An open transaction, with its connection and its uncommitted pages. Dropping it rolls it back.
///
/// While it is open, its database's pages must stay as the call that returned it left them, with
/// that call's commit applied. So it holds the write lock, whether or not it has written, unless
/// it is read-only and the caller keeps a snapshot for it.
pub struct Transaction(pub(crate) Box<Suspended>);

pub(crate) struct Suspended {
    pub id: TransactionId,
    pub connection: Box<Connection>,
    pub capture: Capture,
    pub uncommitted: Uncommitted,
    pub progress: Progress,
    pub memory: Kept,
    pub trail: Option<Trail>,
    pub spill: Option<Spill>,
}

impl Transaction {
    /// As in the session that was returned with it. It changes with each request.
    pub fn id(&self) -> TransactionId {
        self.0.id
    }

    /// It began with `BEGIN READONLY`, or under read-only access.
    pub fn is_read_only(&self) -> bool {
        self.0.progress.read_only
    }

    /// Whether it began in the request that returned it, which may have ended another.
    pub fn is_new(&self) -> bool {
        !self.0.progress.is_resumed
    }

    /// Whether the node needs its memory for another database. If so, drop it.
    pub fn has_lost_its_memory(&self) -> bool {
        self.0.memory.is_revoked()
    }

    /// The memory that its uncommitted pages and changes take.
    pub fn bytes(&self) -> usize {
        self.0.capture.bytes() + self.0.uncommitted.bytes()
    }
}

impl Engine {
    pub fn new() -> Self {
        Self::default()
    }

    /// An engine whose idempotency keys last this long, instead of a day.
    pub fn with_key_life(key_life: Duration) -> Self {
        Self::for_homes(key_life, 0)
    }

    /// As [`Engine::with_key_life`], with this much memory for idle connections, if that is over 64 MiB.
    pub fn for_homes(key_life: Duration, pool_bytes: usize) -> Self {
        let (side, pool) = (Side::new(key_life), Pool::new(pool_bytes));
        Self(Arc::new(Shared { side, pool, ..Shared::default() }))
    }

    /// Closes the connections that have not been used since the last call. Each schema version has
    /// its own, which otherwise stay until the pool is full.
    pub fn close_unused(&self) {
        self.0.pool.close_unused();
        self.0.releases.forget_some();
    }

    /// Runs a request whose session has no open transaction.
    ///
    /// The request's `access`, `version` and `idempotency_key` are all dealt with here. A key and
    /// its reply are stored in the database's pages, so a keyed request always makes a commit,
    /// unless it is a repeat, it [only reads](crate::only_reads), or writes are refused.
    pub fn run(&self, request: &SqlRequest, context: Context<'_>) -> Outcome {
        let run = |context: Context<'_>| request::run(&self.0, request, context);
        let ran = Trail::default().follow(request, context, run);
        ran.map_or_else(|(stop, _)| stop.into(), Outcome::Done)
    }

    /// Gives a repeat under an idempotency key its first reply, and refuses any other request.
    pub fn repeat_or_refuse(
        &self,
        request: &SqlRequest,
        context: Context<'_>,
        refusal: &tidewater_model::Error,
    ) -> Outcome {
        request::repeat_or_refuse(&self.0, request, context, refusal)
            .map_or_else(Outcome::from, Outcome::Done)
    }

    /// Runs the next request of an open transaction. An error rolls the transaction back.
    ///
    /// This can't be undone and tried again. So it always has the full budget, the pages may not
    /// answer `WouldBlock`, and it belongs on a thread that may block.
    ///
    /// For a read-only transaction, [`Writes::Locked`] says that the pages are an old snapshot, or
    /// that another holds the lock. Any statement after the transaction's end then fails.
    pub fn resume(
        &self,
        transaction: Transaction,
        request: &SqlRequest,
        context: Context<'_>,
    ) -> Result<Done> {
        let context = Context { budget: Budget::Full, ..context };
        request::resume(&self.0, transaction, request, context).map_err(Stop::into_error)
    }
}

impl From<Stop> for Outcome {
    fn from(stop: Stop) -> Self {
        match stop {
            Stop::OverBudget => Self::OverBudget,
            Stop::MustWait => Self::MustWait,
            Stop::NeedsUpgrade(version) => Self::NeedsUpgrade(version),
            Stop::NeedsExamination => Self::NeedsExamination,
            Stop::Refused(error) => Self::Refused(error),
        }
    }
}
