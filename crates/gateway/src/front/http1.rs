//! HTTP/1.1 on the loop, for a connection that sends only [plain](super::plain) requests, as apps' do.
//!
//! It saves what a general HTTP server spends on header maps, bodies as streams and their buffers.
//! At the first request of any other kind, the connection goes to hyper for good.

use super::body::{Body, Piece};
use super::calls::{Calls, Started};
use super::connection::{End, Line, Protocol, Turn, Wants};
use super::plain::{NotPlain, recognise};
use crate::database::{Content, Reply, Whole};
use crate::encoding::Encoded;
use crate::respond;
use crate::unsent::COUNTED_BYTES;
use bytes::{Buf, BufMut, BytesMut};
use hyper::StatusCode;
use hyper::header::HeaderValue;
use std::fmt::Write;
use std::task::Poll;
use std::time::{Duration, Instant};
use tidewater_auth::Recalled;
use tidewater_model::Result;
use tidewater_reactor::Ticket;

/// A request that takes longer to arrive is left to hyper, which has the limits for that.
const ARRIVAL_TIME: Duration = Duration::from_secs(1);

/// It has one request at a time, and looks at the next only once the reply has left.
pub struct Http1 {
    state: State,
    /// Whether the reply under way says that the connection closes.
    is_last: bool,
    /// When the last reply left.
    idle_since: Instant,
    /// When the start of a request was first seen, whose rest has not come.
    arriving_since: Option<Instant>,
}

enum State {
    Idle,
    Waiting(Ticket),
    /// With what of the body is not on the wire yet.
    Replying(Option<Body>, Framing),
}

#[derive(Clone, Copy, PartialEq)]
enum Framing {
    Length,
    /// A body that breaks off has no last chunk, so no client takes a part for the whole.
    Chunks,
}

impl Http1 {
    pub fn new(now: Instant) -> Self {
        Self { state: State::Idle, is_last: false, idle_since: now, arriving_since: None }
    }
}

impl Protocol for Http1 {
    fn take_requests(&mut self, line: &mut Line, turn: &mut Turn<'_>) -> Result<Wants, End> {
        if matches!(self.state, State::Idle) && !line.wire.input.is_empty() {
            let request = match recognise(&line.wire.input) {
                Ok(request) => request,
                Err(NotPlain::Other) => return Err(End::ToHyper),
                Err(NotPlain::Partial) => {
                    self.arriving_since.get_or_insert(turn.now);
                    return Ok(Wants::Input);
                }
            };
            let (head, body) = ((request.path, &request.headers), Whole::Json(request.body));
            let started = turn.start(0, head, &mut Recalled::default(), body);
            line.wire.input.advance(request.bytes);
            self.arriving_since = None;
            match started {
                Started::Waiting(ticket) => self.state = State::Waiting(ticket),
                Started::Replied(reply) => self.reply(line, 0, reply, turn.now),
            }
        }
        // While it waits, it is read only to see whether its client hangs up. Behind more input, the poller tells that.
        let listens = line.wire.input.is_empty() && !matches!(self.state, State::Replying(..));
        Ok(if listens { Wants::Input } else { Wants::Room })
    }

    fn has_room(&self, _: &Line, _: &Calls) -> bool {
        matches!(self.state, State::Idle)
    }

    fn ends_at_hang_up(&self) -> bool {
        matches!(self.state, State::Waiting(_))
    }

    fn reply(&mut self, line: &mut Line, _: u32, reply: Result<Reply>, _: Instant) {
        let reply = reply.unwrap_or_else(|error| Reply::of_error(&error));
        self.is_last = line.seat.is_stopping() && line.wire.input.is_empty();
        let out = &mut line.wire.output;
        put_head(out, &reply, self.is_last);
        let Content::Json(json) = reply.content else { unreachable!("HTTP can't ask for rows") };
        let Encoded::Whole(whole) = &json else {
            out.put_slice(b"\r\ntransfer-encoding: chunked\r\n\r\n");
            self.state = State::Replying(Some(json.into()), Framing::Chunks);
            return;
        };
        out.put_slice(b"\r\ncontent-length: ");
        out.put_slice(itoa::Buffer::new().format(whole.len()).as_bytes());
        out.put_slice(b"\r\n\r\n");
        let is_small = whole.len() < COUNTED_BYTES;
        if is_small {
            out.put_slice(whole);
        }
        self.state = State::Replying((!is_small).then(|| json.into()), Framing::Length);
    }

    fn has_unsent(&self) -> bool {
        matches!(self.state, State::Replying(..))
    }

    fn add_piece(&mut self, line: &mut Line) -> Result<bool, End> {
        let State::Replying(rest, framing) = &mut self.state else { return Ok(false) };
        let (piece, is_last) = match rest.as_mut().map(|body| body.poll_piece(&line.waker)) {
            None | Some(Poll::Pending) => return Ok(false),
            Some(Poll::Ready(Piece::BrokenOff)) => return Err(End::Drop),
            Some(Poll::Ready(Piece::More(piece))) => (piece, false),
            Some(Poll::Ready(Piece::Last(piece))) => (piece, true),
        };
        let out = &mut line.wire.output;
        match framing {
            Framing::Length => out.put_slice(&piece),
            Framing::Chunks => {
                if !piece.is_empty() {
                    put_chunk(out, &piece);
                }
                if is_last {
                    put_chunk(out, &[]);
                }
            }
        }
        rest.take_if(|_| is_last);
        Ok(true)
    }

    fn after_sending(&mut self, line: &mut Line, now: Instant) -> Result<(), End> {
        if matches!(self.state, State::Replying(None, _)) && line.wire.is_flushed() {
            (self.state, self.idle_since) = (State::Idle, now);
            if self.is_last {
                return Err(End::Close);
            }
        }
        Ok(())
    }

    fn check_times(&mut self, line: &mut Line, now: Instant, idle: Duration) -> Result<(), End> {
        let is_idle = matches!(self.state, State::Idle) && line.wire.input.is_empty();
        match self.arriving_since {
            Some(since) if now > since + ARRIVAL_TIME => Err(End::ToHyper),
            _ if is_idle && now >= self.idle_since + idle => Err(End::Close),
            _ => Ok(()),
        }
    }

    fn forsake(&mut self, calls: &mut Calls) {
        if let State::Waiting(ticket) = std::mem::replace(&mut self.state, State::Idle) {
            calls.forsake(ticket);
        }
    }
}

/// All but the header that says how long the body is.
fn put_head(out: &mut BytesMut, reply: &Reply, is_last: bool) {
    match reply.status {
        StatusCode::OK => out.put_slice(b"HTTP/1.1 200 OK"),
        status => write!(out, "HTTP/1.1 {status}").expect("memory takes any write"),
    }
    out.put_slice(b"\r\ncontent-type: application/json");
    let mut put = |name: &[u8], value: &[u8]| {
        out.put_slice(name);
        out.put_slice(value);
    };
    if let Some(position) = reply.position {
        put(b"\r\ntidewater-position: ", respond::PositionText::new(position).as_str().as_bytes());
    }
    if let Some(leader) = reply.leader {
        put(b"\r\ntidewater-leader: ", itoa::Buffer::new().format(leader.0).as_bytes());
    }
    if let Some(url) = reply.location.as_ref().and_then(|url| HeaderValue::try_from(url).ok()) {
        put(b"\r\nlocation: ", url.as_bytes());
    }
    if reply.status == StatusCode::UNAUTHORIZED {
        put(b"\r\nwww-authenticate: ", b"Bearer");
    }
    if is_last {
        put(b"\r\nconnection: ", b"close");
    }
    respond::with_date(|date| put(b"\r\ndate: ", date.as_bytes()));
}

fn put_chunk(out: &mut BytesMut, bytes: &[u8]) {
    write!(out, "{:x}\r\n", bytes.len()).expect("memory takes any write");
    out.put_slice(bytes);
    out.put_slice(b"\r\n");
}
