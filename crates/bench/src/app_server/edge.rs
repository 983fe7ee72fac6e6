//! An app server's one connection to an edge, and how that has fared. The times are the package's.

use super::{Message, Reply};
use crate::fleet::Failure;
use crate::http::{CANT_CONNECT, Endpoint, REPLY_TIME};
use anyhow::{Context, Result, anyhow};
use bytes::Bytes;
use h2::client::SendRequest;
use std::cell::{Cell, RefCell};
use std::future::poll_fn;
use std::pin::{Pin, pin};
use std::rc::{Rc, Weak};
use std::task::{Poll, Waker};
use std::time::{Duration, Instant};
use tidewater_net::gathering::Gathering;
use tokio::task::{JoinHandle, spawn_local};
use tokio::time::{sleep, timeout};

const WINDOW_BYTES: u32 = 16 << 20;
const DIAL_TIME: Duration = Duration::from_secs(5);
/// The gap between two dials grows while they fail, unless a request has nowhere else to go.
const DIAL_GAPS: [Duration; 2] = [Duration::from_millis(200), Duration::from_secs(5)];
/// After a failure, others are preferred for as long as that failure took, within these.
const SHUNS: [Duration; 2] = [Duration::from_secs(1), Duration::from_secs(15)];
const TICK: Duration = Duration::from_millis(100);
const PING_AFTER: Duration = Duration::from_millis(200);
/// After this much silence, new requests go elsewhere.
const SILENT: Duration = Duration::from_millis(700);

pub struct Edge {
    pub region: String,
    endpoint: Endpoint,
    connection: RefCell<Option<Rc<Connection>>>,
    is_dialling: Cell<bool>,
    dialled: Cell<Option<Instant>>,
    dial_gap: Cell<Duration>,
    shunned_until: Cell<Option<Instant>>,
}

struct Connection {
    sender: RefCell<SendRequest<Bytes>>,
    waiting: Cell<usize>,
    /// Counted in ticks, so that a stall of this process is not taken for the edge's.
    silence: Cell<Duration>,
}

impl Edge {
    pub fn new(region: &str, endpoint: &Endpoint) -> Rc<Self> {
        Rc::new(Self {
            region: region.into(),
            endpoint: endpoint.speaking_http2(),
            connection: RefCell::default(),
            is_dialling: false.into(),
            dialled: None.into(),
            dial_gap: DIAL_GAPS[0].into(),
            shunned_until: None.into(),
        })
    }

    pub fn node(&self) -> u64 {
        self.endpoint.node
    }

    pub fn is_answering(&self) -> bool {
        self.open().is_some_and(|connection| connection.silence.get() < SILENT)
    }

    pub fn is_sound(&self) -> bool {
        !self.connection.borrow().as_ref().is_some_and(|connection| connection.is_full())
            && self.shunned_until.get().is_none_or(|until| Instant::now() >= until)
    }

    fn open(&self) -> Option<Rc<Connection>> {
        self.connection.borrow().clone().filter(|connection| connection.is_open())
    }

    /// No request waits for the dial.
    pub fn dial_if_due(self: &Rc<Self>, is_urgent: bool) -> Option<JoinHandle<()>> {
        let gap = if is_urgent { DIAL_GAPS[0] } else { self.dial_gap.get() };
        let is_due =
            self.open().is_none() && self.dialled.get().is_none_or(|at| at.elapsed() >= gap);
        if !is_due || self.is_dialling.replace(true) {
            return None;
        }
        let edge = self.clone();
        Some(spawn_local(async move {
            let mut gap = DIAL_GAPS[0];
            match timeout(DIAL_TIME, Connection::dial(&edge.endpoint)).await {
                Ok(Ok(connection)) => *edge.connection.borrow_mut() = Some(connection),
                _ => gap = edge.dial_gap.get().mul_f64(rand::random_range(1.5..2.5)),
            }
            edge.dial_gap.set(gap.min(DIAL_GAPS[1]));
            edge.dialled.set(Some(Instant::now()));
            edge.is_dialling.set(false);
        }))
    }

    /// One try, which is given up once the edge has been silent for `silence`.
    pub async fn send(&self, message: &Message, silence: Duration) -> Result<Reply, Failure> {
        let closed = || Failure::Refused(format!("{CANT_CONNECT}: the connection has closed"));
        let (connection, start) = (self.connection.borrow().clone(), Instant::now());
        let connection = connection.ok_or_else(closed)?;
        connection.waiting.update(|count| count + 1);
        let mut exchange = pin!(connection.exchange(&self.endpoint, message));
        let reply = loop {
            match timeout(TICK, &mut exchange).await {
                Ok(reply) => break reply,
                Err(_) if connection.silence.get() < silence && start.elapsed() < REPLY_TIME => {}
                Err(_) => break Err(anyhow!("{} gave no reply in time", self.endpoint.url)),
            }
        };
        connection.waiting.update(|count| count - 1);
        if !reply.as_ref().is_ok_and(|reply| reply.status <= 500) {
            self.shunned_until
                .set(Some(Instant::now() + start.elapsed().clamp(SHUNS[0], SHUNS[1])));
        }
        reply.map_err(|error| Failure::Unknown(format!("{error:#}")))
    }
}

impl Connection {
    async fn dial(endpoint: &Endpoint) -> Result<Rc<Self>> {
        let socket = Gathering::new(endpoint.dial().await?);
        let (sender, mut frames) = h2::client::Builder::new()
            .initial_window_size(WINDOW_BYTES)
            .initial_connection_window_size(WINDOW_BYTES)
            .handshake(socket.clone())
            .await?;
        let connection =
            Rc::new(Self { sender: sender.into(), waiting: 0.into(), silence: Cell::default() });
        spawn_local(count_silence(
            Rc::downgrade(&connection),
            frames.ping_pong().context("pings")?,
        ));
        spawn_local(poll_fn(move |cx| {
            let has_ended = Pin::new(&mut frames).poll(cx).is_ready()
                || matches!(socket.poll_send(cx), Poll::Ready(Err(_)));
            if has_ended { Poll::Ready(()) } else { Poll::Pending }
        }));
        Ok(connection)
    }

    /// It takes no more requests once its edge has said that it is stopping.
    fn is_open(&self) -> bool {
        let mut context = std::task::Context::from_waker(Waker::noop());
        !matches!(self.sender.borrow_mut().poll_ready(&mut context), Poll::Ready(Err(_)))
            && self.silence.get() < REPLY_TIME
    }

    fn is_full(&self) -> bool {
        self.waiting.get() >= self.sender.borrow().current_max_send_streams()
    }

    async fn exchange(&self, endpoint: &Endpoint, message: &Message) -> Result<Reply> {
        let mut request = http::Request::post([&*endpoint.url, &message.path].concat());
        if let Some(authorization) = &endpoint.authorization {
            request = request.header("tidewater-authorization", authorization);
        }
        if let Some(key) = message.key {
            let mut key = http::HeaderValue::try_from(key.to_string())?;
            key.set_sensitive(true);
            request = request.header("idempotency-key", key);
        }
        let request = request.header("content-length", message.body.len()).body(())?;
        let mut sender = self.sender.borrow().clone();
        let (response, mut stream) = sender.send_request(request, false)?;
        stream.send_data(message.body.clone(), true)?;
        let (head, mut stream) = response.await?.into_parts();
        self.silence.take();
        let mut pieces = Vec::new();
        while let Some(piece) = stream.data().await.transpose()? {
            stream.flow_control().release_capacity(piece.len())?;
            pieces.push(piece);
        }
        let body = if pieces.len() == 1 { pieces.pop() } else { Some(pieces.concat().into()) };
        let leader = head.headers.get("tidewater-leader");
        let leader = leader.and_then(|id| id.to_str().ok()?.parse().ok());
        Ok(Reply { status: head.status.as_u16(), body: body.context("a body")?, leader })
    }
}

/// Pings tell a stalled edge from a slow request. It ends with its connection.
async fn count_silence(connection: Weak<Connection>, mut pings: h2::PingPong) -> Option<()> {
    let tick = |is_pinging: bool| {
        let connection = connection.upgrade()?;
        let is_awaited = is_pinging || connection.waiting.get() > 0;
        connection.silence.update(|time| if is_awaited { time + TICK } else { Duration::ZERO });
        Some(connection.silence.get())
    };
    loop {
        sleep(TICK).await;
        if tick(false)? >= PING_AFTER {
            let mut pong = pin!(pings.ping(h2::Ping::opaque()));
            while timeout(TICK, &mut pong).await.is_err() {
                tick(true)?;
            }
            connection.upgrade()?.silence.take();
        }
    }
}
