//! The handshake that turns an HTTP/1.1 connection into a WebSocket.

use axum::body::Body;
use axum::response::Response;
use hyper::header::{SEC_WEBSOCKET_PROTOCOL, UPGRADE};
use hyper::{HeaderMap, Request};
use tidewater_model::{Code, Result};
use tokio_tungstenite::tungstenite::handshake::server::create_response_with_body;

pub fn is_requested(headers: &HeaderMap) -> bool {
    headers.get(UPGRADE).is_some_and(|value| value.as_bytes().eq_ignore_ascii_case(b"websocket"))
}

pub fn to_websocket<B>(request: &Request<B>) -> Result<Response> {
    create_response_with_body(request, Body::empty).map_err(|error| {
        Code::BadRequest.error(format!("this is not a valid WebSocket handshake: {error}"))
    })
}

/// Those that the client offers.
pub fn subprotocols(headers: &HeaderMap) -> Vec<&str> {
    let lists = headers.get_all(SEC_WEBSOCKET_PROTOCOL).iter();
    lists.flat_map(|list| list.to_str().unwrap_or("").split(',')).map(str::trim).collect()
}
