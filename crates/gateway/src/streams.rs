//! What all streams of server-sent events share: a limit on their number, heartbeats, and an end once
//! their token no longer holds or the node stops.

use crate::seats::{Seat, connection_limit};
use axum::body::{Body, BodyDataStream, Bytes};
use axum::response::Response;
use futures::{StreamExt, stream};
use hyper::HeaderMap;
use hyper::header::{ACCEPT, CACHE_CONTROL, CONTENT_TYPE, HeaderValue};
use std::sync::Arc;
use std::time::Duration;
use tidewater_auth::Authority;
use tidewater_live::events::{self, MEDIA_TYPE};
use tidewater_model::{Code, Error, Result};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, watch};

/// Proxies close a connection that is silent for much longer.
const HEARTBEAT_TIME: Duration = Duration::from_secs(15);
const HEARTBEAT: Bytes = Bytes::from_static(b":\n\n");
const LOOK_FOR_REVOCATIONS_EVERY: Duration = Duration::from_millis(500);

pub struct Streams {
    authority: Authority,
    free: Arc<Semaphore>,
    /// Follows [`Authority::withdrawals`].
    withdrawals: watch::Receiver<u64>,
}

/// One stream's place under the limit.
pub struct Place {
    authority: Authority,
    withdrawals: watch::Receiver<u64>,
    token: Option<String>,
    seat: Arc<Seat>,
    _permit: OwnedSemaphorePermit,
}

/// Listeners must leave some connections for requests.
fn limit() -> usize {
    tidewater_model::limits::CONNECTIONS / 4 * 3
}

impl Streams {
    pub fn start(authority: Authority) -> Self {
        let ((sender, withdrawals), watched) = (watch::channel(0), authority.clone());
        tokio::spawn(async move {
            while watched.needs_tokens() && !sender.is_closed() {
                let now = watched.withdrawals();
                sender.send_if_modified(|seen| std::mem::replace(seen, now) != now);
                tokio::time::sleep(LOOK_FOR_REVOCATIONS_EVERY).await;
            }
        });
        Self { authority, free: Arc::new(Semaphore::new(limit())), withdrawals }
    }

    pub fn admit(&self, token: Option<&str>, seat: Arc<Seat>) -> Result<Place> {
        let permit = self.free.clone().try_acquire_owned().ok();
        let Some(_permit) = permit.filter(|_| seat.others_free() >= connection_limit() / 8) else {
            return Err(
                Code::Unavailable.error("this node can take no more listeners: try another")
            );
        };
        metrics::gauge!("tidewater_listeners").increment(1);
        seat.unsent_limit.ask_for();
        let (authority, withdrawals) = (self.authority.clone(), self.withdrawals.clone());
        Ok(Place { authority, withdrawals, token: token.map(String::from), seat, _permit })
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        metrics::gauge!("tidewater_listeners").decrement(1);
    }
}

impl Place {
    pub fn serve(self, events: Body) -> Response {
        let guard = Guard { place: self, events: events.into_data_stream(), is_in_event: false };
        let pieces = stream::unfold(Some(guard), async |guard| {
            let mut guard = guard?;
            match guard.next().await {
                Ok(piece) => Some((piece?, Some(guard))),
                // A listener drops an event that has no end.
                Err(_) if guard.is_in_event => None,
                Err(error) => Some((events::of_error(&error).into(), None)),
            }
        });
        response(Body::from_stream(pieces.map(Ok::<Bytes, Error>)))
    }
}

struct Guard {
    place: Place,
    events: BodyDataStream,
    is_in_event: bool,
}

impl Guard {
    async fn next(&mut self) -> Result<Option<Bytes>> {
        let Place { authority, withdrawals, token, seat, .. } = &mut self.place;
        let heartbeat = tokio::time::Instant::now() + HEARTBEAT_TIME;
        loop {
            let end = authority.verify(token.as_deref())?.expires_at;
            let life = end.map_or(HEARTBEAT_TIME, |end| end.since(authority.now()));
            let piece = tokio::select! {
                biased;
                () = seat.closing() => return Ok(None),
                piece = self.events.next() => piece.and_then(|piece| piece.ok()),
                () = tokio::time::sleep_until(heartbeat), if !self.is_in_event => Some(HEARTBEAT),
                () = tokio::time::sleep(life), if life < HEARTBEAT_TIME => continue,
                Ok(()) = withdrawals.changed() => continue,
            };
            authority.verify(token.as_deref())?;
            self.is_in_event = piece.as_ref().is_some_and(|piece| !piece.ends_with(b"\n\n"));
            return Ok(piece);
        }
    }
}

/// An `EventSource` gives up for good at any status but 200. So a failure that may pass is a stream
/// that ends at once, after which it tries again from `id`.
pub fn keep_trying(request: &HeaderMap, id: &str, error: Error) -> Result<Response> {
    match request.get(ACCEPT).is_some_and(|it| it == MEDIA_TYPE) && error.code.is_transient() {
        true => Ok(response(format!("retry: 2000\nid: {id}\n{}", events::of_error(&error)).into())),
        false => Err(error),
    }
}

fn response(body: Body) -> Response {
    let mut response = Response::new(body);
    let headers = response.headers_mut();
    headers.insert(CONTENT_TYPE, HeaderValue::from_static(MEDIA_TYPE));
    headers.insert(CACHE_CONTROL, HeaderValue::from_static("no-store"));
    // Or nginx would hold events back.
    headers.insert("x-accel-buffering", HeaderValue::from_static("no"));
    response
}
