//! Bounds what the kernel keeps for a client that has stopped reading.
//!
//! It would take 3 MB for each connection, which thousands of streams must not. Bytes that are on their
//! way don't count, so a long link is as fast as before.

use std::os::fd::AsFd;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

const UNSENT_BYTES: u32 = 32 << 10;

/// Once it is asked for, it holds from the connection's next write on.
#[derive(Clone, Default)]
pub struct UnsentLimit(Arc<AtomicBool>);

impl UnsentLimit {
    pub fn ask_for(&self) {
        self.0.store(true, Relaxed);
    }

    /// Says whether it has been asked for.
    pub(crate) fn apply(&self, socket: &impl AsFd) -> bool {
        let apply = || socket2::SockRef::from(socket).set_tcp_notsent_lowat(UNSENT_BYTES);
        self.0.load(Relaxed).then(apply).is_some()
    }
}
