//! What web pages may do.
//!
//! A `dev` cluster needs no token, so any page in the developer's browser could use it, directly
//! or by pointing its own name at loopback. It answers only its own pages. A browser never adds
//! a token by itself, so wherever those are needed, any page may call `/db/`.

use crate::headers::Headers;
use axum::response::{IntoResponse, Response};
use hyper::header::{self, HeaderValue, ORIGIN};
use hyper::{HeaderMap, StatusCode};
use tidewater_model::{Code, Result};

const LOOPBACK: [&str; 3] = ["127.0.0.1", "localhost", "[::1]"];

pub fn check_local(headers: &Headers<'_>) -> Result<()> {
    let host = headers.host.unwrap_or_default();
    let name = match host.iter().rposition(|byte| !byte.is_ascii_digit()) {
        Some(colon) if host[colon] == b':' => &host[..colon],
        _ => host,
    };
    if !LOOPBACK.iter().any(|known| name.eq_ignore_ascii_case(known.as_bytes())) {
        return Err(Code::Forbidden
            .error("a dev cluster answers only as 127.0.0.1 or localhost: use one in the URL"));
    }
    if headers.origin.is_some_and(|origin| origin.strip_prefix(b"http://") != Some(host)) {
        return Err(Code::Forbidden
            .error("a dev cluster refuses pages from other origins: call it from your server"));
    }
    Ok(())
}

pub fn is_from_page(headers: &HeaderMap) -> bool {
    headers.contains_key(ORIGIN)
}

pub fn preflight() -> Response {
    let headers = [
        (header::ACCESS_CONTROL_ALLOW_ORIGIN, "*"),
        // The wildcard doesn't cover `authorization`.
        (header::ACCESS_CONTROL_ALLOW_HEADERS, "authorization, *"),
        (header::ACCESS_CONTROL_MAX_AGE, "7200"),
    ];
    (StatusCode::NO_CONTENT, headers).into_response()
}

pub fn allow_any(headers: &mut HeaderMap) {
    headers.insert(header::ACCESS_CONTROL_ALLOW_ORIGIN, HeaderValue::from_static("*"));
    headers.insert(header::ACCESS_CONTROL_EXPOSE_HEADERS, HeaderValue::from_static("*"));
}

#[cfg(test)]
mod tests {
    use super::*;

    fn passes(host: &'static str, origin: Option<&'static str>) -> bool {
        let (host, origin) = (Some(host.as_bytes()), origin.map(str::as_bytes));
        check_local(&Headers { host, origin, ..Headers::default() }).is_ok()
    }

    #[test]
    fn dev_answers_only_loopback_names_and_its_own_pages() {
        for host in ["127.0.0.1:7700", "LOCALHOST:1", "localhost", "[::1]:7700"] {
            assert!(passes(host, None), "{host}");
        }
        for host in ["", "example.test", "localhost.example.test", "localhost:1@example.test"] {
            assert!(!passes(host, None), "{host}");
        }
        assert!(passes("localhost:7700", Some("http://localhost:7700")));
        for origin in ["null", "http://localhost:3000", "https://example.test"] {
            assert!(!passes("localhost:7700", Some(origin)), "{origin}");
        }
    }
}
