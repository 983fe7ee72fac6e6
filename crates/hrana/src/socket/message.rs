//! What the server sends over a WebSocket.

use crate::cursor::Entry;
use crate::write::{self, Encode};
use std::io::{Result, Write};
use tidewater_model::Error;
use tidewater_model::sql::{Output, SqlError};

pub struct Message(pub(super) Content);

pub(super) enum Content {
    Hello(Option<SqlError>),
    Response(i32, Response),
}

pub(super) enum Response {
    /// A response with nothing but this type.
    Bare(&'static str),
    Result(std::result::Result<Output, SqlError>),
    Entries {
        entries: Vec<Entry>,
        done: bool,
    },
}

impl Message {
    pub fn hello_ok() -> Self {
        Self(Content::Hello(None))
    }

    pub fn hello_error(error: Error) -> Self {
        Self(Content::Hello(Some(error.into())))
    }

    /// Gives an error in place of a cursor's entries, unless `check` passes. They ran earlier.
    pub fn guard_entries(&mut self, check: impl FnOnce() -> tidewater_model::Result<()>) {
        if let Content::Response(_, response @ Response::Entries { .. }) = &mut self.0
            && let Err(error) = check()
        {
            *response = error.into();
        }
    }
}

impl From<Error> for Response {
    fn from(error: Error) -> Self {
        Self::Result(Err(error.into()))
    }
}

impl Encode for Message {
    fn weight(&self) -> usize {
        let of = |entry: &Entry| if let Entry::Row(values) = entry { values.len() } else { 16 };
        match &self.0 {
            Content::Response(_, Response::Result(result)) => write::weight(result),
            Content::Response(_, Response::Entries { entries, .. }) => entries.iter().map(of).sum(),
            _ => 0,
        }
    }

    fn encode(self, out: &mut impl Write) -> Result<()> {
        match self.0 {
            Content::Hello(None) => out.write_all(br#"{"type":"hello_ok""#)?,
            Content::Hello(Some(error)) => {
                out.write_all(br#"{"type":"hello_error","error":"#)?;
                write::error(out, &error)?;
            }
            Content::Response(id, response) => response.write(out, id)?,
        }
        out.write_all(b"}")
    }
}

impl Response {
    fn write<W: Write>(&self, out: &mut W, id: i32) -> Result<()> {
        let ok =
            |out: &mut W| write!(out, r#"{{"type":"response_ok","request_id":{id},"response":"#);
        match self {
            Self::Bare(kind) => ok(out).and_then(|()| write::bare_response(out, kind)),
            Self::Result(Ok(output)) => ok(out).and_then(|()| write::response(out, output)),
            Self::Result(Err(error)) => {
                write!(out, r#"{{"type":"response_error","request_id":{id},"error":"#)?;
                write::error(out, error)
            }
            Self::Entries { entries, done } => {
                ok(out)?;
                write!(out, r#"{{"type":"fetch_cursor","done":{done},"entries":"#)?;
                write::array(out, entries, |out, entry| entry.write(out))?;
                out.write_all(b"}")
            }
        }
    }
}
