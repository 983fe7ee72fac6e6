//! Carries out a loop's reads of the device, without ever making it wait.
//!
//! A turn's reads go to the kernel in one call, through io_uring, and their ends wake the loop. Where
//! io_uring is refused, as in most containers, threads do the reads. They also repeat any read that
//! the ring could not do in full, so errors are met and counted in one place.

mod ring;
#[cfg(test)]
mod tests;
mod threads;

use crate::{FinishedRead, Read};
use ring::Ring;
use std::collections::VecDeque;
use std::{io, sync::Arc};
use threads::Threads;
use tidewater_reactor::{Owner, Poller};
use tidewater_replication::RealDisk;

/// Set, an edge reads through threads though it could use io_uring. It is off as that takes more CPU.
/// Turn it on if a sandbox ends the process for trying. See journal/one-read-for-a-miss.md.
const NO_IO_URING: &str = "TIDEWATER_NO_IO_URING";

pub struct Reads {
    disk: Arc<RealDisk>,
    /// Those that have not been started. The core bounds how many it has out.
    queued: VecDeque<Read>,
    ring: Option<Ring>,
    threads: Threads,
    count: metrics::Counter,
}

impl Reads {
    pub fn new(disk: Arc<RealDisk>, poller: &Poller) -> io::Result<Self> {
        let sockets = poller.sockets(Owner::Disk);
        let ring = std::env::var_os(NO_IO_URING).is_none().then(|| Ring::new(&sockets));
        let ring = ring.transpose().unwrap_or_else(|error| {
            tracing::info!(%error, "io_uring can't be used, so threads will read cold pages");
            None
        });
        Ok(Self::with(disk, poller, ring))
    }

    fn with(disk: Arc<RealDisk>, poller: &Poller, ring: Option<Ring>) -> Self {
        let count = metrics::counter!("tidewater_page_reads_total");
        Self { disk, queued: VecDeque::new(), ring, threads: Threads::new(&poller.bell()), count }
    }

    pub fn push(&mut self, read: Read) {
        self.count.increment(1);
        self.queued.push_back(read);
    }

    /// Starts what has been pushed, or as much as there is room for. Call it at the end of every turn.
    pub fn submit(&mut self) {
        if !self.queued.is_empty() {
            match self.ring.as_mut().and_then(|ring| Some((ring, self.disk.begin_call()?))) {
                Some((ring, call)) => {
                    if let Err(error) = ring.submit(&mut self.queued, call) {
                        tracing::warn!(%error, "io_uring has failed, so threads will read cold pages");
                        self.threads.extend(self.ring.take().into_iter().flat_map(Ring::abandon));
                        self.threads.extend(self.queued.drain(..));
                    }
                }
                None => self.threads.extend(self.queued.drain(..)),
            }
        }
        self.threads.start();
    }

    /// A read that has ended. It makes no system call.
    pub fn take(&mut self) -> Option<FinishedRead> {
        while let Some(ended) = self.ring.as_mut().and_then(Ring::take) {
            match ended {
                Ok(finished) => return Some(finished),
                Err(read) => self.threads.extend([read]),
            }
        }
        self.threads.take()
    }
}
