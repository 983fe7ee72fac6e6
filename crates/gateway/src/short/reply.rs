//! Writes the reply to a plain request.

use crate::database::Reply;
use crate::encoding::Encoded;
use axum::response::Response;
use http_body_util::BodyExt;
use hyper::StatusCode;
use hyper::body::Body;
use std::io::{self, Write};
use tidewater_model::Result;
use tokio::io::{AsyncWrite, AsyncWriteExt};

/// A body up to this size is copied behind its headers, and leaves in one plain send.
const COPIED_BYTES: usize = 32 << 10;

pub async fn send(socket: &mut (impl AsyncWrite + Unpin), reply: Result<Reply>) -> io::Result<()> {
    match reply {
        Ok(Reply {
            status: StatusCode::OK, position, leader, json: Encoded::Whole(json), ..
        }) if json.len() < COPIED_BYTES => {
            let (mut out, mut number) = (Vec::with_capacity(192 + json.len()), itoa::Buffer::new());
            out.extend_from_slice(b"HTTP/1.1 200 OK\r\ncontent-type: application/json");
            if let Some(position) = position {
                out.extend_from_slice(b"\r\ntidewater-position: ");
                out.extend_from_slice(number.format(position.epoch.0).as_bytes());
                out.push(b'.');
                out.extend_from_slice(number.format(position.lsn.0).as_bytes());
            }
            if let Some(leader) = leader {
                out.extend_from_slice(b"\r\ntidewater-leader: ");
                out.extend_from_slice(number.format(leader.0).as_bytes());
            }
            out.extend_from_slice(b"\r\ncontent-length: ");
            out.extend_from_slice(number.format(json.len()).as_bytes());
            end_headers(&mut out);
            out.extend_from_slice(&json);
            drop(json);
            tidewater_threads::after_ready_tasks().await;
            socket.write_all(&out).await?;
        }
        other => Box::pin(send_any(socket, response(other))).await?,
    }
    socket.flush().await
}

pub async fn send_last(
    socket: &mut (impl AsyncWrite + Unpin),
    reply: Result<Reply>,
) -> io::Result<()> {
    let mut response = response(reply);
    crate::respond::mark_last(&mut response);
    send_any(socket, response).await
}

fn response(reply: Result<Reply>) -> Response {
    reply.map_or_else(|error| crate::respond::error(&error), Response::from)
}

/// A body that breaks off has no last chunk, so no client takes a part for the whole.
async fn send_any(socket: &mut (impl AsyncWrite + Unpin), response: Response) -> io::Result<()> {
    let (head, mut body) = response.into_parts();
    let (mut out, length) =
        (format!("HTTP/1.1 {}", head.status).into_bytes(), body.size_hint().exact());
    for (name, value) in &head.headers {
        write!(out, "\r\n{name}: ")?;
        out.extend_from_slice(value.as_bytes());
    }
    match length {
        Some(length) => write!(out, "\r\ncontent-length: {length}")?,
        None => write!(out, "\r\ntransfer-encoding: chunked")?,
    }
    end_headers(&mut out);
    while let Some(frame) = body.frame().await {
        let piece = frame.map_err(io::Error::other)?.into_data().unwrap_or_default();
        if length.is_none() {
            write!(out, "{:x}\r\n", piece.len())?;
        }
        socket.write_all_buf(&mut bytes::Buf::chain(&out[..], piece)).await?;
        out = if length.is_none() { b"\r\n".into() } else { Vec::new() };
    }
    out.extend(length.map_or(&b"0\r\n\r\n"[..], |_| b""));
    socket.write_all(&out).await
}

fn end_headers(out: &mut Vec<u8>) {
    out.extend_from_slice(b"\r\ndate: ");
    crate::respond::with_date(|date| out.extend_from_slice(date.as_bytes()));
    out.extend_from_slice(b"\r\n\r\n");
}
