//! An app server's HTTP/2 connection to an edge.

use super::message::{Form, Message, Reply};
use super::watch::Watch;
use crate::http::Endpoint;
use anyhow::{Context, Result};
use bytes::Bytes;
use h2::client::SendRequest;
use std::cell::RefCell;
use std::future::poll_fn;
use std::pin::Pin;
use std::rc::Rc;
use std::task::{Poll, Waker};
use tidewater_net::gathering::Gathering;

const WINDOW_BYTES: u32 = 16 << 20;

pub struct Http2 {
    sender: RefCell<SendRequest<Bytes>>,
    pub watch: Rc<Watch>,
}

impl Http2 {
    pub async fn dial(endpoint: &Endpoint) -> Result<Self> {
        let socket = Gathering::new(endpoint.speaking_http2().dial().await?);
        let (sender, mut frames) = h2::client::Builder::new()
            .initial_window_size(WINDOW_BYTES)
            .initial_connection_window_size(WINDOW_BYTES)
            .handshake(socket.clone())
            .await?;
        let mut pings = frames.ping_pong().context("pings")?;
        tokio::task::spawn_local(poll_fn(move |cx| {
            let has_ended = Pin::new(&mut frames).poll(cx).is_ready()
                || matches!(socket.poll_send(cx), Poll::Ready(Err(_)));
            if has_ended { Poll::Ready(()) } else { Poll::Pending }
        }));
        let watch = Watch::start(async move || drop(pings.ping(h2::Ping::opaque()).await));
        Ok(Self { sender: sender.into(), watch })
    }

    /// It takes no more requests once its edge has said that it is stopping.
    pub fn is_open(&self) -> bool {
        let mut context = std::task::Context::from_waker(Waker::noop());
        !matches!(self.sender.borrow_mut().poll_ready(&mut context), Poll::Ready(Err(_)))
    }

    pub fn is_full(&self) -> bool {
        self.watch.waiting.get() >= self.sender.borrow().current_max_send_streams()
    }

    pub async fn exchange(&self, endpoint: &Endpoint, message: &Message<'_>) -> Result<Reply> {
        let mut request = http::Request::post(endpoint.url.clone() + &message.pipeline_path());
        if let Some(authorization) = &endpoint.authorization {
            request = request.header("tidewater-authorization", authorization);
        }
        if let Some(key) = message.key {
            let mut key = http::HeaderValue::try_from(key.to_string())?;
            key.set_sensitive(true);
            request = request.header("idempotency-key", key);
        }
        let body = message.pipeline();
        let request = request.header("content-length", body.len()).body(())?;
        let mut sender = self.sender.borrow().clone();
        let (response, mut stream) = sender.send_request(request, false)?;
        stream.send_data(body.into(), true)?;
        let (head, mut stream) = response.await?.into_parts();
        self.watch.silence.take();
        let mut pieces = Vec::new();
        while let Some(piece) = stream.data().await.transpose()? {
            stream.flow_control().release_capacity(piece.len())?;
            pieces.push(piece);
        }
        let body = if pieces.len() == 1 { pieces.pop() } else { Some(pieces.concat().into()) };
        let leader = head.headers.get("tidewater-leader");
        let leader = leader.and_then(|id| id.to_str().ok()?.parse().ok());
        let (status, body) = (head.status.as_u16(), body.context("a body")?);
        Ok(Reply { status, body, leader, form: Form::Pipeline })
    }
}
