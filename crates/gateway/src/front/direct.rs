//! The direct protocol on the loop: many requests at once on one WebSocket.
//!
//! A connection that has too much under way, or whose client is behind, is not read until that has eased.
//! What it holds counts against the node's memory. If that is wanted back, it loses its large replies and closes.

use super::body::{Body, PIECE_BYTES, Piece};
use super::calls::{Calls, Started};
use super::connection::{End, Line, Protocol, Turn, Wants};
use super::slots::{ClientSlots, ColumnSlots};
use crate::admission::NO_DATABASE;
use crate::database::{Content, Reply, SharedStatement, Statements, Whole, statement_rows};
use crate::encoding::Encoded;
use crate::headers::{Headers, KeptHead};
use crate::respond::PositionText;
use bytes::{Buf, BytesMut};
use rustc_hash::FxHashMap;
use std::collections::VecDeque;
use std::mem::take;
use std::task::Poll;
use std::time::{Duration, Instant};
use tidewater_auth::Recalled;
use tidewater_direct::websocket::{self, Message, Reader, close_payload};
use tidewater_direct::{EDGE_MESSAGE_BYTES, FromClient, FromEdge, Head, ReplyHead, Sql, Violation};
use tidewater_model::memory::{Claim, MEMORY};
use tidewater_model::{Code, Result};
use tidewater_reactor::Ticket;

/// A connection is not read while it has this many requests under way, or this much unsent.
const REQUESTS: usize = 1024;
const UNSENT_BYTES: usize = 1 << 20;
/// If none of those ends for this long, they may be waiting for a transaction whose next request is still unread.
/// It is then read on, to more than admission lets wait for one database.
const STUCK_TIME: Duration = Duration::from_secs(1);
const REQUESTS_WHEN_STUCK: usize = 8192;
/// Nor is it read past this size of requests, until it has had a good token. Admission counts and refuses the requests of such
/// a token. To stop reading for them would shut out the transaction whose lock they are waiting for.
const TOKENLESS_BYTES: usize = 16 << 20;
/// It may have this many even while the loop is crowded, so that no client shuts another out.
const OWN_REQUESTS: usize = 16;
/// The frames of a turn leave in one message, unless they have grown to this.
const MESSAGE_BYTES: usize = EDGE_MESSAGE_BYTES / 4;
/// Its memory is counted in steps of this, so that most turns and most connections count nothing.
const COUNTED_BYTES: usize = 64 << 10;
/// What TLS may hold for a client that is behind.
const ENCRYPTED_BYTES: usize = 256 << 10;
/// How long it stays open before any request has had a good token.
const TOKENLESS_TIME: Duration = Duration::from_secs(15);
/// A quiet connection is pinged this often, so that balancers keep it.
const PING_GAP: Duration = Duration::from_secs(15);
/// After `CLOSING`, the client closes once its replies are in. If it doesn't, the edge does when it has
/// been quiet for the first of these, and starts no request after the second.
const QUIET_TIME: Duration = Duration::from_secs(1);
const HEARING_TIME: Duration = Duration::from_secs(5);

pub struct Direct {
    address: Box<KeptHead>,
    reader: Reader,
    /// The frames of the client's last message that have not been taken yet.
    unread: BytesMut,
    slots: ClientSlots,
    columns: ColumnSlots,
    /// By the client's ids, until the last byte of each one's reply is on the wire.
    requests: FxHashMap<u32, Request>,
    request_bytes: usize,
    /// The turn's frames for the client.
    frames: Vec<u8>,
    /// They take turns.
    large_replies: VecDeque<(u32, Body)>,
    memory: Option<Claim>,
    has_had_token: bool,
    is_stuck: bool,
    opened: Instant,
    /// When it last had a reply, or a message other than a pong.
    heard: Instant,
    /// When it last had a request or a reply.
    busy: Instant,
    pinged: Instant,
    closing_since: Option<Instant>,
}

struct Request {
    /// `None` once its reply is leaving.
    ticket: Option<Ticket>,
    bytes: usize,
}

impl Direct {
    pub fn new(address: Box<KeptHead>, now: Instant) -> Self {
        metrics::gauge!("tidewater_direct_connections").increment(1);
        Self {
            address,
            reader: Reader::of_client(),
            unread: BytesMut::new(),
            slots: ClientSlots::default(),
            columns: ColumnSlots::default(),
            requests: FxHashMap::default(),
            request_bytes: 0,
            frames: Vec::new(),
            large_replies: VecDeque::new(),
            memory: None,
            has_had_token: false,
            is_stuck: false,
            opened: now,
            heard: now,
            busy: now,
            pinged: now,
            closing_since: None,
        }
    }

    /// `None` if the client has closed the WebSocket.
    fn take_frames(
        &mut self,
        line: &mut Line,
        turn: &mut Turn<'_>,
    ) -> Result<Option<Wants>, Violation> {
        while self.has_room(line, turn.calls) {
            if turn.requests_left == 0 {
                return Ok(Some(Wants::AnotherTurn));
            }
            if self.unread.is_empty() {
                let Some(message) = self.reader.take(&mut line.wire.input)? else {
                    return Ok(Some(Wants::Input));
                };
                if !matches!(message, Message::Pong(_)) {
                    self.heard = turn.now;
                }
                match message {
                    Message::Binary(frames) => self.unread = frames,
                    Message::Ping(data) => {
                        Message::Pong(&data[..]).put(&mut line.wire.output, None)
                    }
                    Message::Pong(_) => {}
                    Message::Close(_) => return Ok(None),
                }
                continue;
            }
            let mut message = take(&mut self.unread);
            let mut rest = &message[..];
            let frame = FromClient::take(&mut rest)?;
            let bytes = message.len() - rest.len();
            self.take_frame(frame, bytes, line, turn)?;
            // An empty rest would keep the wire from using its buffer again.
            if bytes < message.len() {
                message.advance(bytes);
                self.unread = message;
            }
        }
        Ok(Some(Wants::Room))
    }

    fn take_frame(
        &mut self,
        frame: FromClient<'_>,
        bytes: usize,
        line: &mut Line,
        turn: &mut Turn<'_>,
    ) -> Result<(), Violation> {
        let (head, body) = match frame {
            FromClient::Token { slot, token } => return self.slots.fill_token(slot, token),
            FromClient::Sql { slot, text } => return self.slots.fill_statement(slot, text),
            FromClient::Cancel { id } => {
                let ticket = self.requests.get(&id).and_then(|request| request.ticket);
                ticket.into_iter().for_each(|ticket| turn.calls.cancel(ticket));
                return Ok(());
            }
            FromClient::Post { head, body } => (head, Whole::Json(body)),
            FromClient::Run { head, mode, statements } => {
                let list = statements.into_iter().map(|statement| {
                    let sql = match statement.sql {
                        Sql::Slot(slot) => self.slots.statement(slot)?,
                        Sql::Text(text) => text.into(),
                    };
                    let (args, named_args) = (statement.args.into(), statement.named_args.into());
                    Ok(SharedStatement { sql, args, named_args })
                });
                let list = list.collect::<Result<_, _>>()?;
                (head, Whole::Statements(Statements { mode, list, bytes }))
            }
        };
        if self.requests.contains_key(&head.id) {
            return Err(Violation("a request has the id of one that has had no reply"));
        }
        if self.closing_since.is_some_and(|since| turn.now > since + HEARING_TIME) {
            return Ok(());
        }
        self.busy = turn.now;
        match self.start(&head, body, turn)? {
            Started::Replied(reply) => self.reply(line, head.id, reply, turn.now),
            Started::Waiting(ticket) => {
                self.requests.insert(head.id, Request { ticket: Some(ticket), bytes });
                self.request_bytes += bytes;
            }
        }
        Ok(())
    }

    fn start(
        &mut self,
        head: &Head<'_>,
        body: Whole<'_>,
        turn: &mut Turn<'_>,
    ) -> Result<Started, Violation> {
        let mut of_no_token = Recalled::default();
        let (authorization, recalled) = match head.token {
            0 => (None, &mut of_no_token),
            slot => {
                self.slots.token(slot).map(|it| (Some(it.header.as_bytes()), &mut it.recalled))?
            }
        };
        if !head.path.starts_with("/db/") {
            turn.requests_left -= 1;
            let error = Code::NotFound.error("a request's path must start with /db/ here");
            return Ok(Started::Replied(Err(error)));
        }
        let mut further = Headers::default();
        head.headers.iter().for_each(|(name, value)| further.note(name, value.as_bytes()));
        let Headers { schema, forward, client, .. } = further;
        let key = Some(head.key.as_bytes()).filter(|key| !key.is_empty());
        let idempotency_key = key.or(further.idempotency_key);
        let authorization = authorization.or(further.authorization);
        let headers = Headers {
            authorization,
            schema,
            forward,
            idempotency_key,
            client,
            ..self.address.headers()
        };
        let started = turn.start(head.id, (head.path, &headers), recalled, body);
        self.has_had_token |= recalled.is_known();
        Ok(started)
    }

    fn forget(&mut self, id: u32) {
        self.request_bytes -= self.requests.remove(&id).map_or(0, |request| request.bytes);
    }

    fn announce_closing(&mut self, now: Instant) {
        if self.closing_since.is_none() {
            (self.closing_since, self.busy) = (Some(now), now);
            FromEdge::Closing.put(&mut self.frames);
        }
    }

    fn put_close(&mut self, line: &mut Line, code: u16, reason: &str) {
        self.gather(line);
        Message::Close(&close_payload(code, reason)[..]).put(&mut line.wire.output, None);
    }

    fn count_memory(&mut self, line: &mut Line, now: Instant) -> Result<(), End> {
        let (wire, is_behind) = (&line.wire, !line.wire.is_flushed());
        let large = self.large_replies.iter().map(|(_, body)| body.bytes_at_hand()).sum::<usize>();
        let unsent = large + wire.output.len() + usize::from(is_behind) * ENCRYPTED_BYTES;
        let unread = wire.input.len() + self.unread.len() + self.reader.held_bytes();
        let held = unsent + unread + self.slots.held_bytes() + self.columns.held_bytes();
        let counted = held - held % COUNTED_BYTES;
        if counted != self.memory.as_ref().map_or(0, Claim::bytes) {
            self.memory.get_or_insert_with(|| MEMORY.revocable_claim(NO_DATABASE)).insist(counted);
        }
        if self.memory.as_ref().is_none_or(|claim| claim.check().is_ok()) {
            return Ok(());
        }
        if is_behind {
            return Err(End::Drop);
        }
        for (id, _) in take(&mut self.large_replies) {
            FromEdge::BrokenOff { id }.put(&mut self.frames);
            self.forget(id);
        }
        self.announce_closing(now);
        if !self.frames.is_empty() {
            line.waker.wake_by_ref();
        }
        Ok(())
    }
}

impl Protocol for Direct {
    fn take_requests(&mut self, line: &mut Line, turn: &mut Turn<'_>) -> Result<Wants, End> {
        match self.take_frames(line, turn) {
            Ok(Some(wants)) => Ok(wants),
            Ok(None) => {
                self.put_close(line, websocket::NORMAL, "");
                Err(End::Close)
            }
            Err(Violation(reason)) => {
                self.put_close(line, websocket::PROTOCOL_ERROR, reason);
                Err(End::HearOut)
            }
        }
    }

    fn has_room(&self, line: &Line, calls: &Calls) -> bool {
        let most = if self.is_stuck { REQUESTS_WHEN_STUCK } else { REQUESTS };
        self.requests.len() < if calls.is_crowded() { OWN_REQUESTS } else { most }
            && (self.has_had_token || self.request_bytes < TOKENLESS_BYTES)
            && line.wire.output.len() < UNSENT_BYTES
    }

    fn ends_at_hang_up(&self) -> bool {
        true
    }

    fn reply(&mut self, line: &mut Line, id: u32, reply: Result<Reply>, now: Instant) {
        (self.heard, self.busy) = (now, now);
        self.has_had_token |= reply.is_ok();
        let reply = reply.unwrap_or_else(|error| Reply::of_error(&error));
        let position = reply.position.map(PositionText::new);
        let head = ReplyHead {
            id,
            has_more: false,
            is_rows: !matches!(reply.content, Content::Json(_)),
            status: reply.status.as_u16(),
            leader: reply.leader,
            leaders_loop: 0,
            position: position.as_ref().map_or("", PositionText::as_str),
        };
        self.forget(id);
        match reply.content {
            Content::FewRows(all) => {
                self.columns.fill(all.iter().map(|rows| rows.columns.json()), &mut self.frames);
                head.put_with(&mut self.frames, |out| {
                    for rows in &all {
                        statement_rows(rows, self.columns.name(rows.columns.json())).put(out);
                    }
                });
            }
            Content::Json(Encoded::Whole(body)) if body.len() <= PIECE_BYTES => {
                FromEdge::Reply { head, body: &body }.put(&mut self.frames);
            }
            Content::Json(large) | Content::ManyRows(large) => {
                ReplyHead { has_more: true, ..head }.put_with(&mut self.frames, |_| ());
                self.requests.insert(id, Request { ticket: None, bytes: 0 });
                self.large_replies.push_back((id, large.into()));
            }
        }
        if self.frames.len() >= MESSAGE_BYTES {
            self.gather(line);
        }
    }

    fn has_unsent(&self) -> bool {
        !self.frames.is_empty() || !self.large_replies.is_empty()
    }

    fn gather(&mut self, line: &mut Line) {
        if !self.frames.is_empty() {
            Message::Binary(&self.frames[..]).put(&mut line.wire.output, None);
            self.frames.clear();
        }
    }

    fn add_piece(&mut self, line: &mut Line) -> Result<bool, End> {
        for _ in 0..self.large_replies.len() {
            let (id, mut body) = self.large_replies.pop_front().expect("they were counted");
            let Poll::Ready(piece) = body.poll_piece(&line.waker) else {
                self.large_replies.push_back((id, body));
                continue;
            };
            match &piece {
                Piece::More(body) => FromEdge::More { id, has_more: true, body },
                Piece::Last(body) => FromEdge::More { id, has_more: false, body },
                Piece::BrokenOff => FromEdge::BrokenOff { id },
            }
            .put(&mut self.frames);
            match piece {
                Piece::More(_) => self.large_replies.push_back((id, body)),
                _ => self.forget(id),
            }
            self.gather(line);
            return Ok(true);
        }
        Ok(false)
    }

    fn after_sending(&mut self, line: &mut Line, now: Instant) -> Result<(), End> {
        self.count_memory(line, now)
    }

    fn check_times(&mut self, line: &mut Line, now: Instant, idle: Duration) -> Result<(), End> {
        let is_idle = self.requests.is_empty() && line.wire.is_flushed();
        if line.seat.is_stopping()
            || is_idle && now >= self.heard + idle
            || !self.has_had_token && now >= self.opened + TOKENLESS_TIME
        {
            self.announce_closing(now);
        }
        if is_idle && self.closing_since.is_some() && now >= self.busy + QUIET_TIME {
            let reason = "this connection was closing, and did not run what it has not answered";
            self.put_close(line, websocket::GOING_AWAY, reason);
            return Err(End::HearOut);
        }
        if now >= self.heard.max(self.pinged) + PING_GAP {
            self.pinged = now;
            Message::Ping(&[][..]).put(&mut line.wire.output, None);
        }
        let is_waiting =
            self.has_had_token && self.large_replies.is_empty() && now >= self.busy + STUCK_TIME;
        self.is_stuck = self.requests.len() >= REQUESTS && (self.is_stuck || is_waiting);
        if self.is_stuck {
            line.waker.wake_by_ref();
        }
        self.frames.shrink_to_fit();
        self.count_memory(line, now)
    }

    fn forsake(&mut self, calls: &mut Calls) {
        let tickets = take(&mut self.requests).into_values().filter_map(|request| request.ticket);
        tickets.for_each(|ticket| calls.forsake(ticket));
        self.large_replies.clear();
        self.frames.clear();
    }
}

impl Drop for Direct {
    fn drop(&mut self) {
        metrics::gauge!("tidewater_direct_connections").decrement(1);
    }
}
