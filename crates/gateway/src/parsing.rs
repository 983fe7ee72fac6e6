//! Parses a large request on a worker, and lets such requests back onto serving threads one by one.
//!
//! A serving thread still has to encode each for its home. A dozen of the largest in a row would
//! keep Raft's messages waiting until the followers called an election.

use std::time::Duration;
use tidewater_threads::workers::{self, Priority};
use tokio::sync::{Mutex, Semaphore};

const SPACED_BYTES: usize = 2 << 20;
/// A thread reads its sockets before any timer rings, so the shortest wait will do.
const GAP: Duration = Duration::from_millis(1);

static NEXT: Mutex<()> = Mutex::const_new(());
static UNCOUNTED: Semaphore = Semaphore::const_new(4);

/// As [`on_worker`], for a request that has no memory counted. So only a few are read at once.
pub async fn in_turn<T: Send + 'static>(
    bytes: usize,
    parse: impl FnOnce() -> T + Send + 'static,
) -> T {
    let turn = UNCOUNTED.acquire().await;
    on_worker(bytes, move || (parse(), turn).0).await
}

pub async fn on_worker<T: Send + 'static>(
    bytes: usize,
    parse: impl FnOnce() -> T + Send + 'static,
) -> T {
    let parsed = workers::run(Priority::Client, parse).await;
    if bytes >= SPACED_BYTES {
        let _next = NEXT.lock().await;
        tokio::time::sleep(GAP).await;
    }
    parsed
}
