//! A request's body: bounded in size and time, and read to its end even if the request is refused.
//!
//! Closing a connection with input unread resets it, so a client that is still sending would see a
//! broken pipe instead of the refusal, and couldn't tell that nothing ran.

use crate::admission::Held;
use crate::http2::StreamBody;
use axum::BoxError;
use bytes::Bytes;
use futures::FutureExt;
use http_body_util::{BodyExt, Either, Limited};
use hyper::body::{Body, Frame, Incoming, SizeHint};
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::Duration;
use tidewater_model::limits::REQUEST_BYTES;
use tidewater_model::{Code, Error, Result};
use tokio::time::{Instant, Sleep, sleep, timeout};

pub const STALL_TIME: Duration = Duration::from_secs(10);
const WHOLE_TIME: Duration = Duration::from_secs(120);
/// Once this much has come, room is made for all the rest, so that no large copy holds the thread.
const RESERVE_AFTER_BYTES: usize = 2 << 20;
const DISCARD_BYTES: usize = 8 * REQUEST_BYTES;
/// A refused body is read this far, and for this long, for the baton at its start.
const OPENING_BYTES: usize = 64 << 10;
const OPENING_TIME: Duration = Duration::from_secs(1);

pub struct RequestBody {
    /// `None` once it has ended.
    rest: Option<Either<Incoming, StreamBody>>,
    /// All of it once it has been read, or else its start.
    seen: Bytes,
    /// Set while its reader waits for its next piece.
    pause: Option<Pause>,
    /// Whether it has had to wait for other bodies on its connection.
    has_queued: bool,
}

struct Pause {
    began: Instant,
    alarm: Pin<Box<Sleep>>,
    /// What its connection had brought of all bodies when the alarm was set.
    bytes_of_all: u64,
}

impl RequestBody {
    pub fn new(body: Incoming) -> Self {
        Self::of(Either::Left(body))
    }

    pub fn of_stream(body: StreamBody) -> Self {
        Self::of(Either::Right(body))
    }

    fn of(body: Either<Incoming, StreamBody>) -> Self {
        Self { rest: Some(body), seen: Bytes::new(), pause: None, has_queued: false }
    }

    /// All of it, counted against `held`.
    pub async fn read(&mut self, held: &mut Held<'_>) -> Result<Bytes> {
        if self.size_hint().lower() > REQUEST_BYTES as u64 {
            return Err(too_large());
        }
        // Most bodies come with their headers, and need no timer.
        let first = self.next_piece(held).now_or_never().transpose()?.flatten().unwrap_or_default();
        if self.is_end_stream() {
            self.seen = first.clone();
            return Ok(first);
        }
        let rest = async {
            let mut whole = Vec::from(first);
            while let Some(piece) = self.next_piece(held).await? {
                if whole.len() >= RESERVE_AFTER_BYTES {
                    whole.reserve(piece.len() + self.size_hint().lower() as usize);
                }
                whole.extend_from_slice(&piece);
            }
            self.seen = whole.into();
            Ok(self.seen.clone())
        };
        let read = Box::pin(timeout(WHOLE_TIME, rest)).await;
        read.map_err(|_| self.too_slow())?
    }

    /// Ends once a pause has been too long. An HTTP/2 client may send its bodies one after another, so
    /// a body has not stalled while its connection brings others.
    fn poll_stall(&mut self, cx: &mut Context<'_>) -> Poll<()> {
        let bytes_of_all = match &self.rest {
            Some(Either::Right(stream)) => stream.bytes_of_all_bodies(),
            _ => 0,
        };
        let pause = self.pause.get_or_insert_with(|| Pause {
            began: Instant::now(),
            alarm: Box::pin(sleep(STALL_TIME)),
            bytes_of_all,
        });
        loop {
            ready!(pause.alarm.as_mut().poll(cx));
            if pause.bytes_of_all == bytes_of_all || pause.began.elapsed() >= WHOLE_TIME {
                self.pause = None;
                return Poll::Ready(());
            }
            (pause.bytes_of_all, self.has_queued) = (bytes_of_all, true);
            pause.alarm.as_mut().reset(Instant::now() + STALL_TIME);
        }
    }

    fn too_slow(&self) -> Error {
        match self.has_queued {
            false => Code::BadRequest.error("the request's body came too slowly: send it again"),
            true => Code::Unavailable.error(
                "the request's body waited too long behind others on its connection, and nothing \
                 ran: send fewer at once",
            ),
        }
    }

    /// For a request that is refused: all of its body if that has been read, or else its start.
    pub async fn opening(&mut self) -> Bytes {
        let more = async {
            while self.seen.len() < OPENING_BYTES
                && let Some(Ok(frame)) = self.frame().await
            {
                self.note_start(&frame.into_data().unwrap_or_default());
            }
        };
        let _ = timeout(OPENING_TIME, more).await;
        self.seen.clone()
    }

    /// Frees all but the start of what has been read.
    pub fn keep_only_opening(&mut self) {
        if self.seen.len() > OPENING_BYTES {
            self.seen = Bytes::copy_from_slice(&self.seen[..OPENING_BYTES]);
        }
    }

    fn note_start(&mut self, piece: &Bytes) {
        let wanted = piece.slice(..piece.len().min(OPENING_BYTES.saturating_sub(self.seen.len())));
        if self.seen.is_empty() {
            self.seen = wanted;
        } else if !wanted.is_empty() {
            self.seen = [&self.seen[..], &wanted].concat().into();
        }
    }

    async fn next_piece(&mut self, held: &mut Held<'_>) -> Result<Option<Bytes>> {
        let Some(frame) = self.frame().await else { return Ok(None) };
        let frame = frame.map_err(|error| match error.downcast::<Error>() {
            Ok(error) => *error,
            Err(error) => {
                Code::BadRequest.error(format!("the request's body was cut short: {error}"))
            }
        })?;
        let piece = frame.into_data().unwrap_or_default();
        self.note_start(&piece);
        if held.bytes() + piece.len() > REQUEST_BYTES {
            return Err(too_large());
        }
        held.grow(piece.len())?;
        Ok(Some(piece))
    }
}

impl Body for RequestBody {
    type Data = Bytes;
    type Error = BoxError;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, BoxError>>> {
        let Some(body) = &mut self.rest else { return Poll::Ready(None) };
        let Poll::Ready(frame) = Pin::new(body).poll_frame(cx) else {
            return self.poll_stall(cx).map(|()| Some(Err(self.too_slow().into())));
        };
        self.pause = None;
        self.rest.take_if(|_| !matches!(frame, Some(Ok(_))));
        Poll::Ready(frame)
    }

    fn is_end_stream(&self) -> bool {
        self.rest.as_ref().is_none_or(Body::is_end_stream)
    }

    fn size_hint(&self) -> SizeHint {
        self.rest.as_ref().map_or(SizeHint::with_exact(0), Body::size_hint)
    }
}

impl Drop for RequestBody {
    fn drop(&mut self) {
        if let Some(body) = self.rest.take_if(|body| !body.is_end_stream()) {
            let mut body = Limited::new(body, DISCARD_BYTES);
            let discard = async move { while let Some(Ok(_)) = body.frame().await {} };
            tokio::spawn(timeout(STALL_TIME, discard));
        }
    }
}

pub fn too_large() -> Error {
    Code::TooLarge.error(format!(
        "a request is limited to {} MiB: split it, or use an interactive transaction. A sync \
         client splits its pushes by `pushOperationsThreshold`",
        REQUEST_BYTES >> 20
    ))
}
