//! The memory that a call takes, and its claim on the node's budget for that much.

use crate::side::Results;
use crate::{Client, sqlite};
use std::cell::{Cell, RefCell};
use std::time::Instant;
use tidewater_model::Result;
use tidewater_model::memory::{Claim, MEMORY, claimed};
use tidewater_model::sql::rows_in;

/// A call that takes less claims nothing, and a claim grows by this much more than it must.
const GRAIN_BYTES: usize = 1 << 20;
/// There can be thousands of open transactions, so they claim smaller amounts too.
const SMALL_TRANSACTION_BYTES: usize = 64 << 10;
/// The leader holds a commit as it was made, in the log's entries, and put together again.
const COPIES_OF_A_COMMIT: usize = 3;

pub struct Footprint {
    heap_at_start: Cell<i64>,
    pub scratch_bytes: Cell<usize>,
    /// The reply's rows, and its names and messages.
    pub reply_bytes: Cell<usize>,
    pub word_bytes: Cell<usize>,
    /// The tokens of the SQL that is being read.
    pub token_bytes: Cell<usize>,
    /// Written pages and captured rows.
    pub change_bytes: Cell<usize>,
    claim: RefCell<Option<Claim>>,
}

/// What an open transaction keeps of it between requests.
pub struct Kept {
    heap_bytes: i64,
    change_bytes: usize,
    /// Those of its snapshot.
    pub page_bytes: usize,
    claim: Option<Claim>,
}

impl Kept {
    /// Claims what a transaction holds, if it was too quick or too small to do that as it ran.
    pub fn count(&mut self, database: &str, trail_bytes: usize) {
        let bytes =
            self.heap_bytes.max(0) as usize + self.change_bytes + self.page_bytes + trail_bytes;
        if bytes > self.claim.as_ref().map_or(SMALL_TRANSACTION_BYTES, Claim::bytes) {
            self.claim.get_or_insert_with(|| MEMORY.revocable_claim(database)).insist(bytes);
        }
    }

    pub fn is_revoked(&self) -> bool {
        self.claim.as_ref().is_some_and(|claim| claim.check().is_err())
    }
}

fn may_wait(client: &Client, until: Option<Instant>) -> bool {
    !client.is_gone() && until.is_none_or(|until| Instant::now() < until)
}

impl Footprint {
    pub fn new() -> Self {
        let (scratch_bytes, reply_bytes, word_bytes, token_bytes, change_bytes, claim) =
            Default::default();
        let heap_at_start = sqlite::heap_bytes().into();
        Self {
            heap_at_start,
            scratch_bytes,
            reply_bytes,
            word_bytes,
            token_bytes,
            change_bytes,
            claim,
        }
    }

    fn heap_bytes(&self) -> i64 {
        sqlite::heap_bytes() - self.heap_at_start.get()
    }

    /// Fits the claim to what the call takes now. It may block, and fails if the call can't have that.
    pub fn settle(&self, client: &Client, until: Option<Instant>) -> Result<()> {
        let others = [
            &self.scratch_bytes,
            &self.reply_bytes,
            &self.word_bytes,
            &self.token_bytes,
            &self.change_bytes,
        ];
        let bytes = self.heap_bytes().max(0) as usize + others.map(Cell::get).iter().sum::<usize>();
        let mut claim = self.claim.borrow_mut();
        if claim.is_none() && bytes < GRAIN_BYTES {
            return Ok(());
        }
        let claim = claim.get_or_insert_with(|| MEMORY.revocable_claim(&client.database));
        if !(bytes..bytes + 4 * GRAIN_BYTES).contains(&claim.bytes()) {
            claim.resize_or_wait(bytes + GRAIN_BYTES, || may_wait(client, until))?;
        }
        claim.check()
    }

    /// For a call that has done its work. What it has made stays counted: its reply until that has
    /// been encoded and dropped, and its commit for as long as the client is kept.
    pub fn hand_over(
        &self,
        client: &Client,
        results: &mut Results,
        commit_bytes: usize,
        until: Option<Instant>,
    ) -> Result<()> {
        let mut own = self.claim.take();
        if commit_bytes >= GRAIN_BYTES {
            let mut claim = own.take().unwrap_or_else(|| MEMORY.claim(&client.database));
            claim.resize_or_wait(COPIES_OF_A_COMMIT * commit_bytes, || may_wait(client, until))?;
            claim.start_draining();
            client.keep(claim);
        }
        let reply_bytes = self.reply_bytes.get() + self.word_bytes.get();
        if let Some(rows) = rows_in(results).next().filter(|_| reply_bytes >= GRAIN_BYTES) {
            let mut claim = own.unwrap_or_else(|| MEMORY.claim(&client.database));
            claim.start_draining();
            claim.insist(reply_bytes);
            rows.values = claimed(std::mem::take(&mut rows.values), claim);
        }
        Ok(())
    }

    pub fn suspend(&self) -> Kept {
        let (heap_bytes, change_bytes) = (self.heap_bytes(), self.change_bytes.get());
        Kept { heap_bytes, change_bytes, page_bytes: 0, claim: self.claim.take() }
    }

    pub fn resume(&self, kept: Kept) {
        self.heap_at_start.update(|at_start| at_start - kept.heap_bytes);
        self.change_bytes.set(kept.change_bytes);
        self.claim.replace(kept.claim);
    }
}
