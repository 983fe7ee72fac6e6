//! The file descriptors that clients' connections may hold, on all of a node's ports together.

use rustix::process::{Resource, getrlimit};
use std::sync::LazyLock;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use tokio::sync::{Semaphore, SemaphorePermit};

static FREE: LazyLock<Semaphore> = LazyLock::new(|| Semaphore::new(limit()));
static REFUSALS: AtomicU64 = AtomicU64::new(0);

/// Clients must leave the node a quarter, for its own files, its peers and the store.
pub fn limit() -> usize {
    let files = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX).min(u32::MAX.into());
    (files - files / 4) as usize
}

/// `None` at the limit, where a connection must be turned away.
pub fn take(files: u32) -> Option<SemaphorePermit<'static>> {
    FREE.try_acquire_many(files).inspect_err(|_| _ = REFUSALS.fetch_add(1, Relaxed)).ok()
}

/// How often [`take`] has failed.
pub fn refusals() -> u64 {
    REFUSALS.load(Relaxed)
}
