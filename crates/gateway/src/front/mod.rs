//! The front door on each of an edge's loops: the direct protocol, plain HTTP/1.1 and HTTP/2.
//!
//! A connection is accepted and secured by a task, and comes here through the [`Entrance`]. A plain request
//! is then read, checked, tried at its home and answered with no task, timer or other thread. Any other
//! goes on in a task, and only its reply comes back. Nothing here waits.

mod body;
mod calls;
mod connection;
mod direct;
mod entrance;
mod http1;
mod http2;
mod pipe;
mod plain;
mod slots;

pub use entrance::{Entrance, Speaks, upgrade};
pub use plain::may_be_plain;

use crate::database::Reply;
use crate::door::Door;
use crate::handshake::Tls;
use crate::seats::Seats;
use calls::{Caller, Calls};
use connection::{Connection, End, Turn};
use entrance::{Arrival, Exit, Letter, Letterbox};
use slab::Slab;
use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};
use tidewater_model::Result;
use tidewater_reactor::{Bell, Front, FrontCall, Mailbox, Outcome, Ready, Sockets, Ticket};

/// The most that one connection, and all together, may bring in a turn. The rest waits for the next.
const READ_BYTES: usize = 64 << 10;
const REQUESTS_OF_A_CONNECTION: usize = 64;
const REQUESTS_IN_A_TURN: usize = 512;
/// This much input counts as a request, so that large ones and floods of pings can't lengthen a turn.
const BYTES_OF_A_REQUEST: usize = 1 << 10;
/// Requests can cost far more than their size, so no further connection is read once a turn's have taken this long.
const READING_TIME: Duration = Duration::from_millis(10);
/// The most pieces of large replies that one connection, and all together, may send in a turn.
const PIECES_OF_A_CONNECTION: usize = 4;
const PIECES_IN_A_TURN: usize = 32;
/// No request or connection has a timer. Their limits on time are looked at this often.
const SWEEP_GAP: Duration = Duration::from_secs(1);
const SWEEP_GAP_WHILE_STOPPING: Duration = Duration::from_millis(50);

/// A front door that still lacks its [`Door`], which needs its [`Entrance`].
pub struct Opening {
    sockets: Sockets,
    letterbox: Letterbox,
    letters: Mailbox<Letter>,
}

pub fn open(loops: Vec<(Sockets, Bell)>) -> (Option<Entrance>, Vec<Opening>) {
    let open = |(sockets, bell): (Sockets, Bell)| {
        let (mail, letters) = bell.mailbox();
        Opening { sockets, letterbox: Letterbox::new(mail), letters }
    };
    let openings = Vec::from_iter(loops.into_iter().map(open));
    (Entrance::to(openings.iter().map(|it| it.letterbox.clone()).collect()), openings)
}

impl Opening {
    pub fn finish(self, door: Arc<Door>, tls: Option<Tls>, seats: Arc<Seats>) -> Box<dyn Front> {
        let (Self { sockets, letterbox, letters }, now) = (self, Instant::now());
        letterbox.tell_of_stop(seats.clone());
        Box::new(LoopFront {
            calls: Calls::new(door.clone(), letterbox.clone()),
            idle_time: door.idle_time,
            exit: Exit::new(door, tls),
            sockets,
            letterbox,
            letters,
            seats,
            connections: Slab::new(),
            to_read: VecDeque::new(),
            to_send: Vec::new(),
            scratch: vec![0; READ_BYTES].into(),
            now,
            next_sweep: now,
        })
    }
}

struct LoopFront {
    sockets: Sockets,
    letterbox: Letterbox,
    exit: Exit,
    letters: Mailbox<Letter>,
    seats: Arc<Seats>,
    idle_time: Duration,
    connections: Slab<Connection>,
    calls: Calls,
    /// The connections that may have work. One that has since ended leaves a number that does no harm.
    to_read: VecDeque<usize>,
    to_send: Vec<usize>,
    scratch: Box<[u8]>,
    now: Instant,
    next_sweep: Instant,
}

impl Front for LoopFront {
    fn move_to(&mut self, sockets: Sockets) {
        let from = std::mem::replace(&mut self.sockets, sockets);
        let wires = self.connections.iter_mut().map(|(slot, it)| (slot, it.wire()));
        let failed = wires.filter_map(|(slot, wire)| wire.move_between(&from, &self.sockets, slot));
        Vec::from_iter(failed).into_iter().for_each(|ready| self.note(ready));
    }

    fn note(&mut self, ready: Ready) {
        let Some(connection) = self.connections.get_mut(ready.slot) else { return };
        connection.note(ready);
        if connection.has_unsent() {
            self.will_send(ready.slot);
        }
        if ready.is_readable || ready.has_ended {
            self.will_read(ready.slot);
        }
    }

    fn take_in(&mut self, now: Instant, calls: &mut Vec<FrontCall>) {
        self.now = now;
        while let Some(letter) = self.letters.take() {
            match letter {
                Letter::Arrived(arrival) => self.admit(*arrival),
                Letter::Replied(ticket, reply) => {
                    let replied = self.calls.note_reply(ticket, reply);
                    self.reply(replied);
                }
                Letter::HasMoreToSend(slot) => self.will_send(slot),
                Letter::Stopping => self.next_sweep = now,
            }
        }
        self.read_connections(calls);
        if now >= self.next_sweep {
            self.sweep();
        }
        self.calls.take_abandoned(calls);
    }

    fn answer(&mut self, now: Instant, ticket: Ticket, outcome: Outcome) {
        self.now = now;
        let replied = self.calls.note_outcome(ticket, outcome);
        self.reply(replied);
    }

    fn flush(&mut self, now: Instant) -> Option<Instant> {
        let (count, mut pieces_left, mut had_their_share) =
            (self.to_send.len(), PIECES_IN_A_TURN, 0);
        for index in 0..count {
            let most_pieces = pieces_left.min(PIECES_OF_A_CONNECTION);
            pieces_left -= self.send(self.to_send[index], most_pieces, now);
            if most_pieces > 0 {
                had_their_share = self.to_send.len() - count;
            }
        }
        self.to_send.drain(..count);
        self.to_send.rotate_left(had_their_share);
        if !self.to_read.is_empty() || !self.to_send.is_empty() || self.calls.has_abandoned() {
            return Some(now);
        }
        (!self.connections.is_empty() || !self.calls.is_empty()).then_some(self.next_sweep)
    }
}

impl LoopFront {
    fn admit(&mut self, arrival: Arrival) {
        let entry = self.connections.vacant_entry();
        let (slot, waker) = (entry.key(), self.letterbox.waker(entry.key()));
        match Connection::adopt(arrival, (&self.sockets, slot), waker, self.now) {
            Ok(connection) => {
                entry.insert(connection);
                self.will_read(slot);
                self.will_send(slot);
            }
            Err(error) => tracing::debug!(%error, "a client's connection failed"),
        }
    }

    fn will_read(&mut self, slot: usize) {
        if let Some(connection) = self.connections.get_mut(slot)
            && !std::mem::replace(&mut connection.will_read, true)
        {
            self.to_read.push_back(slot);
        }
    }

    fn will_send(&mut self, slot: usize) {
        if let Some(connection) = self.connections.get_mut(slot)
            && !std::mem::replace(&mut connection.will_send, true)
        {
            self.to_send.push(slot);
        }
    }

    /// One that has more to bring goes to the back of the queue.
    fn read_connections(&mut self, home_calls: &mut Vec<FrontCall>) {
        let (mut taken, ends) = (0, Instant::now() + READING_TIME);
        for _ in 0..self.to_read.len() {
            let Some(slot) = self.to_read.pop_front_if(|_| taken < REQUESTS_IN_A_TURN) else {
                break;
            };
            let Some(connection) = self.connections.get_mut(slot) else { continue };
            connection.will_read = false;
            let (calls, now, requests_left) = (&mut self.calls, self.now, REQUESTS_OF_A_CONNECTION);
            let mut turn = Turn { slot, calls, home_calls, now, requests_left, bytes_read: 0 };
            let has_more = connection.read(&mut turn, &mut self.scratch);
            taken += (REQUESTS_OF_A_CONNECTION - turn.requests_left)
                .max(1 + turn.bytes_read / BYTES_OF_A_REQUEST);
            if connection.has_unsent() {
                self.will_send(slot);
            }
            if has_more {
                self.will_read(slot);
            }
            if !self.to_read.is_empty() && Instant::now() >= ends {
                break;
            }
        }
    }

    fn reply(&mut self, replied: Option<(Caller, Result<Reply>)>) {
        if let Some((Caller { slot, id }, reply)) = replied {
            self.connections[slot].reply(id, reply, self.now);
            self.will_send(slot);
        }
    }

    /// Returns how many pieces of large replies it has sent.
    fn send(&mut self, slot: usize, most_pieces: usize, now: Instant) -> usize {
        let Some(connection) = self.connections.get_mut(slot) else { return 0 };
        connection.will_send = false;
        let pieces = connection.send(&mut self.calls, most_pieces, now);
        if let Some(end) = connection.has_ended() {
            self.remove(slot, end);
            return pieces;
        }
        let has_more = pieces == most_pieces && connection.may_go_on_sending();
        if connection.may_go_on_reading(&self.calls) {
            self.will_read(slot);
        }
        if has_more {
            self.will_send(slot);
        }
        pieces
    }

    fn remove(&mut self, slot: usize, end: End) {
        let (wire, seat) = self.connections.remove(slot).into_wire();
        let go_on = match end {
            End::Drop => return,
            End::Close => return wire.close(),
            End::HearOut => Exit::hear_out,
            End::ToHyper => Exit::go_on_by_hyper,
        };
        match wire.release(&self.sockets) {
            Ok(parts) => go_on(&self.exit, parts, seat),
            Err(error) => tracing::debug!(%error, "a client's connection failed"),
        }
    }

    fn sweep(&mut self) {
        let (is_stopping, is_closing) = (self.seats.is_stopping(), self.seats.is_closing());
        for (slot, connection) in &mut self.connections {
            // One that is waiting its turn may have a request in its socket.
            let must_close = is_closing && !connection.will_read;
            let idle_time = if must_close { Duration::ZERO } else { self.idle_time };
            connection.sweep(&mut self.calls, self.now, idle_time);
            if connection.has_unsent() && !std::mem::replace(&mut connection.will_send, true) {
                self.to_send.push(slot);
            }
        }
        for replied in self.calls.give_up_overdue(self.now) {
            self.reply(Some(replied));
        }
        self.next_sweep = self.now + if is_stopping { SWEEP_GAP_WHILE_STOPPING } else { SWEEP_GAP };
    }
}
