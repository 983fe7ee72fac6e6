//! A blocking client of the direct protocol, on a WebSocket library that the edge doesn't use for it.

use serde_json::Value as Json;
use std::collections::{HashMap, VecDeque};
use std::io::{Read, Write};
use std::net::TcpStream;
use std::time::Duration;
use tidewater_direct::*;
use tidewater_model::{NodeId, Value};
use tokio_tungstenite::tungstenite::client::{ClientRequestBuilder, client};
use tokio_tungstenite::tungstenite::{Error, HandshakeError, Message, WebSocket};

pub struct Direct<S = TcpStream> {
    pub socket: WebSocket<S>,
    /// The frames that the next read sends first.
    pub unsent: Vec<u8>,
    /// The slot and the key that requests name.
    pub token: u16,
    pub key: String,
    pub has_heard_closing: bool,
    last_id: u32,
    columns: HashMap<u16, Vec<u8>>,
    partial: HashMap<u32, Reply>,
    whole: VecDeque<Reply>,
}

#[derive(Debug, Default)]
pub struct Reply {
    pub id: u32,
    pub status: u16,
    pub leader: Option<NodeId>,
    pub position: String,
    is_rows: bool,
    body: Vec<u8>,
    /// For each statement, its columns' JSON, its count of changes and its values.
    pub rows: Vec<(Json, u64, Vec<Value>)>,
}

impl Reply {
    pub fn json(&self) -> Json {
        assert!(!self.is_rows, "{self:?}");
        serde_json::from_slice(&self.body).unwrap()
    }

    pub fn code(&self) -> String {
        if self.is_rows { "OK".into() } else { self.json()["code"].as_str().unwrap_or("OK").into() }
    }

    /// Those of its last statement.
    pub fn values(&self) -> &[Value] {
        &self.rows.last().unwrap_or_else(|| panic!("{}", self.json())).2
    }
}

pub fn dial(url: &str) -> TcpStream {
    let socket = TcpStream::connect(url.split_once("//").unwrap().1).unwrap();
    socket.set_read_timeout(Some(Duration::from_secs(60))).unwrap();
    socket.set_nodelay(true).unwrap();
    socket
}

pub fn sql(text: &str) -> Statement<'_> {
    Statement::new(Sql::Text(text), Vec::new())
}

impl Direct {
    pub fn open(url: &str) -> Self {
        Self::over(dial(url), url, None).unwrap()
    }
}

impl<S: Read + Write> Direct<S> {
    /// The error is the status of a refusal.
    pub fn over(stream: S, url: &str, origin: Option<&str>) -> std::result::Result<Self, u16> {
        let url = format!("{}{PATH}", url.replacen("http", "ws", 1));
        let request =
            ClientRequestBuilder::new(url.parse().unwrap()).with_sub_protocol(SUBPROTOCOL);
        let request =
            origin.into_iter().fold(request, |it, origin| it.with_header("origin", origin));
        let socket = match client(request, stream) {
            Ok((socket, _)) => socket,
            Err(HandshakeError::Failure(Error::Http(reply))) => return Err(reply.status().into()),
            Err(error) => panic!("{error}"),
        };
        let (unsent, key, columns, partial, whole) = Default::default();
        let (token, last_id, has_heard_closing) = (0, 0, false);
        Ok(Self { socket, unsent, token, key, has_heard_closing, last_id, columns, partial, whole })
    }

    pub fn put(&mut self, frame: FromClient<'_>) {
        frame.put(&mut self.unsent);
    }

    pub fn use_token(&mut self, slot: u16, token: &str) {
        self.put(FromClient::Token { slot, token });
        self.token = slot;
    }

    pub fn send(&mut self) {
        if !self.unsent.is_empty() {
            self.socket.send(Message::binary(std::mem::take(&mut self.unsent))).unwrap();
        }
    }

    fn start(&mut self, path: &str, frame: impl FnOnce(Head<'_>, &mut Vec<u8>)) -> u32 {
        self.last_id += 1;
        let (id, token) = (self.last_id, self.token);
        frame(Head { id, token, key: &self.key, path, headers: Vec::new() }, &mut self.unsent);
        id
    }

    pub fn start_post(&mut self, path: &str, body: &Json) -> u32 {
        let body = body.to_string();
        self.start(path, |head, out| FromClient::Post { head, body: body.as_bytes() }.put(out))
    }

    pub fn start_run(&mut self, db: &str, mode: Mode, statements: Vec<Statement<'_>>) -> u32 {
        let path = format!("/db/{db}/");
        self.start(&path, |head, out| FromClient::Run { head, mode, statements }.put(out))
    }

    pub fn post(&mut self, path: &str, body: &Json) -> Reply {
        let id = self.start_post(path, body);
        self.only_reply(id)
    }

    pub fn batch(&mut self, db: &str, mode: Mode, statements: Vec<Statement<'_>>) -> Reply {
        let id = self.start_run(db, mode, statements);
        self.only_reply(id)
    }

    pub fn run(&mut self, db: &str, text: &str) -> Reply {
        self.batch(db, Mode::Alone, vec![sql(text)])
    }

    fn only_reply(&mut self, id: u32) -> Reply {
        let reply = self.next_reply();
        assert_eq!(reply.id, id);
        reply
    }

    pub fn next_reply(&mut self) -> Reply {
        while self.whole.is_empty() {
            self.read().unwrap();
        }
        self.whole.pop_front().unwrap()
    }

    /// The code and the reason with which the edge closes it.
    pub fn end(&mut self) -> (u16, String) {
        std::iter::repeat_with(|| self.read()).find_map(|it| it.err()).unwrap()
    }

    pub fn read(&mut self) -> std::result::Result<(), (u16, String)> {
        self.send();
        match self.socket.read().map_err(|error| (0, error.to_string()))? {
            Message::Binary(message) => {
                assert!(message.len() <= EDGE_MESSAGE_BYTES);
                let mut rest = &message[..];
                while !rest.is_empty() {
                    self.take(FromEdge::take(&mut rest).unwrap().unwrap());
                }
            }
            Message::Close(Some(frame)) => {
                return Err((frame.code.into(), frame.reason.to_string()));
            }
            _ => {}
        }
        Ok(())
    }

    fn take(&mut self, frame: FromEdge<'_>) {
        let (mut reply, body, has_more) = match frame {
            FromEdge::Columns { slot, json } => {
                return drop(self.columns.insert(slot, json.into()));
            }
            FromEdge::Closing => return self.has_heard_closing = true,
            FromEdge::BrokenOff { id } => panic!("reply {id} broke off"),
            FromEdge::More { id, has_more, body } => {
                (self.partial.remove(&id).unwrap(), body, has_more)
            }
            FromEdge::Reply { head, body } => {
                let ReplyHead { id, status, leader, is_rows, .. } = head;
                let position = head.position.into();
                (
                    Reply { id, status, leader, position, is_rows, ..Reply::default() },
                    body,
                    head.has_more,
                )
            }
        };
        reply.body.extend_from_slice(body);
        if has_more {
            return assert!(self.partial.insert(reply.id, reply).is_none());
        }
        let mut rest = if reply.is_rows { &reply.body[..] } else { &[] };
        while !rest.is_empty() {
            let rows = StatementRows::take(&mut rest).unwrap();
            let columns = match rows.columns {
                Columns::Slot(slot) => &self.columns[&slot],
                Columns::Json(json) => json,
            };
            let values = rows.values().map(|value| value.unwrap().to_value()).collect();
            reply.rows.push((serde_json::from_slice(columns).unwrap(), rows.affected, values));
        }
        self.whole.push_back(reply);
    }
}
