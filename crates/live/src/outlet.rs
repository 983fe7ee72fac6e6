//! Writes a stream's bytes in small pieces, as fast as its listener takes them.
//!
//! However large a row is, a listener that has stopped reading holds only a few pieces.

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use bytes::Bytes;
use serde::Serialize;
use std::time::Duration;
use tidewater_model::{Code, Error, Result, ValueRef};
use tokio::sync::mpsc;
use tokio::time::timeout;

/// A long value is written so much at a time. Base64 needs a multiple of three.
const SLICE_BYTES: usize = 3 << 10;

#[derive(Clone, Copy)]
pub struct Pace {
    pub piece_bytes: usize,
    pub pieces_ahead: usize,
    /// A listener that takes nothing for so long is dropped.
    pub patience: Duration,
}

pub struct Outlet {
    pieces: mpsc::Sender<Bytes>,
    pace: Pace,
    buffer: Vec<u8>,
    is_in_event: bool,
}

impl Outlet {
    pub fn new(pace: Pace) -> (Self, mpsc::Receiver<Bytes>) {
        let (pieces, taken) = mpsc::channel(pace.pieces_ahead);
        (Self { pieces, pace, buffer: Vec::new(), is_in_event: false }, taken)
    }

    pub fn raw(&mut self, text: &str) -> &mut Self {
        self.is_in_event = true;
        self.buffer.extend_from_slice(text.as_bytes());
        self
    }

    pub fn json(&mut self, value: impl Serialize) -> &mut Self {
        serde_json::to_writer(&mut self.buffer, &value).expect("writing to memory can't fail");
        self
    }

    pub(crate) async fn value(&mut self, value: ValueRef<'_>) -> Result<()> {
        match value {
            ValueRef::Null => self.raw("null"),
            ValueRef::Integer(integer) => self.json(integer),
            ValueRef::Real(real) if real.is_finite() => self.json(real),
            ValueRef::Real(infinite) => self.raw(r#"{"real":"#).json(infinite.to_string()).raw("}"),
            ValueRef::Text(text) => self.raw("\"").text(text).await?.raw("\""),
            ValueRef::Blob(blob) => {
                self.raw(r#"{"base64":""#);
                for slice in blob.chunks(SLICE_BYTES) {
                    self.raw(&BASE64_STANDARD.encode(slice));
                    self.flush_past(self.pace.piece_bytes).await?;
                }
                self.raw(r#""}"#)
            }
        };
        self.flush_past(self.pace.piece_bytes).await
    }

    /// Bytes that aren't UTF-8 become U+FFFD, as in other replies.
    async fn text(&mut self, text: &[u8]) -> Result<&mut Self> {
        for chunk in text.utf8_chunks() {
            let mut rest = chunk.valid();
            while !rest.is_empty() {
                let (slice, opening_quote);
                (slice, rest) = rest.split_at(rest.floor_char_boundary(SLICE_BYTES));
                opening_quote = self.buffer.len();
                self.json(slice).buffer.remove(opening_quote);
                self.buffer.pop();
                self.flush_past(self.pace.piece_bytes).await?;
            }
            self.raw(if chunk.invalid().is_empty() { "" } else { "\u{fffd}" });
        }
        Ok(self)
    }

    /// Most pieces end with an event, so that a listener who is dropped gets no half of one.
    pub async fn end_event(&mut self) -> Result<()> {
        self.raw("\n\n").is_in_event = false;
        self.flush_past(self.pace.piece_bytes / 2).await
    }

    async fn flush_past(&mut self, bytes: usize) -> Result<()> {
        if self.buffer.len() > bytes { Box::pin(self.flush()).await } else { Ok(()) }
    }

    /// If it is dropped, no bytes are lost.
    pub async fn flush(&mut self) -> Result<()> {
        if self.buffer.is_empty() {
            return Ok(());
        }
        let Ok(room) = timeout(self.pace.patience, self.pieces.reserve()).await else {
            metrics::counter!("tidewater_slow_listeners_total").increment(1);
            self.is_in_event = true;
            return Err(has_gone());
        };
        room.map_err(|_| has_gone())?.send(std::mem::take(&mut self.buffer).into());
        Ok(())
    }

    /// Sends what has been written, unless `work` is done at once. Fails if the listener leaves first.
    pub async fn while_waiting<T>(&mut self, work: impl Future<Output = Result<T>>) -> Result<T> {
        let idle = async {
            Box::pin(self.flush()).await?;
            self.pieces.closed().await;
            Err(has_gone())
        };
        tokio::select! {
            biased;
            done = work => done,
            gone = idle => gone,
        }
    }

    /// Ends the stream, and says why unless that would complete an event that has been cut short.
    pub async fn end_with(mut self, error: &Error) {
        if !self.is_in_event {
            _ = self.raw(&crate::events::of_error(error)).flush().await;
        }
    }

    /// For a writer that was dropped, perhaps with a piece in hand.
    pub(crate) fn note_cut_short(&mut self) {
        self.is_in_event = true;
    }
}

fn has_gone() -> Error {
    Code::Unavailable.error("the listener has stopped reading")
}

#[cfg(test)]
mod tests {
    use super::*;
    use serde_json::{Value, json};

    #[tokio::test]
    async fn values_of_any_size_come_whole_in_small_pieces() {
        let text = ["é\"\n€\0".repeat(9000).as_bytes(), b"\xff\xe2\x82 end"].concat();
        let pace = Pace { piece_bytes: 8000, pieces_ahead: 999, patience: Duration::MAX };
        for (value, expected) in [
            (ValueRef::Text(&text), json!(String::from_utf8_lossy(&text))),
            (ValueRef::Blob(&text), json!({"base64": BASE64_STANDARD.encode(&text)})),
            (ValueRef::Text(b""), json!("")),
            (ValueRef::Integer(i64::MIN), json!(i64::MIN)),
            (ValueRef::Real(2.0), json!(2.0)),
            (ValueRef::Real(f64::NEG_INFINITY), json!({"real": "-inf"})),
        ] {
            let ((mut outlet, mut pieces), mut all) = (Outlet::new(pace), Vec::new());
            outlet.value(value).await.and(outlet.flush().await).unwrap();
            while let Ok(piece) = pieces.try_recv() {
                assert!(piece.len() <= pace.piece_bytes + 6 * SLICE_BYTES);
                all.extend(piece);
            }
            assert_eq!(serde_json::from_slice::<Value>(&all).unwrap(), expected);
        }
    }
}
