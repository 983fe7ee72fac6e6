//! Decides when a put may start, and how long it may take.
//!
//! The library shows no progress of an upload, so a slow store can't be told from one that will never
//! answer. If a large put times out while reads are answered, the store is taken to be half as fast.
//! A put may so get many minutes, which are cut short if the store turns out to have been taking none.

use crate::tries::ANSWER_TIME;
use parking_lot::Mutex;
use std::time::Duration;
use tokio::sync::{Notify, Semaphore, SemaphorePermit};
use tokio::time::Instant;

/// Puts of this size take turns, so that a slow store finishes some rather than timing all out.
const LARGE_BYTES: usize = 256 << 10;
/// How much of those may be under way. One put counts for half of it at most, unless the store is slow.
const BYTES_IN_FLIGHT: usize = 32 << 20;
const MOST_SLOWNESS: u32 = 16;
/// Small puts that all go unanswered for this long show an outage.
const OUTAGE_TIME: Duration = Duration::from_secs(30);

pub(crate) struct Uploads {
    in_flight: Semaphore,
    /// How many times longer than usual a put may take.
    slowness: Mutex<u32>,
    last_read: Mutex<Option<Instant>>,
    /// When the first small put timed out, of those since the last that was stored.
    silent_since: Mutex<Option<Instant>>,
    outage_ended: Notify,
}

/// One put's turn.
pub(crate) struct Upload<'a> {
    pub timeout: Duration,
    bytes: usize,
    slowness: u32,
    began: Instant,
    _share: Option<SemaphorePermit<'a>>,
}

impl Uploads {
    pub fn new() -> Self {
        let in_flight = Semaphore::new(BYTES_IN_FLIGHT);
        let (last_read, silent_since, outage_ended) = Default::default();
        Self { in_flight, slowness: Mutex::new(1), last_read, silent_since, outage_ended }
    }

    pub fn note_read(&self) {
        *self.last_read.lock() = Some(Instant::now());
    }

    /// The put gets `answer_time`, and a second more for each MiB.
    pub async fn begin(&self, bytes: usize, answer_time: Duration) -> Upload<'_> {
        let is_slow = *self.slowness.lock() > 1;
        let share = if is_slow { BYTES_IN_FLIGHT } else { bytes.min(BYTES_IN_FLIGHT / 2) };
        // A large one shares the link with the others that are under way.
        let (_share, crossing) = match bytes >= LARGE_BYTES {
            true => (self.in_flight.acquire_many(share as u32).await.ok(), bytes + BYTES_IN_FLIGHT),
            false => (None, bytes),
        };
        let slowness = *self.slowness.lock();
        let timeout = slowness * (answer_time + Duration::from_secs(crossing as u64 >> 20));
        Upload { timeout, bytes, slowness, began: Instant::now(), _share }
    }

    /// Ends once a put has lasted through an outage, and is still unanswered a while after it.
    pub async fn until_lost(&self, upload: &Upload<'_>) -> Duration {
        loop {
            self.outage_ended.notified().await;
            if upload.began.elapsed() >= OUTAGE_TIME {
                tokio::time::sleep(ANSWER_TIME).await;
                return upload.began.elapsed();
            }
        }
    }

    fn note_small_put(&self, is_stored: bool, has_timed_out: bool) {
        let mut since = self.silent_since.lock();
        if is_stored && since.take().is_some_and(|since| since.elapsed() >= OUTAGE_TIME) {
            self.outage_ended.notify_waiters();
        } else if !is_stored && has_timed_out {
            since.get_or_insert_with(Instant::now);
        }
    }

    pub fn end(&self, upload: Upload<'_>, is_stored: bool) {
        let Upload { timeout, bytes, slowness, began, .. } = upload;
        let (took, mut known) = (began.elapsed(), self.slowness.lock());
        let answers_reads = self.last_read.lock().is_some_and(|at| at > began + timeout / 2);
        if bytes < LARGE_BYTES {
            self.note_small_put(is_stored, took >= timeout);
        } else if !is_stored && took >= timeout && answers_reads {
            *known = (2 * slowness).clamp(*known, MOST_SLOWNESS);
        } else if is_stored && took.as_secs_f64() < (bytes as f64 / 4e6) * f64::from(slowness) {
            *known = (slowness / 2).clamp(1, *known);
        }
    }
}
