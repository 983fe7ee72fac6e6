//! Takes one stream's request to the door, and calls it off if its client does.

use super::places::Place;
use super::reply::{self, Respond};
use crate::body::RequestBody;
use crate::database::Reply;
use crate::headers::Headers;
use crate::listener::BUFFER_BYTES;
use crate::{respond, seats};
use axum::response::Response;
use bytes::Bytes;
use h2::RecvStream;
use hyper::body::{Body, Frame, SizeHint};
use hyper::header::{CONTENT_LENGTH, EXPECT, HOST, HeaderValue};
use hyper::http::request::Parts;
use hyper::{Method, Request, StatusCode, Uri, Version};
use std::future::poll_fn;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll, Waker, ready};

/// A body that has come in more frames than this is read as one that is still arriving.
const FRAMES_OF_A_WHOLE_BODY: usize = 4;

/// A request whose headers have come.
pub struct Exchange {
    head: Parts,
    body: StreamBody,
    pub answering: Answering,
}

/// The way back to a request's client.
pub struct Answering {
    respond: Respond,
    uri: Uri,
    is_head: bool,
    place: Arc<Place>,
}

impl Exchange {
    pub(super) fn new(
        request: Request<RecvStream>,
        mut respond: Respond,
        place: Arc<Place>,
    ) -> Self {
        let (head, stream) = request.into_parts();
        if head.headers.contains_key(EXPECT) {
            let mut go_on = hyper::Response::new(());
            *go_on.status_mut() = StatusCode::CONTINUE;
            let _ = respond.send_informational(go_on);
        }
        let mut body = StreamBody::new(&head, stream, place.clone());
        let (uri, is_head) = (head.uri.clone(), head.method == Method::HEAD);
        body.is_whole = head.method == Method::POST
            && uri.path().starts_with("/db/")
            && !crate::database::is_of_sync(uri.path())
            && body.has_come_whole();
        Self { head, body, answering: Answering { respond, uri, is_head, place } }
    }

    /// Its path, headers and body, if it is a `POST` to a database that has all come, from no web page.
    pub fn as_plain(&self) -> Option<(&str, Headers<'_>, &[u8])> {
        as_plain(&self.head, &self.body)
    }

    pub async fn answer(self) {
        let Self { head, body, mut answering } = self;
        let place = answering.place.clone();
        let response = tokio::select! {
            biased;
            _ = poll_fn(|cx| answering.respond.poll_reset(cx)) => return,
            response = through_door(head, body, &place) => response,
        };
        if let Some(rest) = answering.begin(response) {
            Box::pin(rest).await;
        }
    }
}

impl Answering {
    pub fn id(&self) -> u32 {
        self.respond.stream_id().as_u32()
    }

    /// Whether its client has called it off. If not, `cx` is woken when it does.
    pub fn is_reset(&mut self, cx: &mut Context<'_>) -> bool {
        self.respond.poll_reset(cx).is_ready()
    }

    /// Sends what it can at once, and gives the sending of any rest.
    pub fn begin(self, response: Response) -> Option<impl Future<Output = ()> + Send> {
        let Self { respond, uri, is_head, place } = self;
        let rest = reply::begin(respond, response, is_head, &place.among.backlog)?;
        Some(async move { rest.send(uri.path(), &place.among.backlog).await })
    }
}

pub fn response(reply: tidewater_model::Result<Reply>) -> Response {
    reply.map_or_else(|error| respond::error(&error), Response::from)
}

fn as_plain<'a>(head: &'a Parts, body: &'a StreamBody) -> Option<(&'a str, Headers<'a>, &'a [u8])> {
    let mut headers = body.is_whole.then(|| Headers::from(&head.headers))?;
    headers.host = head.uri.authority().map(|it| it.as_str().as_bytes()).or(headers.host);
    headers.origin.is_none().then(|| (head.uri.path(), headers, &body.ahead[..]))
}

async fn through_door(head: Parts, body: StreamBody, place: &Place) -> Response {
    let door = &place.among.door;
    let Some(seat) = &place.among.seat else { return respond::error(&seats::none_is_free()) };
    if let Some((path, headers, body)) = as_plain(&head, &body) {
        return response(door.answer_plain(path, &headers, body).await);
    }
    let request = Request::from_parts(as_in_http1(head), RequestBody::of_stream(body));
    Box::pin(door.answer(request, seat.clone())).await
}

/// Routes look for `Host`, and the proxy passes requests on as they are.
fn as_in_http1(mut head: Parts) -> Parts {
    let host = head.uri.authority().and_then(|it| HeaderValue::try_from(it.as_str()).ok());
    if let Some(host) = host {
        head.headers.insert(HOST, host);
    }
    head.uri = head.uri.path_and_query().cloned().map(Uri::from).unwrap_or_default();
    head.version = Version::HTTP_11;
    head
}

pub struct StreamBody {
    stream: RecvStream,
    /// Taken from the stream, and not yet handed on.
    ahead: Bytes,
    /// Whether it is that of a `POST` to a database, and is all in `ahead`.
    is_whole: bool,
    /// What its `Content-Length` says is still to be handed on.
    left: Option<u64>,
    /// A refused body is read to its end after the reply has left.
    place: Arc<Place>,
}

impl StreamBody {
    fn new(head: &Parts, stream: RecvStream, place: Arc<Place>) -> Self {
        let left = head.headers.get(CONTENT_LENGTH).and_then(|it| it.to_str().ok()?.parse().ok());
        Self { stream, ahead: Bytes::new(), is_whole: false, left, place }
    }

    pub fn bytes_of_all_bodies(&self) -> u64 {
        self.place.among.body_bytes.load(Relaxed)
    }

    /// Whether all of it is in `ahead` now. An error stays in the stream for the next reader.
    fn has_come_whole(&mut self) -> bool {
        for _ in 0..FRAMES_OF_A_WHOLE_BODY {
            let piece = self.poll_piece(&mut Context::from_waker(Waker::noop()));
            let Poll::Ready(Some(Ok(piece))) = piece else { break };
            if self.ahead.is_empty() {
                self.ahead = piece;
            } else if !piece.is_empty() {
                self.ahead = [&self.ahead[..], &piece].concat().into();
            }
            if self.stream.is_end_stream() {
                return self.ahead.len() <= BUFFER_BYTES;
            }
        }
        false
    }

    fn poll_piece(&mut self, cx: &mut Context<'_>) -> Poll<Option<Result<Bytes, h2::Error>>> {
        let piece = ready!(self.stream.poll_data(cx));
        if let Some(Ok(piece)) = &piece {
            let _ = self.stream.flow_control().release_capacity(piece.len());
            self.place.among.body_bytes.fetch_add(piece.len() as u64, Relaxed);
        }
        Poll::Ready(piece)
    }
}

impl Body for StreamBody {
    type Data = Bytes;
    type Error = h2::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, h2::Error>>> {
        let piece = match std::mem::take(&mut self.ahead) {
            ahead if ahead.is_empty() => ready!(self.poll_piece(cx)),
            ahead => Some(Ok(ahead)),
        };
        if let (Some(Ok(piece)), Some(left)) = (&piece, &mut self.left) {
            *left = left.saturating_sub(piece.len() as u64);
        }
        Poll::Ready(piece.map(|piece| piece.map(Frame::data)))
    }

    fn is_end_stream(&self) -> bool {
        self.ahead.is_empty() && self.stream.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        self.left.map_or_else(SizeHint::default, SizeHint::with_exact)
    }
}
