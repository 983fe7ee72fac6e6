//! The turns at encoding a large reply. A thread that encodes waits for its client, so there are
//! few, and a reply whose client is slow is finished into memory once another database's needs its turn.

use quick_cache::sync::Cache;
use std::sync::{Arc, LazyLock};
use std::time::Duration;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, SemaphorePermit};
use tokio::time::{Instant, sleep_until, timeout};

pub const TURNS: usize = 128;
const TURNS_A_DATABASE: usize = 32;
/// A reply waits this long before it asks for another's turn, which must have lasted as long.
const PATIENCE: Duration = Duration::from_secs(2);

static FREE: Semaphore = Semaphore::const_new(TURNS);
/// A permit for each reply that has run out of patience.
static WANTED: Semaphore = Semaphore::const_new(0);
static SHARES: LazyLock<Cache<Arc<str>, Arc<Semaphore>>> = LazyLock::new(|| Cache::new(1024));

pub struct Turn {
    since: Instant,
    _held: (OwnedSemaphorePermit, SemaphorePermit<'static>),
}

/// Takes its request back if nobody has met it.
struct Wanting;

impl Drop for Wanting {
    fn drop(&mut self) {
        WANTED.forget_permits(1);
    }
}

impl Turn {
    pub async fn take(database: &Arc<str>) -> Option<Self> {
        let new = || Ok::<_, ()>(Arc::new(Semaphore::new(TURNS_A_DATABASE)));
        let share = SHARES.get_or_insert_with(database, new).ok()?.acquire_owned().await.ok()?;
        let (mut free, mut _wanting) = (std::pin::pin!(FREE.acquire()), None);
        loop {
            if let Ok(turn) = timeout(PATIENCE, &mut free).await {
                return Some(Self { since: Instant::now(), _held: (share, turn.ok()?) });
            }
            _wanting = None;
            WANTED.add_permits(1);
            _wanting = Some(Wanting);
        }
    }

    /// For a reply that is waiting for its client: ends when it must stop waiting.
    pub async fn is_wanted(&self) {
        sleep_until(self.since + PATIENCE).await;
        WANTED.acquire().await.into_iter().for_each(SemaphorePermit::forget);
    }
}
