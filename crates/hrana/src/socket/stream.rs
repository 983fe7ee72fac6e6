//! One stream of a WebSocket: its session, its cursor, and its requests, which run one at a time.

use super::message::Response;
use crate::cursor::Cursor;
use crate::{Ending, write};
use std::collections::VecDeque;
use std::iter::Peekable;
use tidewater_model::sql::{Command, Session, SqlError, SqlReply, SqlRequest};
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

/// How far a client has come in ending a transaction that the home may have dropped.
///
/// Some drivers put a connection back in their pool after a failed `COMMIT`, with no `ROLLBACK`. In
/// SQLite that is right whenever the transaction is gone, so the stream must serve again then.
#[derive(Clone, Copy, Default, PartialEq)]
enum Leaving {
    #[default]
    No,
    /// It has asked to end the transaction, and no request has reached the database since.
    Asked,
    /// It has also been told that the transaction is gone.
    Told,
}

#[derive(Default)]
pub(super) struct Stream {
    session: Session,
    leaving: Leaving,
    pub queue: VecDeque<Job>,
    running: Option<Started>,
    cursor: Option<Result<Peekable<Cursor>, SqlError>>,
    /// The size of the results that the cursor holds.
    pub cursor_bytes: usize,
}

impl Stream {
    pub fn is_about_to_open_cursor(&self) -> bool {
        let next = self.queue.front().filter(|_| self.running.is_none());
        next.is_some_and(|job| matches!(job.task, Task::OpenCursor(_)))
    }

    pub fn is_opening_cursor(&self) -> bool {
        self.running.as_ref().is_some_and(|job| job.opens_cursor)
    }

    pub fn is_in_transaction(&self) -> bool {
        self.session.transaction.is_some()
    }

    /// Starts the next job, unless one is running.
    pub fn start(&mut self) -> Option<Progress> {
        if self.running.is_some() {
            return None;
        }
        let Job { request_id, bytes, task } = self.queue.pop_front()?;
        let ends_stream = matches!(task, Task::Close);
        let opens_cursor = matches!(task, Task::OpenCursor(_));
        let started = Started { request_id, bytes, ends_stream, opens_cursor };
        let response = match task {
            Task::Run(command) | Task::OpenCursor(command) => {
                self.running = Some(started);
                self.follow_ending(&command);
                let (commands, session) = (vec![command], self.session.clone());
                return Some(Progress::Call(SqlRequest {
                    commands,
                    session,
                    ..Default::default()
                }));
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
                (self.cursor, self.cursor_bytes) = (None, 0);
                Response::Bare("close_cursor")
            }
        };
        Some(Progress::Done(started, response))
    }

    fn follow_ending(&mut self, command: &Command) {
        if !self.is_in_transaction() {
            return;
        }
        match (self.leaving, Ending::of(command)) {
            (Leaving::No, Some(_)) => self.leaving = Leaving::Asked,
            // A second `COMMIT` must fail like the first, and a `ROLLBACK` succeed.
            (Leaving::Told, None) => (self.leaving, self.session.transaction) = (Leaving::No, None),
            _ => {}
        }
    }

    /// Ends the running job. After an error the session is as it was, so a transaction whose fate
    /// is unknown stays named in it, and later statements can't slip out of it into autocommit.
    pub fn finish(&mut self, reply: Result<SqlReply>) -> (Started, Response) {
        let started = self.running.take().expect("a reply follows a call");
        if started.ends_stream {
            // If the rollback was lost, the home drops the transaction when it idles.
            return (started, Response::Bare("close_stream"));
        }
        self.leaving = match (&reply, self.leaving) {
            (Ok(_), _) => Leaving::No,
            (Err(error), Leaving::Asked) if error.code == Code::Conflict => Leaving::Told,
            (Err(_), leaving) => leaving,
        };
        let result = reply.map_err(SqlError::from).and_then(|mut reply| {
            self.session = reply.session;
            reply.results.pop().expect("a result for each command")
        });
        if !started.opens_cursor {
            return (started, Response::Result(result));
        }
        self.cursor_bytes = write::weight(&result);
        let (cursor, response) = match result {
            Ok(_) => (Ok(Cursor::new(result).peekable()), Response::Bare("open_cursor")),
            Err(error) => (Err(error.clone()), Response::Result(Err(error))),
        };
        self.cursor = Some(cursor);
        (started, response)
    }

    /// The request that ends the open transaction, if there is one.
    pub fn rollback(&self) -> Option<SqlRequest> {
        let session = self.session.transaction.map(|_| self.session.clone())?;
        Some(SqlRequest { session, close: true, ..Default::default() })
    }

    fn fetch(&mut self, max_count: u32) -> Response {
        match &mut self.cursor {
            Some(Ok(cursor)) => {
                let entries = cursor.take(max_count.min(ENTRIES_PER_FETCH) as usize).collect();
                Response::Entries { entries, done: cursor.peek().is_none() }
            }
            Some(Err(error)) => Response::Result(Err(error.clone())),
            None => Code::BadRequest.error("this cursor is closed").into(),
        }
    }
}
