//! A WebSocket with one Hrana stream on it, which lasts through failovers, moves and releases.

use anyhow::{Context, Result};
use serde_json::{Value, json};
use std::io::{Read, Write};
use std::net::TcpStream;
use std::sync::Arc;
use tidewater_dev::{Client, Failure};
use tokio_tungstenite::tungstenite::{self, Message, WebSocket, client::IntoClientRequest};

pub type Tls = Arc<rustls::ClientConfig>;

trait Wire: Read + Write {}
impl<T: Read + Write> Wire for T {}

pub struct Socket {
    wire: WebSocket<Box<dyn Wire>>,
    /// A socket that has failed, or whose stream may be stuck in a transaction, is not used again.
    pub is_spent: bool,
}

impl Socket {
    /// With the client's token, headers and timeout. A failure has applied nothing.
    pub fn open(client: &Client, path: &str, tls: Option<&Tls>) -> Result<Self, Failure> {
        let open = || -> Result<Self> {
            let mut socket = Self { wire: connect(client, path, tls)?, is_spent: false };
            socket.exchange(&json!({"type": "hello", "jwt": null}))?;
            socket.ask(json!({"type": "open_stream"}))?;
            Ok(socket)
        };
        open().map_err(|error| no_answer("UNAVAILABLE", &error))
    }

    /// Sends a request on the stream, and returns the message that answers it.
    pub fn ask(&mut self, mut request: Value) -> Result<Value, Failure> {
        request["stream_id"] = json!(1);
        let reply = self.exchange(&json!({"type": "request", "request_id": 1, "request": request}));
        self.is_spent |= reply.is_err();
        reply.map_err(|error| no_answer("OUTCOME_UNKNOWN", &error))
    }

    fn exchange(&mut self, message: &Value) -> Result<Value> {
        anyhow::ensure!(!self.is_spent, "the socket is spent");
        self.wire.send(Message::text(message.to_string()))?;
        loop {
            if let Message::Text(text) = self.wire.read()? {
                return Ok(serde_json::from_str(&text)?);
            }
        }
    }
}

fn connect(client: &Client, path: &str, tls: Option<&Tls>) -> Result<WebSocket<Box<dyn Wire>>> {
    let like = client.prepare(reqwest::Method::GET, path).build()?;
    let (url, timeout) = (like.url(), *like.timeout().context("a client has a timeout")?);
    let address = url.socket_addrs(|| None)?.pop().context("the node has no address")?;
    let tcp = TcpStream::connect_timeout(&address, timeout)?;
    tcp.set_nodelay(true)?;
    tcp.set_read_timeout(Some(timeout))?;
    tcp.set_write_timeout(Some(timeout))?;
    let wire: Box<dyn Wire> = match tls {
        None => Box::new(tcp),
        Some(tls) => {
            let host = url.host_str().unwrap_or_default().to_string().try_into()?;
            let session = rustls::ClientConnection::new(tls.clone(), host)?;
            Box::new(rustls::StreamOwned::new(session, tcp))
        }
    };
    let mut request = url.as_str().replacen("http", "ws", 1).into_client_request()?;
    request.headers_mut().extend(like.headers().clone());
    request.headers_mut().insert("sec-websocket-protocol", "hrana3".parse()?);
    let opened = tungstenite::client(request, wire).map_err(|error| anyhow::anyhow!("{error}"))?;
    Ok(opened.0)
}

fn no_answer(code: &str, error: &anyhow::Error) -> Failure {
    Failure { status: 0, code: code.into(), message: format!("{error:#}") }
}
