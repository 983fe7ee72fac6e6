//! Builds replies. Every error has the same JSON body, whoever raised it.

use axum::body::Body;
use axum::response::Response;
use bytes::Bytes;
use hyper::header::{CONTENT_TYPE, HeaderValue, WWW_AUTHENTICATE};
use hyper::{Method, StatusCode};
use std::io::{self, BufWriter, Write};
use tidewater_hrana::Encode;
use tidewater_model::{Code, Error, Result};
use tokio::sync::{Semaphore, mpsc};

/// Past this, parsing or encoding would keep the node's other requests waiting too long.
pub const HEAVY_BYTES: usize = 128 << 10;
const PIECE_BYTES: usize = 128 << 10;
const PIECES_AHEAD: usize = 16;
/// A thread that encodes waits for its client, so these must not use up the runtime's pool.
static ENCODERS: Semaphore = Semaphore::const_new(128);

/// Some clients compare it exactly, so it has no charset.
const JSON: HeaderValue = HeaderValue::from_static("application/json");

pub fn json(status: StatusCode, body: impl Into<Body>) -> Response {
    let mut response = Response::new(body.into());
    *response.status_mut() = status;
    response.headers_mut().insert(CONTENT_TYPE, JSON);
    response
}

pub fn error(error: &Error) -> Response {
    metrics::counter!("tidewater_http_errors_total", "code" => error.code.name()).increment(1);
    let status = StatusCode::from_u16(error.code.http_status()).expect("a valid status");
    let mut response = json(status, error.to_json());
    if error.code == Code::Unauthorized {
        response.headers_mut().insert(WWW_AUTHENTICATE, HeaderValue::from_static("Bearer"));
    }
    response
}

/// Iceberg's clients read an error only in their protocol's shape.
pub fn iceberg_error(refusal: &Error) -> Response {
    let (mut head, _) = error(refusal).into_parts();
    let (status, body) = refusal.to_iceberg_json(None);
    head.status = StatusCode::from_u16(status).expect("a valid status");
    Response::from_parts(head, body.into())
}

/// Turns axum's own rejections, which are plain text or empty, into our errors.
pub async fn with_json_errors(response: Response, method: &Method, path: &str) -> Result<Response> {
    let kind = response.headers().get(CONTENT_TYPE).map(HeaderValue::as_bytes);
    let is_plain = kind.is_none_or(|kind| kind.starts_with(b"text/plain"));
    let code = match response.status().as_u16() {
        400 | 405 | 415 | 422 if is_plain => Code::BadRequest,
        404 if is_plain => Code::NotFound,
        413 if is_plain => Code::TooLarge,
        _ => return Ok(response),
    };
    let text = axum::body::to_bytes(response.into_body(), 4096).await.unwrap_or_default();
    Err(code.error(match text.is_empty() {
        false => String::from_utf8_lossy(&text).into_owned(),
        true => format!(
            "there is no {method} {path}: databases are at /db/NAME/, \
             and /v1/openapi.json lists the other calls"
        ),
    }))
}

pub enum Encoded {
    Whole(Vec<u8>),
    /// Made as the client reads, because JSON can be many times the size of the rows.
    Pieces(mpsc::Receiver<Bytes>),
}

pub fn encode(message: impl Encode + Send + 'static) -> Encoded {
    let weight = message.weight();
    if weight < HEAVY_BYTES {
        let mut json = Vec::with_capacity(512 + 3 * weight);
        message.encode(&mut json).expect("memory takes any write");
        return Encoded::Whole(json);
    }
    let (sender, pieces) = mpsc::channel(PIECES_AHEAD);
    tokio::spawn(async move {
        let _thread = ENCODERS.acquire().await;
        let mut out = BufWriter::with_capacity(PIECE_BYTES, PieceWriter(sender));
        // It fails only if the client has gone.
        let _ =
            tokio::task::spawn_blocking(move || message.encode(&mut out).and(out.flush())).await;
    });
    Encoded::Pieces(pieces)
}

impl From<Encoded> for Body {
    fn from(encoded: Encoded) -> Self {
        match encoded {
            Encoded::Whole(json) => json.into(),
            Encoded::Pieces(mut pieces) => Self::from_stream(futures::stream::poll_fn(move |cx| {
                pieces.poll_recv(cx).map(|piece| piece.map(io::Result::Ok))
            })),
        }
    }
}

struct PieceWriter(mpsc::Sender<Bytes>);

impl Write for PieceWriter {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let piece = &bytes[..bytes.len().min(PIECE_BYTES)];
        let sent = self.0.blocking_send(Bytes::copy_from_slice(piece));
        sent.map(|()| piece.len()).map_err(|_| io::ErrorKind::BrokenPipe.into())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
