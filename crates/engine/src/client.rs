//! Who a long call works for, as another thread can see it.

use parking_lot::Mutex;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;
use tidewater_model::memory::Claim;
use tidewater_model::{Code, Error};

pub struct Client {
    /// The name that the call's memory is counted under, and that the log gives.
    pub(crate) database: Box<str>,
    /// How long the call's transaction has been open, or its request has run in an earlier try.
    pub(crate) transaction_age: Duration,
    gone: AtomicBool,
    /// The memory of the call's commit, for as long as this client is kept.
    made: Mutex<Option<Claim>>,
}

impl Client {
    pub fn new(database: &str, transaction_age: Duration) -> Self {
        Self {
            database: database.into(),
            transaction_age,
            gone: false.into(),
            made: Mutex::default(),
        }
    }

    /// Makes the call end soon. If it has not ended by itself, it has no effect.
    pub fn leave(&self) {
        self.gone.store(true, Relaxed);
    }

    pub(crate) fn is_gone(&self) -> bool {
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

    /// The reply that nobody hears.
    pub fn has_gone() -> Error {
        Code::Unavailable.error("the request was dropped, as its client had gone: send it again")
    }
}
