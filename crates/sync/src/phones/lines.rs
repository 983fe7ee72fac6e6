//! Writes a pull's reply, one line of JSON after another, as fast as its client reads.

use bytes::Bytes;
use std::io::Write;
use std::time::Duration;
use tidewater_model::memory::{Claim, MEMORY};
use tidewater_model::{Code, Result, TableId};
use tokio::sync::mpsc;

pub const MEDIA_TYPE: &str = "application/x-ndjson";
/// A line ends with the row that brings it to this size.
pub const LINE_BYTES: usize = 1 << 20;
/// What a connection is given at a time.
const PIECE_BYTES: usize = 64 << 10;
/// A client that reads nothing for so long is dropped.
const STALL_TIME: Duration = Duration::from_secs(60);

#[derive(Clone, Copy, PartialEq)]
pub enum List {
    Deletes(TableId),
    Rows(TableId),
}

pub struct Lines {
    /// Only its first item can be an error.
    sender: mpsc::Sender<Result<Bytes>>,
    has_begun: bool,
    unsent: Vec<u8>,
    /// The line that can take more items.
    open: Option<List>,
    memory: Claim,
}

impl Lines {
    pub fn new(database: &str, sender: mpsc::Sender<Result<Bytes>>) -> Self {
        let memory = MEMORY.claim(database);
        Self { sender, has_begun: false, unsent: Vec::new(), open: None, memory }
    }

    /// Counts rows that wait to be written against the node's memory, in place of any earlier ones.
    pub fn hold(&mut self, bytes: usize) -> Result<()> {
        self.memory.resize(bytes)
    }

    pub fn line(&mut self, json: impl std::fmt::Display) {
        self.close();
        writeln!(self.unsent, "{json}").expect("a vector grows");
    }

    /// Adds a key or a row, which `write` spells.
    pub async fn item(&mut self, list: List, write: impl FnOnce(&mut Vec<u8>)) -> Result<()> {
        if self.open == Some(list) {
            self.unsent.push(b',');
        } else {
            self.close();
            let (kind, table, items) = match list {
                List::Deletes(table) => ("delete", table, "keys"),
                List::Rows(table) => ("rows", table, "rows"),
            };
            self.unsent.extend(format!(r#"{{"type":"{kind}","table":{table},"{items}":["#).bytes());
            self.open = Some(list);
        }
        write(&mut self.unsent);
        if self.unsent.len() >= LINE_BYTES { self.flush().await } else { Ok(()) }
    }

    fn close(&mut self) {
        if self.open.take().is_some() {
            self.unsent.extend(b"]}\n");
        }
    }

    async fn flush(&mut self) -> Result<()> {
        self.close();
        self.has_begun = true;
        let mut unsent = Bytes::from(std::mem::take(&mut self.unsent));
        while !unsent.is_empty() {
            let piece = unsent.split_to(unsent.len().min(PIECE_BYTES));
            let sent = self.sender.send_timeout(Ok(piece), STALL_TIME).await;
            sent.map_err(|_| Code::Unavailable.error("the client has stopped reading"))?;
        }
        Ok(())
    }

    /// A failure is the reply's status if nothing has been sent yet, and otherwise its last line.
    pub async fn finish(mut self, outcome: Result<()>) {
        match outcome {
            Err(error) if !self.has_begun => return drop(self.sender.send(Err(error)).await),
            Err(it) => {
                self.line(
                    serde_json::json!({"type": "error", "code": it.code, "message": it.message}),
                );
            }
            Ok(()) => {}
        }
        _ = self.flush().await;
    }
}
