//! Who a long call works for, as another thread can see it.

use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;
use tidewater_model::memory::{Claim, MEMORY};
use tidewater_model::{Code, Error, Result};

/// On its way into the log, a commit is held as it was made, encoded, and in chunks.
const COPIES_OF_A_COMMIT: usize = 3;

pub struct Client {
    /// The name that the call's memory is counted under, and that the log gives.
    pub(crate) database: Box<str>,
    /// How long the call's transaction has been open already.
    pub(crate) transaction_age: Duration,
    gone: AtomicBool,
    commit: OnceLock<Claim>,
}

impl Client {
    pub fn new(database: &str, transaction_age: Duration) -> Self {
        Self {
            database: database.into(),
            transaction_age,
            gone: false.into(),
            commit: OnceLock::new(),
        }
    }

    /// Makes the call end soon. If it has not ended by itself, it has no effect.
    pub fn leave(&self) {
        self.gone.store(true, Relaxed);
    }

    pub(crate) fn is_gone(&self) -> bool {
        self.gone.load(Relaxed)
    }

    /// Claims the memory that logging a commit takes, for as long as this client is kept.
    pub(crate) fn hold_commit(&self, bytes: usize) -> Result<()> {
        let mut claim = MEMORY.claim(&self.database);
        claim.resize(COPIES_OF_A_COMMIT * bytes)?;
        _ = self.commit.set(claim);
        Ok(())
    }

    /// The reply that nobody hears.
    pub fn has_gone() -> Error {
        Code::Unavailable.error("the request was dropped, as its client had gone: send it again")
    }
}
