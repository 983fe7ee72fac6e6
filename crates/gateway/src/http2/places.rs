//! Bounds the streams that a node holds, from their headers until their replies have left.
//!
//! Admission counts a request only while it runs. Over HTTP/1.1, the limit on connections covers
//! the time before and after.

use crate::door::Door;
use crate::seats::Seat;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};

/// A connection may always have this many, so that no client's streams shut another out.
const OWN_STREAMS: usize = 16;
/// For all of a node's connections, beyond their own. It is as many as admission can let in.
const SHARED_STREAMS: usize = 40_000;

static SHARED: AtomicUsize = AtomicUsize::new(0);

/// What one connection's streams share.
pub struct Places {
    pub door: Arc<Door>,
    pub seat: Option<Arc<Seat>>,
    /// The bytes of replies that the connection has been handed, and has not yet written.
    pub backlog: Arc<super::reply::Backlog>,
    /// How much of its requests' bodies has been read.
    pub body_bytes: AtomicU64,
    taken: AtomicUsize,
}

pub struct Place {
    pub among: Arc<Places>,
    is_shared: bool,
}

impl Places {
    pub fn new(door: Arc<Door>, seat: Option<Arc<Seat>>) -> Arc<Self> {
        let (backlog, body_bytes, taken) = Default::default();
        Arc::new(Self { door, seat, backlog, body_bytes, taken })
    }

    pub fn take(self: &Arc<Self>) -> Option<Arc<Place>> {
        let is_shared = self.taken.fetch_add(1, Relaxed) >= OWN_STREAMS;
        let place = Place { among: self.clone(), is_shared };
        if is_shared && SHARED.fetch_add(1, Relaxed) >= SHARED_STREAMS {
            metrics::counter!("tidewater_requests_shed_total").increment(1);
            return None;
        }
        Some(Arc::new(place))
    }

    pub fn are_free(&self) -> bool {
        self.taken.load(Relaxed) == 0
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        self.among.taken.fetch_sub(1, Relaxed);
        if self.is_shared {
            SHARED.fetch_sub(1, Relaxed);
        }
    }
}
