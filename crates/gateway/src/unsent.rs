//! Counts large replies against the node's memory until their last byte has left.
//!
//! A request may have committed by now, so its reply can't be refused. If the memory is needed for
//! others, the connection is closed instead, oldest unread reply first.

use bytes::Bytes;
use std::future::poll_fn;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use tidewater_formats::codec;
use tidewater_model::Error;
use tidewater_model::memory::{Claim, MEMORY, claimed};
use tidewater_model::sql::{Output, SqlError, SqlReply, rows_in};

/// A connection may hold one smaller reply uncounted, or over HTTP/2 as many as fit in twice this.
pub const COUNTED_BYTES: usize = 32 << 10;
/// About what one statement's result takes, besides its rows and texts.
const RESULT_BYTES: usize = 256;

type Results = [Result<Output, SqlError>];

/// The replies that one client has yet to read. Clones share the count.
#[derive(Clone)]
pub struct Unsent(Arc<Mutex<Claim>>);

impl Unsent {
    pub fn new(database: &str) -> Self {
        Self(Arc::new(Mutex::new(MEMORY.revocable_claim(database))))
    }

    /// Has the rows counted for as long as any part of them is held, in a queue or by a cursor.
    pub fn count(&self, results: &mut Results) {
        for rows in rows_in(results) {
            let bytes = rows.bytes();
            let mut claim = self.claim();
            let held = claim.bytes();
            claim.insist(held + bytes);
            let values = std::mem::take(&mut rows.values);
            rows.values = Bytes::from_owner(Counted { values, bytes, unsent: self.clone() });
        }
    }

    /// Changes by how much more than its replies the client is counted.
    pub fn recount(&self, before: usize, now: usize) {
        let mut claim = self.claim();
        let held = claim.bytes();
        claim.insist(held + now - before);
    }

    /// Ends once the node wants the memory back.
    pub async fn revoked(&self) -> Error {
        poll_fn(|context| self.claim().poll_revoked(context.waker())).await
    }

    fn claim(&self) -> MutexGuard<'_, Claim> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

pub fn is_worth_counting(results: &mut Results) -> bool {
    rows_in(results).map(|it| it.bytes()).sum::<usize>() >= COUNTED_BYTES
}

/// What a reply holds beyond the rows that were worth counting.
pub fn uncounted_bytes(reply: &Result<SqlReply, Error>) -> usize {
    let Ok(reply) = reply else { return RESULT_BYTES };
    let of_step = |error: Option<&SqlError>| RESULT_BYTES + error.map_or(0, |it| it.message.len());
    let besides_rows = reply.results.iter().map(|result| match result {
        Ok(Output::Batch(steps)) => {
            steps.iter().map(|step| of_step(step.as_ref().and_then(|it| it.as_ref().err()))).sum()
        }
        Ok(other @ Output::Describe(_)) => RESULT_BYTES + codec::encode(other).len(),
        other => of_step(other.as_ref().err()),
    });
    besides_rows.chain(Some(reply.bytes()).filter(|rows| *rows < COUNTED_BYTES)).sum()
}

struct Counted {
    values: Bytes,
    bytes: usize,
    unsent: Unsent,
}

impl AsRef<[u8]> for Counted {
    fn as_ref(&self) -> &[u8] {
        &self.values
    }
}

impl Drop for Counted {
    fn drop(&mut self) {
        let mut claim = self.unsent.claim();
        let left = claim.bytes() - self.bytes;
        claim.resize(left).expect("a claim can always shrink");
    }
}

/// JSON that has been handed to a connection, and so can't be taken back.
pub fn counted_json(json: Vec<u8>, database: &str) -> Bytes {
    if json.len() < COUNTED_BYTES {
        return json.into();
    }
    let mut claim = MEMORY.claim(database);
    claim.insist(json.capacity());
    claimed(json.into(), claim)
}
