//! Has a page's write apply once, although its browser may send it twice.
//!
//! A browser sends a POST again by itself if its connection breaks before the reply, and tells the page
//! nothing. So a page's write that has no `Idempotency-Key` is first redirected to a URL with a new one.
//! Sending the first request twice then does nothing, and the second has the same key both times.

use tidewater_model::sql::SqlRequest;
use tidewater_model::{Code, Error};

const PARAMETER: &str = "once=";

/// It is relative, and so leads to the same place behind any proxy.
pub(super) fn location() -> String {
    format!("?{PARAMETER}{:032x}", rand::random::<u128>())
}

pub(super) fn key_in(query: Option<&str>) -> Option<&[u8]> {
    query.filter(|it| it.starts_with(PARAMETER)).map(str::as_bytes)
}

/// A script may turn out to leave its transaction open, as it does if a statement in that fails. No key can cover
/// that, so the home refuses it whole. If the key was ours, this is the request to send then.
pub(super) fn without_key(request: &SqlRequest) -> Option<SqlRequest> {
    let is_ours = request.idempotency_key.as_ref()?.starts_with(PARAMETER);
    (is_ours && !request.close).then(|| SqlRequest { idempotency_key: None, ..request.clone() })
}

pub(super) fn refuses_key(error: &Error) -> bool {
    error.code == Code::BadRequest && error.message.contains("can't leave a transaction open")
}
