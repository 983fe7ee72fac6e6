//! A WebSocket with one Hrana stream on it, which lasts through failovers, moves and releases.

use crate::record::failure;
use anyhow::{Context, Result};
use std::io::{Read, Write};
use std::net::TcpStream;
use std::sync::Arc;
use tidewater_dev::hrana::{Answer, Outcome, Request, hello, on_socket};
use tidewater_dev::{Client, Failure};
use tokio_tungstenite::tungstenite::{
    self, Message, Utf8Bytes, WebSocket, client::IntoClientRequest,
};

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
            socket.exchange(hello(None))?;
            socket.exchange(on_socket(&Request::OpenStream))?;
            Ok(socket)
        };
        open().map_err(|error| failure("UNAVAILABLE", format!("{error:#}")))
    }

    pub fn ask(&mut self, request: &Request<'_>) -> Result<Answer, Failure> {
        let reply = self.exchange(on_socket(request));
        self.is_spent |= reply.is_err();
        let reply = reply.map_err(|error| failure("OUTCOME_UNKNOWN", format!("{error:#}")))?;
        Outcome::parse(reply.as_bytes())?.answer()
    }

    fn exchange(&mut self, message: String) -> Result<Utf8Bytes> {
        anyhow::ensure!(!self.is_spent, "the socket is spent");
        self.wire.send(Message::text(message))?;
        loop {
            if let Message::Text(text) = self.wire.read()? {
                return Ok(text);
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
            let host =
                tidewater_model::hosts::bare_host(url.host_str().unwrap_or_default()).try_into()?;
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
