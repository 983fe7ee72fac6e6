//! Hands a reply to its connection: whole if there is room, and otherwise as its client reads it.
//!
//! A reply that has to wait counts against the node's memory, however small it is. If that memory is
//! wanted, or its client has stopped reading, its stream is reset and the connection goes on.

use crate::admission::NO_DATABASE;
use crate::stall::WRITE_STALL_TIME;
use crate::unsent::{COUNTED_BYTES, Unsent};
use axum::body::Body;
use axum::response::Response;
use bytes::{Buf, Bytes};
use futures::FutureExt;
use h2::{Reason, SendStream};
use http_body_util::BodyExt;
use hyper::StatusCode;
use hyper::body::Body as _;
use hyper::header::{CONTENT_LENGTH, DATE};
use std::future::poll_fn;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use tokio::sync::oneshot;
use tokio::time::timeout;

/// What a connection may hold uncounted.
const BACKLOG_BYTES: usize = 2 * COUNTED_BYTES;
const PIECE_BYTES: usize = 64 << 10;

pub type Respond = h2::server::SendResponse<Piece>;

/// What a connection has yet to write, and how it gets on.
#[derive(Default)]
pub struct Backlog {
    bytes: AtomicUsize,
    /// What it has written of replies that had to wait. They share the link, so each may get on only seldom.
    progress: AtomicUsize,
}

/// Some of a reply. The connection drops it once it has written it.
pub struct Piece {
    bytes: Bytes,
    length: usize,
    backlog: Arc<Backlog>,
    written: Option<oneshot::Sender<()>>,
}

/// A body that is still to be sent.
pub struct Rest {
    stream: SendStream<Piece>,
    body: Body,
}

/// Sends the headers, and the body too if it is small and the client keeps up.
pub fn begin(
    mut respond: Respond,
    response: Response,
    is_head: bool,
    backlog: &Arc<Backlog>,
) -> Option<Rest> {
    let (mut head, mut body) = response.into_parts();
    let (length, is_empty) = (body.size_hint().exact(), is_head || body.is_end_stream());
    let has_length = !matches!(head.status, StatusCode::NO_CONTENT | StatusCode::NOT_MODIFIED);
    if let Some(length) = length.filter(|_| has_length) {
        head.headers.entry(CONTENT_LENGTH).or_insert_with(|| length.into());
    }
    head.headers.insert(DATE, crate::respond::with_date(Clone::clone));
    let stream = respond.send_response(hyper::Response::from_parts(head, ()), is_empty);
    let mut stream = stream.ok().filter(|_| !is_empty)?;
    if length.is_some_and(|length| backlog.bytes.load(Relaxed) + length as usize <= BACKLOG_BYTES)
        && let Some(frame) = body.frame().now_or_never()
    {
        let (bytes, is_last) = (frame?.ok()?.into_data().ok()?, body.is_end_stream());
        stream.send_data(Piece::new(bytes, backlog, None), is_last).ok().filter(|()| !is_last)?;
    }
    Some(Rest { stream, body })
}

impl Rest {
    /// A body that breaks off ends in a reset, so no client takes a part for the whole.
    pub async fn send(mut self, path: &str, backlog: &Arc<Backlog>) {
        let database = path.strip_prefix("/db/").and_then(|rest| rest.split('/').next());
        let unsent = Unsent::new(database.unwrap_or(NO_DATABASE));
        // Larger replies have been counted by whoever made them.
        unsent.recount(0, COUNTED_BYTES.min(self.body.size_hint().lower() as usize));
        let sent = tokio::select! {
            biased;
            sent = self.send_pieces(backlog) => sent,
            _ = unsent.revoked() => None,
        };
        if sent.is_none() {
            self.stream.send_reset(Reason::INTERNAL_ERROR);
        }
    }

    async fn send_pieces(&mut self, backlog: &Arc<Backlog>) -> Option<()> {
        let (mut bytes, mut has_ended) = (Bytes::new(), false);
        while !(has_ended && bytes.is_empty()) {
            if bytes.is_empty() {
                let frame = unless_reset(&mut self.stream, self.body.frame()).await?;
                has_ended = frame.is_none() || self.body.is_end_stream();
                let frame = frame.transpose().ok()?;
                bytes = frame.and_then(|frame| frame.into_data().ok()).unwrap_or_default();
            }
            if bytes.is_empty() && !has_ended {
                continue;
            }
            let (written, is_written) = oneshot::channel();
            let piece = bytes.split_to(bytes.len().min(PIECE_BYTES));
            let piece = Piece::new(piece, backlog, Some(written));
            self.stream.send_data(piece, has_ended && bytes.is_empty()).ok()?;
            unless_reset(&mut self.stream, backlog.unless_stalled(is_written)).await??;
        }
        Some(())
    }
}

impl Backlog {
    async fn unless_stalled(&self, mut is_written: oneshot::Receiver<()>) -> Option<()> {
        loop {
            let before = self.progress.load(Relaxed);
            match timeout(WRITE_STALL_TIME, &mut is_written).await {
                Ok(_) => return Some(()),
                Err(_) if self.progress.load(Relaxed) == before => return None,
                Err(_) => {}
            }
        }
    }
}

async fn unless_reset<T>(
    stream: &mut SendStream<Piece>,
    step: impl Future<Output = T>,
) -> Option<T> {
    tokio::select! {
        biased;
        done = step => Some(done),
        _ = poll_fn(|cx| stream.poll_reset(cx)) => None,
    }
}

impl Piece {
    fn new(bytes: Bytes, backlog: &Arc<Backlog>, written: Option<oneshot::Sender<()>>) -> Self {
        backlog.bytes.fetch_add(bytes.len(), Relaxed);
        Self { length: bytes.len(), bytes, backlog: backlog.clone(), written }
    }
}

impl Drop for Piece {
    fn drop(&mut self) {
        self.backlog.bytes.fetch_sub(self.length, Relaxed);
    }
}

impl Buf for Piece {
    fn remaining(&self) -> usize {
        self.bytes.len()
    }

    fn chunk(&self) -> &[u8] {
        &self.bytes
    }

    fn advance(&mut self, count: usize) {
        self.bytes.advance(count);
        if self.written.is_some() {
            self.backlog.progress.fetch_add(count, Relaxed);
        }
    }
}
