//! Keep-alive HTTP/1.1 connections to one node, one request at a time on each.
//!
//! The generator shares its machine with the servers, so it does no more than it must.

use crate::fleet::Failure;
use anyhow::{Context, Result, ensure};
use futures::FutureExt;
use rustls::pki_types::ServerName;
use std::cell::RefCell;
use std::io::Write;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::sync::Semaphore;
use tokio_rustls::TlsConnector;

/// Starts the message of a request that reached no server.
pub const CANT_CONNECT: &str = "can't connect";
const DIALS_AT_ONCE: usize = 2;
pub const REPLY_TIME: Duration = Duration::from_secs(30);
/// A server may be closing a connection that has idled longer.
const IDLE_TIME: Duration = Duration::from_secs(10);

#[derive(Clone)]
pub struct Endpoint {
    pub url: String,
    /// The id by which replies name it, or 0.
    pub node: u64,
    pub authorization: Option<http::HeaderValue>,
    host: String,
    port: u16,
    tls: Option<TlsConnector>,
    headers: String,
}

impl Endpoint {
    pub fn new(url: &str, token: Option<&str>, authority: Option<&Path>) -> Result<Self> {
        let uri: http::Uri = url.parse()?;
        let host = uri.host().context("a URL needs a host")?.to_owned();
        let tls = (uri.scheme_str() == Some("https")).then(|| connector(authority)).transpose()?;
        let port = uri.port_u16().unwrap_or(if tls.is_some() { 443 } else { 80 });
        let mut headers = format!("host: {host}:{port}\r\ncontent-type: application/json\r\n");
        headers.extend(token.map(|token| format!("authorization: Bearer {token}\r\n")));
        Ok(Self {
            url: url.into(),
            node: 0,
            authorization: token.map(|token| format!("Bearer {token}").try_into()).transpose()?,
            host: tidewater_model::hosts::bare_host(&host),
            port,
            tls,
            headers,
        })
    }

    pub fn with_header(&self, name: &str, value: &str) -> Self {
        Self { headers: format!("{}{name}: {value}\r\n", self.headers), ..self.clone() }
    }

    pub fn of_node(self, node: u64) -> Self {
        Self { node, ..self }
    }

    pub fn speaking_http2(&self) -> Self {
        let tls = self.tls.as_ref().map(|tls| {
            let mut config = Arc::unwrap_or_clone(tls.config().clone());
            config.alpn_protocols = vec!["h2".into()];
            Arc::new(config).into()
        });
        Self { tls, ..self.clone() }
    }

    async fn connect(&self) -> Result<Connection> {
        let stream = self.dial().await?;
        Ok(Connection {
            stream,
            buffer: Vec::with_capacity(4096),
            used: Instant::now(),
            is_last: false,
            leader: None,
        })
    }

    pub async fn dial(&self) -> Result<Box<dyn Stream>> {
        let socket = tokio::net::TcpStream::connect((self.host.as_str(), self.port)).await?;
        socket.set_nodelay(true)?;
        Ok(match &self.tls {
            Some(tls) => {
                Box::new(tls.connect(ServerName::try_from(self.host.clone())?, socket).await?)
            }
            None => Box::new(socket),
        })
    }
}

fn connector(authority: Option<&Path>) -> Result<TlsConnector> {
    Ok(tidewater_net::tls::trusting(authority.context("an https URL needs --ca")?)?.into())
}

pub trait Stream: AsyncRead + AsyncWrite + Unpin {}
impl<T: AsyncRead + AsyncWrite + Unpin> Stream for T {}

struct Connection {
    stream: Box<dyn Stream>,
    buffer: Vec<u8>,
    used: Instant,
    /// The server has said that it takes no more requests here.
    is_last: bool,
    /// The node that the last reply named.
    leader: Option<u64>,
}

impl Connection {
    fn is_usable(&mut self) -> bool {
        !self.is_last
            && self.used.elapsed() < IDLE_TIME
            && tokio::task::unconstrained(self.stream.read_u8()).now_or_never().is_none()
    }

    /// Sends the buffer and reads the reply into it. Returns the status and where the body starts.
    async fn exchange(&mut self) -> Result<(u16, usize)> {
        self.stream.write_all(&self.buffer).await?;
        self.stream.flush().await?;
        self.buffer.clear();
        let (status, start, length) = loop {
            self.read_more().await?;
            let mut headers = [httparse::EMPTY_HEADER; 16];
            let mut head = httparse::Response::new(&mut headers);
            if let httparse::Status::Complete(start) = head.parse(&self.buffer)? {
                let closes = |h: &httparse::Header| h.name == "connection" && h.value == b"close";
                self.is_last = head.headers.iter().any(closes);
                let number = |name: &str| {
                    let found = head.headers.iter().find(|h| h.name.eq_ignore_ascii_case(name));
                    found.map(|h| String::from_utf8_lossy(h.value).parse::<usize>())
                };
                self.leader = number("tidewater-leader").and_then(Result::ok).map(|id| id as u64);
                let length = number("content-length");
                break (head.code.unwrap_or(0), start, length.transpose()?);
            }
        };
        match length {
            Some(length) => self.read_up_to(start + length).await?,
            None => self.read_chunks(start).await?,
        }
        self.used = Instant::now();
        Ok((status, start))
    }

    /// Reads a chunked body, and leaves only its content in the buffer from `end` on.
    async fn read_chunks(&mut self, mut end: usize) -> Result<()> {
        loop {
            let size =
                httparse::parse_chunk_size(&self.buffer[end..]).ok().context("a bad chunk")?;
            let httparse::Status::Complete((skip, size)) = size else {
                self.read_more().await?;
                continue;
            };
            self.buffer.drain(end..end + skip);
            end += size as usize;
            self.read_up_to(end + 2).await?;
            self.buffer.drain(end..end + 2);
            if size == 0 {
                return Ok(());
            }
        }
    }

    async fn read_up_to(&mut self, length: usize) -> Result<()> {
        while self.buffer.len() < length {
            self.read_more().await?;
        }
        Ok(())
    }

    async fn read_more(&mut self) -> Result<()> {
        self.buffer.reserve(2048);
        ensure!(self.stream.read_buf(&mut self.buffer).await? > 0, "the connection was closed");
        Ok(())
    }
}

pub struct Pool {
    endpoint: Endpoint,
    idle: RefCell<Vec<Connection>>,
    permits: Semaphore,
    dials: Semaphore,
}

impl Pool {
    pub fn new(endpoint: Endpoint, connections: usize) -> Self {
        let (permits, dials) = (Semaphore::new(connections), Semaphore::new(DIALS_AT_ONCE));
        Self { endpoint, idle: RefCell::default(), permits, dials }
    }

    /// Opens connections ahead of the traffic, if the node is up.
    pub async fn warm(&self, connections: usize) {
        for _ in 0..connections {
            let connected = tokio::time::timeout(Duration::from_secs(2), self.endpoint.connect());
            let Ok(Ok(connection)) = connected.await else { return };
            self.idle.borrow_mut().push(connection);
        }
    }

    /// Few are dialled at once. Otherwise a short stall makes every waiting request open its own
    /// connection, and that storm causes a long one.
    async fn take(&self) -> Result<Connection, String> {
        let idle = || {
            let mut idle = self.idle.borrow_mut();
            std::iter::from_fn(|| idle.pop()).find_map(|mut it| it.is_usable().then_some(it))
        };
        if let Some(connection) = idle() {
            return Ok(connection);
        }
        let _dialling = self.dials.acquire().await;
        match idle() {
            Some(connection) => Ok(connection),
            None => within_time(self.endpoint.connect()).await,
        }
    }

    pub async fn post<T>(
        &self,
        path: std::fmt::Arguments<'_>,
        body: &[u8],
        on_reply: impl FnOnce(Result<(u16, &[u8]), Failure>) -> T,
    ) -> T {
        self.post_with_key(path, None, body, on_reply).await
    }

    /// The node that ran this request, if it succeeded.
    pub async fn leader_of(&self, path: std::fmt::Arguments<'_>, body: &[u8]) -> Option<u64> {
        let has_run = self.post(path, body, |reply| matches!(reply, Ok((200, _)))).await;
        // Its connection has just been put back.
        self.idle.borrow().last()?.leader.filter(|_| has_run)
    }

    pub async fn post_with_key<T>(
        &self,
        path: std::fmt::Arguments<'_>,
        idempotency_key: Option<uuid::Uuid>,
        body: &[u8],
        on_reply: impl FnOnce(Result<(u16, &[u8]), Failure>) -> T,
    ) -> T {
        let _permit = self.permits.acquire().await;
        let mut connection = match self.take().await {
            Ok(connection) => connection,
            Err(message) => {
                return on_reply(Err(Failure::Refused(format!("{CANT_CONNECT}: {message}"))));
            }
        };
        let (buffer, headers, length) =
            (&mut connection.buffer, &self.endpoint.headers, body.len());
        buffer.clear();
        let _ = write!(buffer, "POST {path} HTTP/1.1\r\n{headers}");
        if let Some(key) = idempotency_key {
            let _ = write!(buffer, "idempotency-key: {key}\r\n");
        }
        let _ = write!(buffer, "content-length: {length}\r\n\r\n");
        buffer.extend_from_slice(body);
        match within_time(connection.exchange()).await {
            Ok((status, start)) => {
                let value = on_reply(Ok((status, &connection.buffer[start..])));
                self.idle.borrow_mut().push(connection);
                value
            }
            Err(message) => {
                // Its other connections are most likely dead too.
                self.idle.borrow_mut().clear();
                on_reply(Err(Failure::Unknown(message)))
            }
        }
    }
}

pub async fn within_time<T>(step: impl Future<Output = Result<T>>) -> Result<T, String> {
    let outcome = tokio::time::timeout(REPLY_TIME, step).await;
    outcome.unwrap_or_else(|elapsed| Err(elapsed.into())).map_err(|error| format!("{error:#}"))
}
