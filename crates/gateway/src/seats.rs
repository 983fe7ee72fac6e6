//! The clients' connections: how many there may be, and how they end when the node stops.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;
use tidewater_model::limits::CONNECTIONS;
use tidewater_model::{Code, Error};
use tidewater_net::client_files;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, SemaphorePermit};
use tokio_util::sync::CancellationToken;

/// A request may be on its way just as an idle connection is closed. So a connection that is in
/// use gets this long to learn from a reply that it is closing.
const LAST_REQUEST_TIME: Duration = Duration::from_millis(500);

/// All of a node's places for connections.
pub struct Seats {
    limit: usize,
    free: Arc<Semaphore>,
    /// Cancelled when the node takes no more connections.
    pub(crate) stopping: CancellationToken,
    /// The same, for each reply to look at with no lock.
    is_stopping: AtomicBool,
    closing: CancellationToken,
}

/// A connection's place under the limit. A WebSocket keeps it after the upgrade.
pub struct Seat {
    seats: Arc<Seats>,
    /// Its own, so that connections share no lock.
    closing: CancellationToken,
    pub unsent_limit: crate::socket::UnsentLimit,
    _permit: OwnedSemaphorePermit,
    _file: SemaphorePermit<'static>,
}

pub fn connection_limit() -> usize {
    client_files::limit().min(CONNECTIONS)
}

/// Connections past the limit that are told so. Any more are just closed. Each holds a descriptor
/// too, out of the quarter that is left.
pub fn refusal_limit() -> usize {
    (connection_limit() / 32).clamp(1, 256)
}

pub fn none_is_free() -> Error {
    Code::Unavailable.error(format!(
        "this node has its limit of {} connections: reuse yours, or try another",
        connection_limit()
    ))
}

impl Seats {
    pub(crate) fn new() -> Arc<Self> {
        let limit = connection_limit();
        let (stopping, is_stopping, closing) = Default::default();
        let free = Arc::new(Semaphore::new(limit));
        Arc::new(Self { limit, free, stopping, is_stopping, closing })
    }

    pub(crate) fn take(self: &Arc<Self>) -> Option<Arc<Seat>> {
        let _permit = self.free.clone().try_acquire_owned().ok()?;
        let _file = client_files::take(1)?;
        metrics::gauge!("tidewater_connections").increment(1);
        Some(Arc::new(Seat {
            seats: self.clone(),
            closing: self.closing.child_token(),
            unsent_limit: Default::default(),
            _permit,
            _file,
        }))
    }

    pub(crate) fn is_stopping(&self) -> bool {
        self.is_stopping.load(Relaxed)
    }

    /// Whether connections should close as soon as they are idle.
    pub(crate) fn is_closing(&self) -> bool {
        self.closing.is_cancelled()
    }

    /// Stops listening, and returns once every connection has had its replies and is closed.
    pub async fn empty(&self) {
        self.is_stopping.store(true, Relaxed);
        self.stopping.cancel();
        tokio::time::sleep(LAST_REQUEST_TIME).await;
        self.closing.cancel();
        let _all = self.free.acquire_many(self.limit as u32).await;
    }
}

impl Seat {
    /// Whether a reply should say that it is the connection's last.
    pub fn is_stopping(&self) -> bool {
        self.seats.is_stopping()
    }

    pub fn others_free(&self) -> usize {
        self.seats.free.available_permits()
    }

    /// Ends when the connection should close as soon as it is idle.
    pub fn closing(&self) -> impl Future<Output = ()> {
        self.closing.cancelled()
    }
}

impl Drop for Seat {
    fn drop(&mut self) {
        metrics::gauge!("tidewater_connections").decrement(1);
    }
}
