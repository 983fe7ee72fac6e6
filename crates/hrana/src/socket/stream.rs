//! One stream of a WebSocket: its session, its cursor, and its requests, which run one at a time.

use super::message::Response;
use super::opening::opens;
use super::read_only::{begins_read_only, stays_read_only};
use crate::cursor::Cursor;
use crate::in_vain::InVain;
use crate::standing::{Sent, Standing};
use crate::write;
use std::collections::VecDeque;
use std::iter::Peekable;
use std::mem::take;
use tidewater_model::sql::{Command, SqlError, SqlReply, SqlRequest};
use tidewater_model::{Code, Result};

const ENTRIES_PER_FETCH: u32 = 10_000;

pub(super) enum Task {
    Run(Command),
    OpenCursor(Command),
    FetchCursor { max_count: u32 },
    CloseCursor,
    Close,
}

pub(super) struct Job {
    pub request_id: i32,
    pub bytes: usize,
    pub task: Task,
}

/// A job that has left the queue.
pub(super) struct Started {
    pub request_id: i32,
    pub bytes: usize,
    pub ends_stream: bool,
    opens_cursor: bool,
}

pub(super) enum Progress {
    Call(SqlRequest),
    Done(Started, Response),
}

#[derive(Default)]
pub(super) struct Stream {
    standing: Standing,
    sent: Sent,
    in_vain: Option<InVain>,
    /// Whether the running command is meant to leave a transaction open.
    opens: bool,
    /// Whether any transaction that the last request leaves open is known to be read-only.
    is_read_only: bool,
    pub queue: VecDeque<Job>,
    running: Option<Started>,
    cursor: Option<Result<Peekable<Cursor>, SqlError>>,
    is_cursor_read: bool,
    /// The size of the results that the cursor holds.
    pub cursor_bytes: usize,
    /// The part of that which is rows.
    pub cursor_row_bytes: usize,
}

impl Stream {
    pub fn is_about_to_open_cursor(&self) -> bool {
        let next = self.queue.front().filter(|_| self.running.is_none());
        next.is_some_and(|job| matches!(job.task, Task::OpenCursor(_)))
    }

    pub fn is_opening_cursor(&self) -> bool {
        self.running.as_ref().is_some_and(|job| job.opens_cursor)
    }

    pub fn is_idle(&self) -> bool {
        self.running.is_none() && self.queue.is_empty()
    }

    pub fn is_in_transaction(&self) -> bool {
        self.standing.names_transaction()
    }

    pub fn may_hold_lock(&self) -> bool {
        self.is_in_transaction() && !self.is_read_only
    }

    /// A cursor's batch has run by the time that it is open, but only its entries say how.
    pub fn has_unread_cursor(&self) -> bool {
        matches!(self.cursor, Some(Ok(_))) && !self.is_cursor_read
    }

    /// Starts the next job, unless one is running.
    pub fn start(&mut self) -> Option<Progress> {
        if self.running.is_some() {
            return None;
        }
        let Job { request_id, bytes, task } = self.queue.pop_front()?;
        if self.queue.is_empty() {
            self.queue.shrink_to(4);
        }
        let ends_stream = matches!(task, Task::Close);
        let opens_cursor = matches!(task, Task::OpenCursor(_));
        let started = Started { request_id, bytes, ends_stream, opens_cursor };
        let response = match task {
            Task::Run(command) | Task::OpenCursor(command) => {
                self.running = Some(started);
                self.opens = opens(&command);
                let request;
                (request, self.sent) = self.standing.request(vec![command], false);
                self.is_read_only = match request.session.transaction {
                    None => request.commands.iter().all(begins_read_only),
                    Some(_) => self.is_read_only && request.commands.iter().all(stays_read_only),
                };
                self.in_vain = InVain::of(&request);
                return Some(Progress::Call(request));
            }
            Task::Close => match self.rollback() {
                None => Response::Bare("close_stream"),
                Some(request) => {
                    self.running = Some(started);
                    return Some(Progress::Call(request));
                }
            },
            Task::FetchCursor { max_count } => self.fetch(max_count),
            Task::CloseCursor => {
                (self.cursor, self.cursor_bytes, self.cursor_row_bytes) = (None, 0, 0);
                Response::Bare("close_cursor")
            }
        };
        Some(Progress::Done(started, response))
    }

    /// Ends the running job. `is_pooled` is as in [`super::Socket::pooled`].
    pub fn finish(&mut self, reply: Result<SqlReply>, is_pooled: bool) -> (Started, Response) {
        let started = self.running.take().expect("a reply follows a call");
        if started.ends_stream {
            // If the rollback was lost, the home drops the transaction when it idles.
            return (started, Response::Bare("close_stream"));
        }
        let closes = self.queue.front().is_some_and(|job| matches!(job.task, Task::Close));
        let is_refused = reply.is_err() || self.sent.is_withheld;
        let mut results = match reply {
            Ok(SqlReply { mut results, session, .. }) => {
                if let Some(in_vain) = self.in_vain.filter(|_| closes) {
                    in_vain.refuse(&mut results, &session);
                }
                self.standing.succeed(take(&mut self.sent), results, session)
            }
            Err(error) => self.standing.fail(take(&mut self.sent), error),
        };
        let result = results.pop().expect("a result for each command");
        // What was meant for the transaction may be waiting here, or be on its way.
        let has_sent_on = !self.queue.is_empty();
        if self.opens
            && (is_refused && !is_pooled || (is_refused || result.is_err()) && has_sent_on)
        {
            self.standing.miss_opening();
        }
        if !started.opens_cursor {
            return (started, Response::Result(result));
        }
        self.cursor_bytes = write::weight(&result);
        self.cursor_row_bytes = write::row_bytes(&result);
        let (cursor, response) = match result {
            Ok(_) => (Ok(Cursor::new(result).peekable()), Response::Bare("open_cursor")),
            Err(error) => (Err(error.clone()), Response::Result(Err(error))),
        };
        (self.cursor, self.is_cursor_read) = (Some(cursor), false);
        (started, response)
    }

    /// The request that ends the open transaction, if there is one.
    pub fn rollback(&self) -> Option<SqlRequest> {
        self.standing.rollback()
    }

    fn fetch(&mut self, max_count: u32) -> Response {
        match &mut self.cursor {
            Some(Ok(cursor)) => {
                let entries = cursor.take(max_count.min(ENTRIES_PER_FETCH) as usize).collect();
                self.is_cursor_read = cursor.peek().is_none();
                Response::Entries { entries, done: self.is_cursor_read }
            }
            Some(Err(error)) => Response::Result(Err(error.clone())),
            None => Code::BadRequest.error("this cursor is closed").into(),
        }
    }
}
