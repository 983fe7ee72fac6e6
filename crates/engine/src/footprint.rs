//! The memory that a call takes, and its claim on the node's budget for that much.

use crate::sqlite;
use std::cell::{Cell, RefCell};
use tidewater_model::Result;
use tidewater_model::memory::{Claim, MEMORY};

/// A call that takes less claims nothing, and a claim grows by this much more than it must.
pub const GRAIN_BYTES: usize = 1 << 20;

pub struct Footprint {
    heap_at_start: Cell<i64>,
    pub scratch_bytes: Cell<usize>,
    /// The reply's rows, and its names and messages.
    pub reply_bytes: Cell<usize>,
    pub word_bytes: Cell<usize>,
    /// Written pages and captured rows.
    pub change_bytes: Cell<usize>,
    claim: RefCell<Option<Claim>>,
}

/// What an open transaction keeps of it between requests.
pub struct Kept {
    heap_bytes: i64,
    change_bytes: usize,
    claim: Option<Claim>,
}

impl Kept {
    pub fn is_revoked(&self) -> bool {
        self.claim.as_ref().is_some_and(|claim| claim.check().is_err())
    }
}

impl Footprint {
    pub fn new() -> Self {
        let (scratch_bytes, reply_bytes, word_bytes, change_bytes, claim) = Default::default();
        let heap_at_start = sqlite::heap_bytes().into();
        Self { heap_at_start, scratch_bytes, reply_bytes, word_bytes, change_bytes, claim }
    }

    fn heap_bytes(&self) -> i64 {
        sqlite::heap_bytes() - self.heap_at_start.get()
    }

    /// Fits the claim to what the call takes now. It fails if the call can't have that.
    pub fn settle(&self, database: &str) -> Result<()> {
        let others = [&self.scratch_bytes, &self.reply_bytes, &self.word_bytes, &self.change_bytes];
        let bytes = self.heap_bytes().max(0) as usize + others.map(Cell::get).iter().sum::<usize>();
        let mut claim = self.claim.borrow_mut();
        if claim.is_none() && bytes < GRAIN_BYTES {
            return Ok(());
        }
        let claim = claim.get_or_insert_with(|| MEMORY.revocable_claim(database));
        if !(bytes..bytes + 4 * GRAIN_BYTES).contains(&claim.bytes()) {
            claim.resize(bytes + GRAIN_BYTES)?;
        }
        claim.check()
    }

    /// For a call that has done its work.
    pub fn release(&self) {
        self.claim.take();
    }

    pub fn suspend(&self) -> Kept {
        let (heap_bytes, change_bytes) = (self.heap_bytes(), self.change_bytes.get());
        Kept { heap_bytes, change_bytes, claim: self.claim.take() }
    }

    pub fn resume(&self, kept: Kept) {
        self.heap_at_start.update(|at_start| at_start - kept.heap_bytes);
        self.change_bytes.set(kept.change_bytes);
        self.claim.replace(kept.claim);
    }
}
