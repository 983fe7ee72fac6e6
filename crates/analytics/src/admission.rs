//! Lets queries with large joins or views start in the order of their arrival, as the node has memory for them.
//!
//! A grant is only a guess, and [`QueryMemory`] keeps the limit. So a query that has waited long starts without one.

use crate::memory::QueryMemory;
use crate::runs::used_bytes;
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::{Mutex, Semaphore, SemaphorePermit};
use tokio::time::Instant;

/// A query that needs less than this fraction of the memory doesn't queue.
const SMALL_DIVISOR: u32 = 64;
const SHARES: u32 = 1 << 16;
/// The first in line looks this often whether the others use less than they were granted.
const LOOK_EVERY: Duration = Duration::from_secs(5);
/// How long a query waits at most, from its arrival or from the last grant, if that is later.
const PATIENCE: Duration = Duration::from_secs(30);

pub struct Admission {
    memory: Arc<QueryMemory>,
    /// The first in line has it. It holds the time of the last grant.
    line: Mutex<Instant>,
    shares: Semaphore,
}

pub type Grant<'a> = Option<SemaphorePermit<'a>>;

impl Admission {
    pub fn new(memory: Arc<QueryMemory>) -> Self {
        Self { memory, line: Instant::now().into(), shares: Semaphore::new(SHARES as usize) }
    }

    fn shares_of(&self, bytes: u64) -> u32 {
        let shares = u128::from(bytes) * u128::from(SHARES) / self.memory.bytes().max(1) as u128;
        shares.min(SHARES.into()) as u32
    }

    /// No query is granted over half, so that one alone holds up no other.
    pub async fn admit(&self, bytes: u64) -> Grant<'_> {
        match self.shares_of(bytes) {
            shares if shares < SHARES / SMALL_DIVISOR => None,
            shares => self.wait_for(shares.min(SHARES / 2)).await,
        }
    }

    /// For a query that the others have crowded out.
    pub async fn admit_alone(&self) -> Grant<'_> {
        self.wait_for(SHARES).await
    }

    async fn wait_for(&self, shares: u32) -> Grant<'_> {
        let asked = Instant::now();
        let mut last_grant = self.line.lock().await;
        let mut granted = std::pin::pin!(self.shares.acquire_many(shares));
        let give_up = asked.max(*last_grant) + PATIENCE;
        let grant = loop {
            let look = give_up.min(Instant::now() + LOOK_EVERY);
            if let Ok(grant) = tokio::time::timeout_at(look, &mut granted).await {
                *last_grant = Instant::now();
                break grant.ok();
            }
            let used = self.shares_of(used_bytes(&self.memory) as u64);
            if used + shares <= SHARES * 3 / 4 || Instant::now() >= give_up {
                break None;
            }
        };
        metrics::histogram!("tidewater_query_queue_seconds").record(asked.elapsed());
        grant
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use futures::FutureExt;

    #[tokio::test(start_paused = true)]
    async fn large_queries_go_in_turn_and_small_ones_pass_them() {
        let admission = Admission::new(Arc::new(QueryMemory::new(1000)));
        let (first, _second) = (admission.admit(9000).await, admission.admit(400).await);
        let (mut alone, mut later) = (admission.admit_alone().boxed(), admission.admit(50).boxed());
        assert!((&mut alone).now_or_never().is_none());
        drop(first);
        assert!((&mut later).now_or_never().is_none());
        assert!(admission.admit(10).now_or_never().is_some());

        let began = Instant::now();
        assert!(alone.await.is_none());
        assert!(later.await.is_some());
        assert_eq!(began.elapsed(), PATIENCE);
    }

    #[tokio::test(start_paused = true)]
    async fn the_waits_of_a_line_that_stands_still_do_not_add_up() {
        let admission = Admission::new(Arc::new(QueryMemory::new(1000)));
        let (_held, began) = (admission.admit_alone().await, Instant::now());
        futures::future::join_all([(); 30].map(|()| admission.admit(400))).await;
        assert_eq!(began.elapsed(), PATIENCE);
    }
}
