//! An app server's one connection to an edge, and how that has fared. The times are the package's.

use super::direct::Direct;
use super::http2::Http2;
use super::message::{Message, Reply};
use super::standing::Standing;
use super::watch::{SILENT, TICK, Watch};
use crate::clients::ClientKind;
use crate::fleet::Failure;
use crate::http::{CANT_CONNECT, Endpoint, REPLY_TIME};
use anyhow::{Result, anyhow};
use std::cell::{Cell, RefCell};
use std::pin::pin;
use std::rc::Rc;
use std::time::{Duration, Instant};
use tokio::task::{JoinHandle, spawn_local};
use tokio::time::timeout;

const DIAL_TIME: Duration = Duration::from_secs(5);
/// The gap between two dials grows while they fail, unless a request has nowhere else to go.
const DIAL_GAPS: [Duration; 2] = [Duration::from_millis(200), Duration::from_secs(5)];
/// After a failure, others are preferred for as long as that failure took, within these.
const SHUNS: [Duration; 2] = [Duration::from_secs(1), Duration::from_secs(15)];

pub struct Edge {
    pub region: String,
    pub standing: Standing,
    endpoint: Endpoint,
    kind: ClientKind,
    connection: RefCell<Option<Rc<Connection>>>,
    is_dialling: Cell<bool>,
    dialled: Cell<Option<Instant>>,
    dial_gap: Cell<Duration>,
    shunned_until: Cell<Option<Instant>>,
}

enum Connection {
    Direct(Direct),
    Http2(Http2),
}

impl Edge {
    pub fn new(region: &str, endpoint: &Endpoint, kind: ClientKind) -> Rc<Self> {
        Rc::new(Self {
            region: region.into(),
            standing: Standing::default(),
            endpoint: endpoint.clone(),
            kind,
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
        self.open().is_some_and(|connection| connection.watch().silence.get() < SILENT)
    }

    pub fn is_sound(&self) -> bool {
        !self.connection.borrow().as_ref().is_some_and(|connection| connection.is_full())
            && !self.standing.is_aside()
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
            match timeout(DIAL_TIME, Connection::dial(&edge.endpoint, edge.kind)).await {
                Ok(Ok(connection)) => *edge.connection.borrow_mut() = Some(connection.into()),
                _ => gap = edge.dial_gap.get().mul_f64(rand::random_range(1.5..2.5)),
            }
            edge.dial_gap.set(gap.min(DIAL_GAPS[1]));
            edge.dialled.set(Some(Instant::now()));
            edge.is_dialling.set(false);
        }))
    }

    /// One try, which is given up once the edge has been silent for `silence`.
    pub async fn send(&self, message: &Message<'_>, silence: Duration) -> Result<Reply, Failure> {
        let closed = || Failure::Refused(format!("{CANT_CONNECT}: the connection has closed"));
        let (connection, start) = (self.connection.borrow().clone(), Instant::now());
        let connection = connection.ok_or_else(closed)?;
        let watch = connection.watch();
        watch.waiting.update(|count| count + 1);
        let mut exchange = pin!(connection.exchange(&self.endpoint, message));
        let reply = loop {
            match timeout(TICK, &mut exchange).await {
                Ok(reply) => break reply,
                Err(_) if watch.silence.get() < silence && start.elapsed() < REPLY_TIME => {}
                Err(_) => break Err(anyhow!("{} gave no reply in time", self.endpoint.url)),
            }
        };
        watch.waiting.update(|count| count - 1);
        let reply = reply.transpose().ok_or_else(closed)?;
        if !reply.as_ref().is_ok_and(|reply| reply.status <= 500 || reply.is_overloaded()) {
            self.shunned_until
                .set(Some(Instant::now() + start.elapsed().clamp(SHUNS[0], SHUNS[1])));
        }
        if !reply.as_ref().is_ok_and(|reply| reply.status != 504) {
            self.standing.set_aside();
        }
        reply.map_err(|error| Failure::Unknown(format!("{error:#}")))
    }
}

impl Connection {
    /// As in the package, HTTP/2 serves where an edge lacks the direct protocol.
    async fn dial(endpoint: &Endpoint, kind: ClientKind) -> Result<Self> {
        if kind != ClientKind::Http2
            && let Some(direct) = Direct::dial(endpoint, kind == ClientKind::Direct).await?
        {
            return Ok(Self::Direct(direct));
        }
        Ok(Self::Http2(Http2::dial(endpoint).await?))
    }

    fn watch(&self) -> &Watch {
        let (Self::Direct(Direct { watch, .. }) | Self::Http2(Http2 { watch, .. })) = self;
        watch
    }

    fn is_open(&self) -> bool {
        let is_open = match self {
            Self::Direct(direct) => direct.is_open(),
            Self::Http2(http2) => http2.is_open(),
        };
        is_open && self.watch().silence.get() < REPLY_TIME
    }

    fn is_full(&self) -> bool {
        match self {
            Self::Direct(direct) => direct.is_full(),
            Self::Http2(http2) => http2.is_full(),
        }
    }

    /// `None` if the request was not sent.
    async fn exchange(&self, endpoint: &Endpoint, message: &Message<'_>) -> Result<Option<Reply>> {
        match self {
            Self::Direct(direct) => direct.exchange(message).await,
            Self::Http2(http2) => Box::pin(http2.exchange(endpoint, message)).await.map(Some),
        }
    }
}
