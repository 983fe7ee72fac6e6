//! Bounds the memory of copies' SQLite connections. The one that has been idle for longest gives way.

use std::time::Duration;
use tokio::sync::{Notify, Semaphore, SemaphorePermit};
use tokio::time::timeout;

const MOST_KIB: u32 = 128 << 10;
/// A connection takes about this for its cache, and a KiB for each column of its schema.
const BASE_KIB: usize = 384;
const ASK_AGAIN_TIME: Duration = Duration::from_millis(20);

pub struct Connections {
    free_kib: Semaphore,
    wanted: Notify,
}

impl Default for Connections {
    fn default() -> Self {
        Self { free_kib: Semaphore::new(MOST_KIB as usize), wanted: Notify::new() }
    }
}

impl Connections {
    pub async fn room_for(&self, columns: usize) -> SemaphorePermit<'_> {
        let kib = (BASE_KIB + columns).min(MOST_KIB as usize) as u32;
        if let Ok(room) = self.free_kib.try_acquire_many(kib) {
            return room;
        }
        let mut turn = std::pin::pin!(self.free_kib.acquire_many(kib));
        loop {
            self.wanted.notify_one();
            if let Ok(room) = timeout(ASK_AGAIN_TIME, &mut turn).await {
                return room.expect("it is never closed");
            }
        }
    }

    /// Ends once the caller is to close its connection.
    pub async fn wanted(&self) {
        self.wanted.notified().await;
    }
}
