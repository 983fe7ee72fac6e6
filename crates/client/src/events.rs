//! Reads a stream of server-sent events.

use crate::{Client, Failure, Result, json, send};
use reqwest::Method;
use serde_json::Value;
use std::io::{BufRead, BufReader};
use std::sync::mpsc::{Receiver, RecvTimeoutError, SyncSender, sync_channel};
use std::time::{Duration, Instant};
use tidewater_model::Code;

/// A stream has a heartbeat far more often.
const LONGEST_SILENCE: Duration = Duration::from_secs(45);
const EVENTS_AHEAD: usize = 64;

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Event {
    /// It is empty for a transaction.
    pub kind: String,
    pub id: Option<String>,
    pub data: String,
}

impl Event {
    pub fn json(&self) -> Result<Value> {
        json::parse(&self.data).map_err(Failure::unreadable)
    }
}

/// A thread reads ahead of it, which ends with the stream, or at the first event after this is dropped.
pub struct Events {
    blocks: Receiver<Result<Event>>,
    heard: Instant,
    /// Where to resume.
    pub last_id: Option<String>,
}

impl Client {
    pub fn listen(&self, path: &str, last_id: Option<&str>) -> Result<Events> {
        let request = self.with_timeout(None).prepare(Method::GET, path);
        let request = last_id.iter().fold(request, |it, id| it.header("last-event-id", *id));
        let (sender, blocks) = sync_channel(EVENTS_AHEAD);
        std::thread::spawn(move || match send(request) {
            Ok(reply) => read_blocks(BufReader::with_capacity(64 << 10, reply), &sender),
            Err(refusal) => sender.send(Err(refusal)).ok(),
        });
        let patience = self.timeout.map_or(LONGEST_SILENCE, |it| it.min(LONGEST_SILENCE));
        blocks.recv_timeout(patience).map_err(|_| broken("the node did not answer"))??;
        Ok(Events { blocks, heard: Instant::now(), last_id: last_id.map(String::from) })
    }
}

/// The first block is empty, and says that the stream has begun. One that is cut short is dropped.
fn read_blocks(mut reply: impl BufRead, sender: &SyncSender<Result<Event>>) -> Option<()> {
    let (mut event, mut line) = (Event::default(), String::from("\n"));
    loop {
        match line.strip_suffix('\n')?.split_once(": ") {
            Some(("event", kind)) => event.kind = kind.into(),
            Some(("id", id)) => event.id = Some(id.into()),
            Some(("data", data)) => event.data = data.into(),
            _ if line == "\n" => sender.send(Ok(std::mem::take(&mut event))).ok()?,
            _ => {}
        }
        line.clear();
        reply.read_line(&mut line).ok()?;
    }
}

impl Events {
    /// `None` if there is none within the time. A stream that just ends fails with `UNAVAILABLE`.
    pub fn next_within(&mut self, time: Duration) -> Result<Option<Event>> {
        let began = Instant::now();
        loop {
            let left = time.saturating_sub(began.elapsed());
            let event = match self.blocks.recv_timeout(left.min(LONGEST_SILENCE)) {
                Ok(event) => event?,
                Err(RecvTimeoutError::Timeout) if self.heard.elapsed() < LONGEST_SILENCE => {
                    return Ok(None);
                }
                Err(_) => return Err(broken("the stream broke off")),
            };
            (self.heard, self.last_id) = (Instant::now(), event.id.clone().or(self.last_id.take()));
            match &*event.kind {
                "error" => return Err(Failure::new(200, &event.json()?)),
                // It only gives the first cursor.
                "start" => {}
                _ if event.data.is_empty() => {}
                _ => return Ok(Some(event)),
            }
        }
    }
}

fn broken(message: &str) -> Failure {
    Failure { status: 0, code: Code::Unavailable.name().into(), message: message.into() }
}
