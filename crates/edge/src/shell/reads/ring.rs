//! Reads through io_uring. The kernel writes into a buffer after the call that gave it has returned, so
//! a buffer is freed only once its read has ended.

#![allow(unsafe_code, reason = "io_uring has no safe interface")]

use crate::{FinishedRead, Read};
use bytes::Bytes;
use io_uring::{IoUring, opcode, types::Fd};
use mio::unix::SourceFd;
use slab::Slab;
use std::collections::VecDeque;
use std::os::fd::AsRawFd;
use std::{io, sync::Arc};
use tidewater_reactor::Sockets;
use tidewater_replication::disk::OpenCall;

/// How many reads the kernel has at once.
const DEPTH: u32 = 256;

pub struct Ring {
    ring: IoUring,
    started: Slab<Started>,
}

struct Started {
    read: Read,
    buffer: Vec<u8>,
    /// Where the kernel starts to write in it, and how much of that comes before the wanted bytes.
    padding: usize,
    skipped: usize,
    /// Shows a disk that hangs, until all the reads of one turn have ended.
    _call: Arc<OpenCall>,
}

impl Ring {
    pub fn new(sockets: &Sockets) -> io::Result<Self> {
        // From Linux 5.19, the end of a read needn't interrupt a loop that is running.
        let ring = IoUring::builder().setup_coop_taskrun().build(DEPTH);
        let ring = ring.or_else(|_| IoUring::new(DEPTH))?;
        // It came with plain reads, in Linux 5.6.
        if !ring.params().is_feature_rw_cur_pos() {
            return Err(io::ErrorKind::Unsupported.into());
        }
        // A sandbox may let a ring be made, and refuse its use.
        ring.submit()?;
        sockets.add(&mut SourceFd(&ring.as_raw_fd()), 0)?;
        Ok(Self { ring, started: Slab::new() })
    }

    /// Starts as many of the reads as fit. After an error, only [`Ring::abandon`] is left.
    pub fn submit(&mut self, reads: &mut VecDeque<Read>, call: OpenCall) -> io::Result<()> {
        let (call, mut queue) = (Arc::new(call), self.ring.submission());
        for read in reads.drain(..reads.len().min(DEPTH as usize - self.started.len())) {
            let direct = read.file.direct_descriptor().filter(|_| read.is_direct);
            let (file, unit) =
                direct.map_or((read.file.descriptor(), 1), |(it, unit)| (Some(it), unit));
            let (file, skipped) =
                (Fd(file.map_or(-1, |it| it.as_raw_fd())), read.offset() as usize % unit);
            let length = (skipped + read.length()).next_multiple_of(unit);
            let mut buffer = Vec::<u8>::with_capacity(length + unit - 1);
            let padding = buffer.as_ptr().addr().next_multiple_of(unit) - buffer.as_ptr().addr();
            buffer.resize(padding, 0);
            let start = buffer.spare_capacity_mut().as_mut_ptr().cast();
            let entry = opcode::Read::new(file, start, length as u32)
                .offset(read.offset() - skipped as u64);
            let started = Started { read, buffer, padding, skipped, _call: call.clone() };
            let entry = entry.build().user_data(self.started.insert(started) as u64);
            // SAFETY: `started` keeps the file open and the buffer untouched until the kernel reports
            // the read's end. If the ring goes first, the buffer is never freed.
            unsafe { queue.push(&entry) }.expect("no more are started than the queue holds");
        }
        drop(queue);
        while !self.ring.submission().is_empty() {
            match self.ring.submit() {
                Ok(0) => return Err(io::ErrorKind::WriteZero.into()),
                Err(error) if error.kind() != io::ErrorKind::Interrupted => return Err(error),
                _ => {}
            }
        }
        Ok(())
    }

    /// A read that has ended, or as the error, one that gave less than it should.
    pub fn take(&mut self) -> Option<Result<FinishedRead, Read>> {
        let end = self.ring.completion().next()?;
        let Started { read, mut buffer, padding, skipped, .. } =
            self.started.remove(end.user_data() as usize);
        if !usize::try_from(end.result()).is_ok_and(|it| it >= skipped + read.length()) {
            return Some(Err(read));
        }
        // SAFETY: the buffer was made with room for that many bytes, and the kernel has written them.
        unsafe { buffer.set_len(padding + skipped + read.length()) };
        Some(Ok(read.succeed(Bytes::from(buffer).slice(padding + skipped..))))
    }

    /// Closes the ring, and gives the reads that have not been taken.
    pub fn abandon(mut self) -> Vec<Read> {
        self.forget_buffers()
    }

    fn forget_buffers(&mut self) -> Vec<Read> {
        let forget = |Started { read, buffer, .. }| {
            std::mem::forget(buffer);
            read
        };
        self.started.drain().map(forget).collect()
    }
}

impl Drop for Ring {
    fn drop(&mut self) {
        self.forget_buffers();
    }
}
