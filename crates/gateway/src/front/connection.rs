//! One client's connection on the loop, whichever protocol it speaks: when it is read, how much it may
//! send in a turn, and how it ends.

use super::calls::Calls;
use super::direct::Direct;
use super::entrance::{Arrival, Speaks};
use super::http1::Http1;
use super::http2::Http2;
use crate::database::Reply;
use crate::seats::Seat;
use crate::stall::Stall;
use bytes::BytesMut;
use std::io;
use std::sync::Arc;
use std::task::Waker;
use std::time::{Duration, Instant};
use tidewater_model::Result;
use tidewater_reactor::{FrontCall, Ready, Received, Sockets, Wire};

/// One connection's go at bringing requests.
pub struct Turn<'a> {
    pub slot: usize,
    pub calls: &'a mut Calls,
    pub home_calls: &'a mut Vec<FrontCall>,
    pub now: Instant,
    pub requests_left: usize,
    pub bytes_read: usize,
}

/// Why a protocol has stopped taking requests.
pub enum Wants {
    Input,
    AnotherTurn,
    /// Replies must leave first.
    Room,
}

/// All but `Drop` come once everything has been sent.
#[derive(Clone, Copy, PartialEq)]
pub enum End {
    Drop,
    Close,
    /// Closes in [stages](crate::parting), as the client may still be sending.
    HearOut,
    ToHyper,
}

impl From<io::Error> for End {
    fn from(error: io::Error) -> Self {
        tracing::debug!(%error, "a client's connection failed");
        Self::Drop
    }
}

/// A connection, as its protocol sees it.
pub struct Line {
    pub wire: Wire,
    pub seat: Arc<Seat>,
    /// Brings another turn at sending.
    pub waker: Waker,
}

pub trait Protocol: Send {
    /// Starts the requests that have arrived whole.
    fn take_requests(&mut self, line: &mut Line, turn: &mut Turn<'_>) -> Result<Wants, End>;

    fn has_room(&self, line: &Line, calls: &Calls) -> bool;

    /// Whether it has read something as it was sending, which [`Protocol::take_requests`] must see to.
    fn has_unstarted(&self) -> bool {
        false
    }

    /// Whether a client that will send no more has thereby called off its requests, unread or not.
    fn ends_at_hang_up(&self) -> bool;

    fn reply(&mut self, line: &mut Line, id: u32, reply: Result<Reply>, now: Instant);

    /// Whether [`Protocol::gather`] or [`Protocol::add_piece`] may have anything to add.
    fn has_unsent(&self) -> bool;

    /// Adds the turn's small replies to the wire.
    fn gather(&mut self, _: &mut Line) {}

    /// Adds a piece of a large reply to the wire, and says whether there was one.
    fn add_piece(&mut self, line: &mut Line) -> Result<bool, End>;

    /// Comes after each turn's sending.
    fn after_sending(&mut self, line: &mut Line, now: Instant) -> Result<(), End>;

    fn check_times(&mut self, line: &mut Line, now: Instant, idle: Duration) -> Result<(), End>;

    /// Calls off its requests, and drops the replies that it has not sent.
    fn forsake(&mut self, calls: &mut Calls);
}

pub struct Connection {
    line: Line,
    protocol: Box<dyn Protocol>,
    /// Whether it is in the front door's lists.
    pub will_read: bool,
    pub will_send: bool,
    wants_room: bool,
    has_hung_up: bool,
    /// TLS can say so with no news from the poller, and says so only once.
    has_read_its_end: bool,
    stall: Stall,
    end: Option<End>,
}

impl Connection {
    pub fn adopt(
        Arrival { parts: (socket, tls, unread), seat, speaks }: Arrival,
        place: (&Sockets, usize),
        waker: Waker,
        now: Instant,
    ) -> io::Result<Self> {
        let line = Line { wire: Wire::adopt(socket, tls, &unread, place)?, seat, waker };
        Ok(Self {
            protocol: match speaks {
                Speaks::Http1 => Box::new(Http1::new(now)),
                Speaks::Http2(door, runtime) => Box::new(Http2::new(door, runtime, &line)),
                Speaks::Direct(address) => Box::new(Direct::new(address, now)),
            },
            line,
            will_read: false,
            will_send: false,
            wants_room: false,
            has_hung_up: false,
            has_read_its_end: false,
            stall: Stall::default(),
            end: None,
        })
    }

    pub fn wire(&mut self) -> &mut Wire {
        &mut self.line.wire
    }

    pub fn into_wire(self) -> (Wire, Arc<Seat>) {
        (self.line.wire, self.line.seat)
    }

    pub fn note(&mut self, ready: Ready) {
        self.line.wire.note(ready);
        self.has_hung_up |= ready.has_ended;
    }

    /// Reads its socket at most once, and says whether it has more to bring.
    pub fn read(&mut self, turn: &mut Turn<'_>, scratch: &mut [u8]) -> bool {
        self.end.is_none()
            && self.try_to_read(turn, scratch).map_err(|end| self.finish(end, turn.calls))
                == Ok(true)
    }

    fn try_to_read(&mut self, turn: &mut Turn<'_>, scratch: &mut [u8]) -> Result<bool, End> {
        let mut received = self.has_read_its_end.then_some(Received::End);
        loop {
            let wants = self.protocol.take_requests(&mut self.line, turn)?;
            self.wants_room = matches!(wants, Wants::Room);
            match (wants, received) {
                (Wants::AnotherTurn, _) => return Ok(true),
                (Wants::Room, _) if self.has_hung_up && self.protocol.ends_at_hang_up() => {
                    return Err(End::Drop);
                }
                (Wants::Room, _) => return Ok(false),
                // A client that hangs up calls off its requests.
                (Wants::Input, Some(Received::End)) => return Err(End::Close),
                (Wants::Input, Some(received)) => return Ok(received == Received::Some),
                (Wants::Input, None) => {
                    let before = self.line.wire.input.len();
                    received = Some(self.line.wire.receive(scratch)?);
                    self.has_read_its_end = received == Some(Received::End);
                    self.has_hung_up |= self.has_read_its_end;
                    turn.bytes_read = self.line.wire.input.len() - before;
                }
            }
        }
    }

    pub fn may_go_on_reading(&self, calls: &Calls) -> bool {
        self.end.is_none()
            && (self.wants_room && self.protocol.has_room(&self.line, calls)
                || self.protocol.has_unstarted())
    }

    pub fn reply(&mut self, id: u32, reply: Result<Reply>, now: Instant) {
        self.protocol.reply(&mut self.line, id, reply, now);
    }

    /// Whether [`Connection::send`] has anything to do.
    pub fn has_unsent(&self) -> bool {
        self.end.is_some() || !self.line.wire.is_flushed() || self.protocol.has_unsent()
    }

    pub fn may_go_on_sending(&self) -> bool {
        self.line.wire.is_flushed() && self.protocol.has_unsent()
    }

    /// Sends its small replies and some pieces of large ones, and returns how many pieces.
    pub fn send(&mut self, calls: &mut Calls, most_pieces: usize, now: Instant) -> usize {
        if self.end == Some(End::Drop) {
            return 0;
        }
        self.try_to_send(most_pieces, now).map_err(|end| self.finish(end, calls)).unwrap_or(0)
    }

    fn try_to_send(&mut self, most_pieces: usize, now: Instant) -> Result<usize, End> {
        let (line, mut pieces) = (&mut self.line, 0);
        self.protocol.gather(line);
        let mut sent = line.wire.flush()?;
        while pieces < most_pieces && line.wire.is_flushed() && self.protocol.add_piece(line)? {
            sent += line.wire.flush()?;
            pieces += 1;
        }
        if self.stall.is_over_after(sent > 0, !line.wire.is_flushed(), now) {
            return Err(End::Drop);
        }
        if self.end.is_none() {
            self.protocol.after_sending(line, now)?;
        }
        Ok(pieces)
    }

    /// If it has anything unsent, [`Connection::send`] must follow.
    pub fn sweep(&mut self, calls: &mut Calls, now: Instant, idle_time: Duration) {
        self.line.wire.retry_writing();
        if self.end.is_none()
            && let Err(end) = self.protocol.check_times(&mut self.line, now, idle_time)
        {
            self.finish(end, calls);
        }
        // An idle connection keeps no buffers, and a busy one none that a burst has grown.
        let Wire { input, output, .. } = &mut self.line.wire;
        [input, output].into_iter().filter(|it| it.is_empty()).for_each(|it| *it = BytesMut::new());
    }

    fn finish(&mut self, end: End, calls: &mut Calls) {
        self.protocol.forsake(calls);
        self.end = Some(end);
    }

    pub fn has_ended(&self) -> Option<End> {
        self.end.filter(|end| *end == End::Drop || self.line.wire.is_flushed())
    }
}
