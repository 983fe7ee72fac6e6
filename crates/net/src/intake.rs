//! Turns the bytes that arrive on a connection into its frames, each at its time. It does no I/O, so
//! a task and a loop use it alike.

use crate::Net;
use crate::connection::{Connection, KEPT_BUFFER_BYTES};
use crate::frame::{Frame, Traffic};
use crate::upkeep::TICK;
use bytes::BytesMut;
use std::collections::VecDeque;
use std::time::{Duration, Instant};
use std::{io, sync::Arc};

pub(crate) const READ_BYTES: usize = 64 << 10;
/// Frames in flight on a link with injected latency. Beyond them, its socket is not read.
const DELAYED_FRAMES: usize = 65_536;

pub(crate) struct Intake {
    pub connection: Arc<Connection>,
    /// What `latency_ms` adds on the way here.
    delay: Duration,
    delayed: VecDeque<(Instant, Frame)>,
    /// How much of an unfinished frame the buffer had when it was last taken from.
    unfinished_bytes: usize,
    /// Since when every read has ended in the middle of a frame.
    unbroken_since: Option<Instant>,
}

impl Intake {
    pub fn new(connection: Arc<Connection>, delay: Duration) -> Self {
        let delayed = VecDeque::new();
        Self { connection, delay, delayed, unfinished_bytes: 0, unbroken_since: None }
    }

    /// A cut link is silent, as on a real network, and what it held back may come late.
    pub fn is_cut(&self, net: &Net) -> bool {
        net.is_cut(self.connection.next_hop())
    }

    pub fn has_room(&self) -> bool {
        self.delayed.len() < DELAYED_FRAMES
    }

    /// Takes the whole frames from `buffer`, and leaves room in it for the next read.
    pub fn take(&mut self, net: &Net, buffer: &mut BytesMut, now: Instant) -> io::Result<()> {
        if buffer.len() > self.unfinished_bytes {
            let mut wants_sign_of_life = false;
            while let Some(frame) = Frame::take(buffer)? {
                wants_sign_of_life |= frame.kind.wants_sign_of_life();
                if buffer.is_empty() && frame.body.len() > KEPT_BUFFER_BYTES {
                    *buffer = BytesMut::new();
                }
                match self.delay.is_zero() {
                    true => self.connection.receive(net, frame),
                    false => self.delayed.push_back((now + self.delay, frame)),
                }
            }
            self.unfinished_bytes = buffer.len();
            self.watch_for_backlog(net, now);
            self.connection.note_sign_of_life(wants_sign_of_life || !buffer.is_empty());
        }
        if buffer.capacity() - buffer.len() < READ_BYTES / 8 {
            buffer.reserve(READ_BYTES);
        }
        Ok(())
    }

    fn watch_for_backlog(&mut self, net: &Net, now: Instant) {
        let has_raft = matches!(self.connection.traffic, Traffic::Fast | Traffic::Thread(_));
        if self.unfinished_bytes == 0 || !has_raft {
            self.unbroken_since = None;
        } else if now >= *self.unbroken_since.get_or_insert(now) + TICK {
            self.unbroken_since = Some(now);
            let _ = net.0.backlogged.send(self.connection.peer);
        }
    }

    /// Hands on the delayed frames whose time has come, and returns that of the next.
    pub fn deliver_due(&mut self, net: &Net, now: Instant) -> Option<Instant> {
        while let Some((due, frame)) = self.delayed.pop_front() {
            if due > now {
                self.delayed.push_front((due, frame));
                return Some(due);
            }
            self.connection.receive(net, frame);
        }
        None
    }
}
