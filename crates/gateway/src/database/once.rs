//! Has a page's write apply once, although its browser may send it twice.
//!
//! A browser sends a POST again by itself if its connection breaks before the reply, and tells the page
//! nothing. So a page's write that has no `Idempotency-Key` is first redirected to a URL with a new one.
//! Sending the first request twice then does nothing, and the second has the same key both times.

const PARAMETER: &str = "once=";

/// It is relative, and so leads to the same place behind any proxy.
pub(super) fn location() -> String {
    format!("?{PARAMETER}{:032x}", rand::random::<u128>())
}

pub(super) fn key_in(query: Option<&str>) -> Option<&[u8]> {
    query?.strip_prefix(PARAMETER).map(str::as_bytes)
}
