//! Hrana over a WebSocket, as a state machine: feed it messages and replies, and carry out the
//! [`Action`]s that it returns.
//!
//! Each stream's requests run in order, and different streams run side by side. Streams, waiting
//! requests and cursors' results are all bounded.

mod message;
mod opening;
mod read_only;
mod stream;

pub use message::Message;

use crate::commands::{Expansion, StoredSql};
use crate::read::{self, RequestKind, in_use, malformed, required};
use message::{Content, Response};
use serde::Deserialize;
use std::collections::{HashMap, VecDeque};
use stream::{Job, Progress, Started, Stream, Task};
use tidewater_model::limits::{REPLY_BYTES, REQUEST_BYTES};
use tidewater_model::memory::MEMORY;
use tidewater_model::sql::{SqlReply, SqlRequest};
use tidewater_model::{Code, Error, Result};

/// Newest first. Each is a superset of the next, so one implementation serves all.
pub const SUBPROTOCOLS: [&str; 3] = ["hrana3", "hrana2", "hrana1"];

const STREAMS: usize = 1024;
/// A cursor's size is known only once it has run, so only this many run at once.
const OPENING_CURSORS: usize = 8;
const WAITING_REQUESTS: usize = 4096;
/// While a transaction's next request is looked for, so many times the usual load may wait. Past the
/// first, a request that would start outside a transaction is refused. At the second, reading stops.
const OVERLOADS: (usize, usize) = (4, 8);
/// Reading also stops at a quarter of the node's memory for requests, since filling that closes the socket.
const BUDGET_DIVISOR: usize = 4;

pub enum Action {
    /// Check this token, then send [`Message::hello_ok`], or [`Message::hello_error`] and close.
    Authenticate(Option<String>),
    /// Run this, and pass the outcome to [`Socket::complete`].
    Call(StreamKey, SqlRequest),
    Send(Message),
}

/// Unlike the client's stream ids, these are never reused.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct StreamKey(u64);

#[derive(Deserialize)]
struct ClientMessage {
    #[serde(rename = "type")]
    kind: MessageKind,
    jwt: Option<String>,
    request_id: Option<i32>,
    request: Option<read::Request>,
}

#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
enum MessageKind {
    Hello,
    Request,
}

#[derive(Default)]
pub struct Socket {
    greeted: bool,
    is_pooled: bool,
    stored: StoredSql,
    last_key: StreamKey,
    stream_ids: HashMap<i32, StreamKey>,
    /// The last streams that were one too many. Clients use a stream before they hear of that.
    refused_ids: VecDeque<i32>,
    cursor_ids: HashMap<i32, StreamKey>,
    streams: HashMap<StreamKey, Stream>,
    /// Streams whose next request waits for other cursors to open.
    held_back: VecDeque<StreamKey>,
    waiting: usize,
    waiting_bytes: usize,
    actions: VecDeque<Action>,
}

impl Socket {
    /// For a client that waits for each reply, and puts its stream back in a pool if `BEGIN` is refused. Any
    /// other client's stream then takes no statement until it has ended or begun a transaction.
    pub fn pooled() -> Self {
        Self { is_pooled: true, ..Self::default() }
    }

    /// Takes one text message. An error is a breach of the protocol, and ends the connection.
    pub fn receive(&mut self, json: &[u8]) -> Result<()> {
        let message: ClientMessage = read::parse(json)?;
        match message.kind {
            MessageKind::Hello => {
                self.greeted = true;
                self.actions.push_back(Action::Authenticate(message.jwt));
            }
            MessageKind::Request if self.greeted => {
                let id = required(message.request_id, "request_id")?;
                let request = required(message.request, "request")?;
                self.refuse_id_in_use(&request)?;
                match self.accept(id, request, json.len()) {
                    Ok(Some(kind)) => self.respond(id, Response::Bare(kind)),
                    Ok(None) => {}
                    Err(error) => self.respond(id, error.into()),
                }
            }
            MessageKind::Request => return Err(malformed("the first message must be `hello`")),
        }
        Ok(())
    }

    pub fn complete(&mut self, key: StreamKey, reply: Result<SqlReply>) {
        self.finish(key, reply);
        self.advance(key);
        std::mem::take(&mut self.held_back).into_iter().for_each(|key| self.advance(key));
    }

    pub fn next_action(&mut self) -> Option<Action> {
        self.actions.pop_front()
    }

    /// When it is full, stop reading, so that TCP slows the client down.
    pub fn is_full(&self) -> bool {
        self.holds(1)
    }

    /// Whether to read on although it is full. What fills it may be waiting for a transaction whose
    /// next request is further back.
    pub fn awaits_transaction(&self) -> bool {
        !self.holds(OVERLOADS.1)
            && self.waiting_bytes < MEMORY.limit_bytes() / BUDGET_DIVISOR
            && self.streams.values().any(|it| it.may_hold_lock() && it.is_idle())
    }

    fn holds(&self, loads: usize) -> bool {
        self.waiting >= loads * WAITING_REQUESTS || self.waiting_bytes >= loads * REQUEST_BYTES
    }

    /// Its stored SQL, its requests and its cursors, less any cursor's rows that are `large`.
    pub fn kept_bytes(&self, large: usize) -> usize {
        let of = |it: &Stream| match it.cursor_row_bytes {
            rows if rows >= large => it.cursor_bytes - rows,
            _ => it.cursor_bytes,
        };
        self.stored.bytes() + self.waiting_bytes + self.streams.values().map(of).sum::<usize>()
    }

    /// Forgets requests that haven't started, as the client has gone. Once the running calls have
    /// completed, [`Socket::rollbacks`] is final.
    pub fn abandon(&mut self) {
        self.streams.values_mut().for_each(|stream| stream.queue.clear());
    }

    /// The requests that end the transactions that are still open.
    pub fn rollbacks(&self) -> impl Iterator<Item = SqlRequest> {
        self.streams.values().filter_map(Stream::rollback)
    }

    /// Whether a batch has run whose results the client has yet to fetch.
    pub fn has_unread_cursor(&self) -> bool {
        self.streams.values().any(Stream::has_unread_cursor)
    }

    /// Clients send on without waiting. After a mere error, what follows would run the other text,
    /// join the other stream's transaction, or read the other cursor's rows.
    fn refuse_id_in_use(&self, request: &read::Request) -> Result<()> {
        let (field, id) = match request.kind {
            RequestKind::StoreSql => ("sql_id", request.sql_id.filter(|id| self.stored.has(*id))),
            RequestKind::OpenStream => {
                ("stream_id", request.stream_id.filter(|id| self.stream_ids.contains_key(id)))
            }
            RequestKind::OpenCursor => {
                ("cursor_id", request.cursor_id.filter(|id| self.cursor_ids.contains_key(id)))
            }
            _ => return Ok(()),
        };
        id.map_or(Ok(()), |id| Err(in_use(field, id)))
    }

    /// Returns the type of the response if it is due at once, and otherwise queues the request.
    fn accept(
        &mut self,
        request_id: i32,
        request: read::Request,
        bytes: usize,
    ) -> Result<Option<&'static str>> {
        let mut expansion = Expansion::default();
        let (key, task) = match request.kind {
            RequestKind::StoreSql => return self.stored.store(request).map(|()| Some("store_sql")),
            RequestKind::CloseSql => {
                return self.stored.close(&request).map(|()| Some("close_sql"));
            }
            RequestKind::OpenStream => {
                self.open_stream(required(request.stream_id, "stream_id")?)?;
                return Ok(Some("open_stream"));
            }
            RequestKind::CloseStream => {
                let Some(key) = self.stream_ids.remove(&required(request.stream_id, "stream_id")?)
                else {
                    return Ok(Some("close_stream"));
                };
                self.cursor_ids.retain(|_, owner| *owner != key);
                (key, Task::Close)
            }
            RequestKind::OpenCursor => {
                let key = self.stream_key(request.stream_id)?;
                let batch = expansion.batch(required(request.batch, "batch")?, &self.stored)?;
                self.open_cursor(required(request.cursor_id, "cursor_id")?, key)?;
                (key, Task::OpenCursor(batch))
            }
            RequestKind::FetchCursor => {
                let id = required(request.cursor_id, "cursor_id")?;
                let key = *self.cursor_ids.get(&id).ok_or_else(|| not_open("cursor", id))?;
                (key, Task::FetchCursor { max_count: required(request.max_count, "max_count")? })
            }
            RequestKind::CloseCursor => {
                match self.cursor_ids.remove(&required(request.cursor_id, "cursor_id")?) {
                    Some(key) => (key, Task::CloseCursor),
                    None => return Ok(Some("close_cursor")),
                }
            }
            _ => {
                let key = self.stream_key(request.stream_id)?;
                (key, Task::Run(expansion.command(request, &self.stored)?))
            }
        };
        self.enqueue(key, Job { request_id, bytes: bytes + expansion.sql_bytes, task });
        Ok(None)
    }

    fn stream_key(&self, id: Option<i32>) -> Result<StreamKey> {
        let id = required(id, "stream_id")?;
        self.stream_ids.get(&id).copied().ok_or_else(|| match self.refused_ids.contains(&id) {
            true => too_many_streams(),
            false => not_open("stream", id),
        })
    }

    fn open_stream(&mut self, id: i32) -> Result<()> {
        self.refused_ids.retain(|it| *it != id);
        if self.stream_ids.len() >= STREAMS {
            self.refused_ids.push_front(id);
            self.refused_ids.truncate(STREAMS);
            return Err(too_many_streams());
        }
        self.last_key.0 += 1;
        self.stream_ids.insert(id, self.last_key);
        self.streams.insert(self.last_key, Stream::default());
        Ok(())
    }

    fn open_cursor(&mut self, id: i32, key: StreamKey) -> Result<()> {
        if self.cursor_ids.values().any(|owner| *owner == key) {
            return Err(malformed("that stream has a cursor open already: close it first"));
        }
        self.cursor_ids.insert(id, key);
        Ok(())
    }

    fn enqueue(&mut self, key: StreamKey, job: Job) {
        let is_crowded = self.holds(OVERLOADS.0);
        self.waiting += 1;
        self.waiting_bytes += job.bytes;
        let stream = self.streams.get_mut(&key).expect("an id names a stream");
        let is_refused = is_crowded
            && stream.is_idle()
            && !stream.is_in_transaction()
            && matches!(job.task, Task::Run(_) | Task::OpenCursor(_));
        stream.queue.push_back(job);
        if is_refused {
            stream.start();
            return self.finish(key, Err(crowded()));
        }
        self.advance(key);
    }

    fn advance(&mut self, key: StreamKey) {
        while let Some(stream) = self.streams.get(&key) {
            let mut refusal = None;
            if stream.is_about_to_open_cursor() {
                let opening = self.streams.values().filter(|it| it.is_opening_cursor()).count();
                // The others may be waiting for this stream's transaction to end.
                if opening >= OPENING_CURSORS && !stream.is_in_transaction() {
                    if !self.held_back.contains(&key) {
                        self.held_back.push_back(key);
                    }
                    return;
                }
                refusal = self.check_cursor_room().err();
            }
            let Some(progress) = self.streams.get_mut(&key).and_then(Stream::start) else { return };
            match progress {
                Progress::Call(_) if let Some(error) = refusal => self.finish(key, Err(error)),
                Progress::Call(request) => self.actions.push_back(Action::Call(key, request)),
                Progress::Done(job, response) => self.conclude(key, &job, response),
            }
        }
    }

    fn check_cursor_room(&self) -> Result<()> {
        if self.streams.values().map(|stream| stream.cursor_bytes).sum::<usize>() <= REPLY_BYTES {
            return Ok(());
        }
        Err(Code::TooLarge.error(format!(
            "this connection's cursors hold over {} MiB of rows: close some",
            REPLY_BYTES >> 20
        )))
    }

    fn finish(&mut self, key: StreamKey, reply: Result<SqlReply>) {
        let stream = self.streams.get_mut(&key).expect("a stream outlives its calls");
        let (job, response) = stream.finish(reply, self.is_pooled);
        self.conclude(key, &job, response);
    }

    fn conclude(&mut self, key: StreamKey, job: &Started, response: Response) {
        self.waiting -= 1;
        self.waiting_bytes -= job.bytes;
        if job.ends_stream {
            self.streams.remove(&key);
        }
        self.respond(job.request_id, response);
    }

    fn respond(&mut self, request_id: i32, response: Response) {
        self.actions.push_back(Action::Send(Message(Content::Response(request_id, response))));
    }
}

fn too_many_streams() -> Error {
    Code::TooLarge.error(format!("a connection is limited to {STREAMS} streams: close some"))
}

fn crowded() -> Error {
    Code::Unavailable
        .error("too much is waiting on this connection, so this did not run: try again shortly")
}

fn not_open(what: &str, id: i32) -> Error {
    Code::BadRequest.error(format!("{what} {id} is not open: open it first"))
}
