//! One connection whose socket a loop reads and writes.

use crate::Net;
use crate::connection::{Connection, KEPT_BUFFER_BYTES};
use crate::intake::Intake;
use crate::upkeep::TICK;
use bytes::{Bytes, BytesMut};
use std::{io, time::Instant};
use tidewater_reactor::{Received, Sockets, Wire};

/// So one peer's backlog holds up a turn for a fraction of a millisecond at most.
const READS_IN_A_TURN: usize = 4;

/// An open connection, on its way from a task to a loop.
pub(crate) struct Handover {
    pub socket: std::net::TcpStream,
    pub tls: Option<rustls::Connection>,
    pub unread: BytesMut,
    pub intake: Intake,
}

pub(super) struct Link {
    pub wire: Wire,
    intake: Intake,
    /// Nothing more can be read from it.
    has_ended: bool,
    /// The wire has a large buffer, which is let go once it is sent.
    is_stretched: bool,
}

impl Link {
    pub fn adopt(handover: Handover, place: (&Sockets, usize)) -> io::Result<Self> {
        let Handover { socket, tls, unread, intake } = handover;
        Ok(Self {
            wire: Wire::adopt(socket, tls, &unread, place)?,
            intake,
            has_ended: false,
            is_stretched: false,
        })
    }

    pub fn connection(&self) -> &Connection {
        &self.intake.connection
    }

    /// Returns when to call it again, even if its socket has no news.
    pub fn read(&mut self, net: &Net, scratch: &mut [u8], now: Instant) -> Option<Instant> {
        if self.intake.is_cut(net) {
            return Some(now + TICK);
        }
        let mut has_more = false;
        if !self.has_ended && self.intake.has_room() {
            let received = self.receive(net, scratch, now);
            has_more = matches!(received, Ok(Received::Some));
            self.has_ended = matches!(received, Ok(Received::End) | Err(_));
            if self.has_ended {
                tracing::debug!(peer = %self.connection().peer, ?received, "connection ended");
            }
        }
        let due = self.intake.deliver_due(net, now);
        // Frames that were sent before the peer hung up are still delivered.
        if self.has_ended && due.is_none() {
            self.connection().close();
        }
        if has_more { Some(now) } else { due }
    }

    fn receive(&mut self, net: &Net, scratch: &mut [u8], now: Instant) -> io::Result<Received> {
        let mut received = Ok(Received::Some);
        for _ in 0..READS_IN_A_TURN {
            if matches!(received, Ok(Received::Some)) {
                received = self.wire.receive(scratch);
            }
        }
        self.intake.take(net, &mut self.wire.input, now).and(received)
    }

    /// Fails once the connection is closed. More is taken from that only when the socket has had all
    /// the rest, since the connection's limits count only what is still queued there.
    pub fn write(&mut self, sending: &mut Vec<u8>) -> io::Result<()> {
        let connection = &self.intake.connection;
        connection.note_written(self.wire.flush()?);
        if !self.wire.is_flushed() {
            return if connection.is_closed() {
                Err(io::ErrorKind::NotConnected.into())
            } else {
                Ok(())
            };
        }
        let ahead = connection.take_queued(sending).ok_or(io::ErrorKind::NotConnected)?;
        assert!(ahead.is_empty(), "only connections for large frames queue them apart");
        let is_large = sending.len() > KEPT_BUFFER_BYTES;
        if std::mem::replace(&mut self.is_stretched, is_large) || is_large {
            self.wire.output = Bytes::from(std::mem::take(sending)).into();
        } else {
            self.wire.output.extend_from_slice(sending);
            sending.clear();
        }
        connection.note_written(self.wire.flush()?);
        Ok(())
    }

    pub fn close(self) {
        self.intake.connection.close();
        self.wire.close();
    }
}
