//! An app server's connection of the direct protocol to an edge.

use super::message::{Form, Message, Reply, count_columns};
use super::watch::Watch;
use crate::http::{Endpoint, Stream};
use crate::rows::Cell;
use anyhow::{Context, Result, bail};
use bytes::BytesMut;
use rustc_hash::FxHashMap;
use std::cell::RefCell;
use std::rc::Rc;
use tidewater_direct::websocket::{self, Reader};
use tidewater_direct::{
    CLIENT_MESSAGE_BYTES, FromClient, FromEdge, Head, Mode, PATH, SLOT_BYTES, SLOTS, SUBPROTOCOL,
    Sql, Statement,
};
use tidewater_model::Value;
use tokio::io::{AsyncReadExt, AsyncWriteExt, ReadHalf, WriteHalf};
use tokio::sync::{Notify, Semaphore, oneshot};
use tokio_tungstenite::tungstenite::{self, ClientRequestBuilder};

const CALLS_AT_ONCE: usize = 900;
const READ_BYTES: usize = 64 << 10;
/// It leaves room for the token, and for the statements of one more request.
const STATEMENT_BYTES: usize = SLOT_BYTES / 4 * 3;
const TOKEN_SLOT: u16 = 1;

pub struct Direct {
    shared: Rc<Shared>,
    turns: Semaphore,
    has_token: bool,
    pub watch: Rc<Watch>,
    task: tokio::task::JoinHandle<()>,
}

#[derive(Default)]
struct Shared {
    state: RefCell<State>,
    has_output: Notify,
    has_pong: Notify,
}

#[derive(Default)]
struct State {
    /// Whether it sends statements and gets rows, as the package's client does, or else JSON.
    is_binary: bool,
    /// Those that will leave together in the next message.
    frames: Vec<u8>,
    messages: BytesMut,
    calls: FxHashMap<u32, Call>,
    last_id: u32,
    statements: FxHashMap<Box<str>, u16>,
    statement_bytes: usize,
    widths: Rc<Vec<usize>>,
    is_closing: bool,
}

struct Call {
    caller: oneshot::Sender<Reply>,
    /// What has come of a reply that is sent in several frames.
    partial: Option<(Reply, Vec<u8>)>,
}

impl Direct {
    /// `None` if the edge lacks the protocol.
    pub async fn dial(endpoint: &Endpoint, is_binary: bool) -> Result<Option<Self>> {
        let url = endpoint.url.replacen("http", "ws", 1) + PATH;
        let request = ClientRequestBuilder::new(url.parse()?).with_sub_protocol(SUBPROTOCOL);
        let socket = match tokio_tungstenite::client_async(request, endpoint.dial().await?).await {
            Ok((socket, _)) => socket.into_inner(),
            Err(tungstenite::Error::Http(_)) => return Ok(None),
            Err(error) => return Err(error.into()),
        };
        let state = State { is_binary, ..State::default() }.into();
        let shared = Rc::new(Shared { state, ..Shared::default() });
        if let Some(authorization) = &endpoint.authorization {
            let token = authorization.to_str()?.trim_start_matches("Bearer ");
            FromClient::Token { slot: TOKEN_SLOT, token }
                .put(&mut shared.state.borrow_mut().frames);
        }
        let pinged = shared.clone();
        let watch = Watch::start(async move || {
            pinged.send(websocket::Message::Ping(&[]));
            pinged.has_pong.notified().await;
        });
        let task = tokio::task::spawn_local(shared.clone().run(socket, watch.clone()));
        let (turns, has_token) = (Semaphore::new(CALLS_AT_ONCE), endpoint.authorization.is_some());
        Ok(Some(Self { shared, turns, has_token, watch, task }))
    }

    pub fn is_open(&self) -> bool {
        !self.shared.state.borrow().is_closing
    }

    pub fn is_full(&self) -> bool {
        self.turns.available_permits() == 0
    }

    /// `None` if the connection closed before the request was sent.
    pub async fn exchange(&self, message: &Message<'_>) -> Result<Option<Reply>> {
        let _turn = self.turns.acquire().await?;
        if !self.is_open() {
            return Ok(None);
        }
        let (caller, reply) = oneshot::channel();
        let _sent = Sent(&self.shared, self.put(message, caller));
        self.shared.has_output.notify_one();
        reply.await.map(Some).context("the reply broke off")
    }

    fn put(&self, message: &Message<'_>, caller: oneshot::Sender<Reply>) -> u32 {
        let state = &mut *self.shared.state.borrow_mut();
        state.last_id += 1;
        let (id, mut key) = (state.last_id, uuid::Uuid::encode_buffer());
        state.calls.insert(id, Call { caller, partial: None });
        let key = message.key.map_or("", |it| it.hyphenated().encode_lower(&mut key));
        let token = if self.has_token { TOKEN_SLOT } else { 0 };
        let head = Head { id, token, key, path: &message.path, headers: Vec::new() };
        if state.is_binary {
            state.make_room_for(message.statements.len());
            let statement = |(sql, cells): &(&str, Vec<Cell>)| {
                let args = Vec::from_iter(cells.iter().map(to_value));
                Statement::new(Sql::Slot(state.slot_of(sql)), args)
            };
            let statements = Vec::from_iter(message.statements.iter().map(statement));
            let mode = if statements.len() == 1 { Mode::Alone } else { Mode::Write };
            FromClient::Run { head, mode, statements }.put(&mut state.frames);
        } else {
            let head = Head { path: &message.pipeline_path(), ..head };
            FromClient::Post { head, body: &message.pipeline() }.put(&mut state.frames);
        }
        if state.frames.len() > CLIENT_MESSAGE_BYTES / 4 {
            state.end_message();
        }
        id
    }
}

impl Drop for Direct {
    fn drop(&mut self) {
        self.task.abort();
    }
}

/// Cancels a request that is given up.
struct Sent<'a>(&'a Shared, u32);

impl Drop for Sent<'_> {
    fn drop(&mut self) {
        let state = &mut *self.0.state.borrow_mut();
        if state.calls.remove(&self.1).is_some() {
            FromClient::Cancel { id: self.1 }.put(&mut state.frames);
            self.0.has_output.notify_one();
        }
    }
}

impl Shared {
    async fn run(self: Rc<Self>, socket: Box<dyn Stream>, watch: Rc<Watch>) {
        let (reader, writer) = tokio::io::split(socket);
        tokio::select! {
            _ = self.write(writer) => {}
            _ = self.read(reader, &watch) => {}
        }
        let state = &mut *self.state.borrow_mut();
        state.is_closing = true;
        state.calls.clear();
    }

    fn send(&self, message: websocket::Message<&[u8]>) {
        message.put(&mut self.state.borrow_mut().messages, Some(rand::random()));
        self.has_output.notify_one();
    }

    async fn write(&self, mut socket: WriteHalf<Box<dyn Stream>>) -> Result<()> {
        loop {
            self.has_output.notified().await;
            self.state.borrow_mut().end_message();
            let messages = self.state.borrow_mut().messages.split();
            socket.write_all(&messages).await?;
            socket.flush().await?;
        }
    }

    /// It ends when the edge is closing, and has answered all.
    async fn read(&self, mut socket: ReadHalf<Box<dyn Stream>>, watch: &Watch) -> Result<()> {
        let (mut input, mut reader) = (BytesMut::new(), Reader::of_edge());
        while !self.state.borrow().is_done() {
            if input.capacity() - input.len() < READ_BYTES / 4 {
                input.reserve(READ_BYTES);
            }
            if socket.read_buf(&mut input).await? == 0 {
                break;
            }
            watch.silence.take();
            while let Some(message) = reader.take(&mut input)? {
                match message {
                    websocket::Message::Binary(frames) => self.state.borrow_mut().take(frames)?,
                    websocket::Message::Ping(bytes) => self.send(websocket::Message::Pong(&bytes)),
                    websocket::Message::Pong(_) => self.has_pong.notify_one(),
                    websocket::Message::Close(_) => bail!("the edge has closed the connection"),
                }
            }
        }
        Ok(())
    }
}

impl State {
    fn is_done(&self) -> bool {
        self.is_closing && self.calls.is_empty()
    }

    fn end_message(&mut self) {
        if !self.frames.is_empty() {
            let message = websocket::Message::Binary(&*self.frames);
            message.put(&mut self.messages, Some(rand::random()));
            self.frames.clear();
        }
    }

    /// The package drops the oldest statements. This drops them all, which only long runs need.
    fn make_room_for(&mut self, count: usize) {
        if self.statement_bytes > STATEMENT_BYTES || self.statements.len() + count > SLOTS.into() {
            for (_, slot) in self.statements.drain() {
                FromClient::Sql { slot, text: "" }.put(&mut self.frames);
            }
            self.statement_bytes = 0;
        }
    }

    fn slot_of(&mut self, text: &str) -> u16 {
        self.statements.get(text).copied().unwrap_or_else(|| {
            let slot = self.statements.len() as u16 + 1;
            self.statements.insert(text.into(), slot);
            self.statement_bytes += text.len();
            FromClient::Sql { slot, text }.put(&mut self.frames);
            slot
        })
    }

    fn take(&mut self, message: BytesMut) -> Result<()> {
        let message = message.freeze();
        let mut rest = &*message;
        while !rest.is_empty() {
            match FromEdge::take(&mut rest)? {
                Some(FromEdge::Reply { head, body }) => {
                    let reply = Reply {
                        status: head.status,
                        body: message.slice_ref(body),
                        leader: head.leader.map(|node| node.0.into()),
                        form: match (head.is_rows, self.is_binary) {
                            (true, _) => Form::Rows(self.widths.clone()),
                            (false, true) => Form::FailedStatement,
                            (false, false) => Form::Pipeline,
                        },
                    };
                    match self.calls.get_mut(&head.id) {
                        Some(call) if head.has_more => call.partial = Some((reply, body.into())),
                        _ => self.answer(head.id, reply),
                    }
                }
                Some(FromEdge::More { id, has_more, body }) => self.take_more(id, has_more, body),
                Some(FromEdge::Columns { slot, json }) => {
                    let (widths, slot) = (Rc::make_mut(&mut self.widths), usize::from(slot));
                    widths.resize(widths.len().max(slot + 1), 0);
                    widths[slot] = count_columns(json)?;
                }
                Some(FromEdge::BrokenOff { id }) => drop(self.calls.remove(&id)),
                Some(FromEdge::Closing) => self.is_closing = true,
                None => {}
            }
        }
        Ok(())
    }

    fn take_more(&mut self, id: u32, has_more: bool, body: &[u8]) {
        let Some(Call { partial, .. }) = self.calls.get_mut(&id) else { return };
        partial.iter_mut().for_each(|(_, whole)| whole.extend_from_slice(body));
        if let Some((reply, whole)) = partial.take_if(|_| !has_more) {
            self.answer(id, Reply { body: whole.into(), ..reply });
        }
    }

    fn answer(&mut self, id: u32, reply: Reply) {
        if let Some(call) = self.calls.remove(&id) {
            let _ = call.caller.send(reply);
        }
    }
}

fn to_value(cell: &Cell<'_>) -> Value {
    match cell {
        Cell::Null => Value::Null,
        Cell::Integer(n) => Value::Integer(*n),
        Cell::Real(x) => Value::Real(*x),
        Cell::Text(text) => Value::Text(text.as_bytes().into()),
        Cell::Blob(_) | Cell::RawText(_) => unreachable!("the benchmark writes only valid text"),
    }
}
