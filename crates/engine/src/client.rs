//! Who a long call works for, as another thread can see it.

use parking_lot::Mutex;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;
use tidewater_model::memory::Claim;
use tidewater_model::sql::{Command, SqlRequest};
use tidewater_model::{Code, Error};

pub struct Client {
    /// The name that the call's memory is counted under, and that the log gives.
    pub(crate) database: Box<str>,
    /// How long the call's transaction has been open, or its request has run in an earlier try.
    pub(crate) transaction_age: Duration,
    /// How long its statement has run under other leaders.
    pub(crate) statement_age: Duration,
    gone: AtomicBool,
    /// The memory of the call's commit, for as long as this client is kept.
    made: Mutex<Option<Claim>>,
}

impl Client {
    pub fn new(database: &str, transaction_age: Duration) -> Self {
        Self {
            database: database.into(),
            transaction_age,
            statement_age: Duration::ZERO,
            gone: false.into(),
            made: Mutex::default(),
        }
    }

    /// Counts the time that other leaders have given the request. Nobody knows which of several
    /// statements took it, so they share it, as they do the request's limit.
    pub fn continuing(mut self, request: &SqlRequest) -> Self {
        let statements = request.commands.iter().map(|command| match command {
            Command::Execute(_) => Some(1),
            Command::Batch(steps) => Some(steps.len()),
            Command::Describe(_) | Command::GetAutocommit => Some(0),
            Command::Sequence(_) => None,
        });
        let ran_for = Duration::from_millis(request.ran_for_ms);
        if statements.sum::<Option<usize>>() == Some(1) {
            self.statement_age = ran_for;
        }
        self.transaction_age += ran_for;
        self
    }

    /// Makes the call end soon. If it has not ended by itself, it has no effect.
    pub fn leave(&self) {
        self.gone.store(true, Relaxed);
    }

    pub fn is_gone(&self) -> bool {
        self.gone.load(Relaxed)
    }

    pub(crate) fn keep(&self, claim: Claim) {
        *self.made.lock() = Some(claim);
    }

    /// The log has begun to count `bytes` of the commit's memory, so the call no longer does.
    pub fn pass_on_memory(&self, bytes: usize) {
        if let Some(claim) = &mut *self.made.lock() {
            claim.resize(claim.bytes().saturating_sub(bytes)).expect("a claim can always shrink");
        }
    }

    /// A client hears this only if the node between them has called the request off.
    pub fn has_gone() -> Error {
        Code::Unavailable.error(
            "the request was dropped, as the node that passed it on is stopping or its client had \
             gone: send it again",
        )
    }
}
