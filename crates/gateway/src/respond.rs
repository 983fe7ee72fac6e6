//! Builds replies. Every error has the same JSON body, whoever raised it.

use axum::body::Body;
use axum::response::Response;
use bytes::Bytes;
use hyper::header::{CONNECTION, CONTENT_TYPE, HeaderValue, WWW_AUTHENTICATE};
use hyper::{Method, StatusCode};
use std::cell::RefCell;
use std::sync::LazyLock;
use std::time::{SystemTime, UNIX_EPOCH};
use tidewater_model::home::{is_overloaded, overloaded};
use tidewater_model::{Code, Error, Position, Result};

/// Some clients compare it exactly, so it has no charset.
const JSON: HeaderValue = HeaderValue::from_static("application/json");

/// The counter and the body of the one refusal that comes by the thousand. Its further field tells a
/// client that no other edge would do better.
static OVERLOADED: LazyLock<(metrics::Counter, String)> = LazyLock::new(|| {
    let error = overloaded();
    (counter(error.code), error.to_json().replacen('{', r#"{"overloaded":true,"#, 1))
});

pub fn json(status: StatusCode, body: impl Into<Body>) -> Response {
    let mut response = Response::new(body.into());
    *response.status_mut() = status;
    response.headers_mut().insert(CONTENT_TYPE, JSON);
    response
}

/// Counts an error that a client is about to get, and gives its status and its body.
pub fn refusal(error: &Error) -> (StatusCode, Bytes) {
    let status = StatusCode::from_u16(error.http_status()).expect("a valid status");
    if is_overloaded(error) {
        OVERLOADED.0.increment(1);
        return (status, Bytes::from_static(OVERLOADED.1.as_bytes()));
    }
    counter(error.code).increment(1);
    (status, error.to_json().into())
}

fn counter(code: Code) -> metrics::Counter {
    metrics::counter!("tidewater_http_errors_total", "code" => code.name())
}

pub fn error(error: &Error) -> Response {
    let (status, body) = refusal(error);
    let mut response = json(status, body);
    if error.code == Code::Unauthorized {
        response.headers_mut().insert(WWW_AUTHENTICATE, HeaderValue::from_static("Bearer"));
    }
    response
}

/// `Tidewater-Position`, spelled with no allocation.
pub struct PositionText([u8; 48], usize);

impl PositionText {
    pub fn new(Position { epoch, lsn }: Position) -> Self {
        let (mut text, mut numbers) = (Self([0; _], 0), [itoa::Buffer::new(); 2]);
        let [first, second] = &mut numbers;
        for part in [first.format(epoch.0), ".", second.format(lsn.0)] {
            text.0[text.1..][..part.len()].copy_from_slice(part.as_bytes());
            text.1 += part.len();
        }
        text
    }

    pub fn as_str(&self) -> &str {
        str::from_utf8(&self.0[..self.1]).expect("digits and a dot")
    }
}

/// The `Date` header, which each thread writes out once a second.
pub fn with_date<T>(read: impl FnOnce(&HeaderValue) -> T) -> T {
    thread_local!(static DATE: RefCell<Option<(u64, HeaderValue)>> = const { RefCell::new(None) });
    // Own clock: HTTP asks for the server's date, and no node reads it.
    let now = SystemTime::now();
    let second = now.duration_since(UNIX_EPOCH).unwrap_or_default().as_secs();
    DATE.with_borrow_mut(|date| {
        date.take_if(|(written_in, _)| *written_in != second);
        let write = || (second, httpdate::fmt_http_date(now).try_into().expect("plain text"));
        read(&date.get_or_insert_with(write).1)
    })
}

/// Tells the client to send nothing more on this connection.
pub fn mark_last(response: &mut Response) {
    response.headers_mut().insert(CONNECTION, HeaderValue::from_static("close"));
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
