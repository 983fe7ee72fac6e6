//! What a client sends. As libSQL's clients do, it sends the SQL's text with every statement.

use super::Cell;
use serde::Serialize;
use serde_json::json;

#[derive(Serialize)]
#[serde(tag = "type", rename_all = "snake_case")]
pub enum Request<'a> {
    Execute {
        stmt: Statement<'a>,
    },
    Batch {
        batch: Batch<'a>,
    },
    /// Statements separated by semicolons.
    Sequence {
        sql: &'a str,
    },
    GetAutocommit,
    /// Only over HTTP.
    Close,
    /// Only over a WebSocket.
    OpenStream,
}

#[derive(Serialize)]
pub struct Statement<'a> {
    sql: &'a str,
    args: Vec<Cell<'a>>,
    want_rows: bool,
}

#[derive(Serialize)]
pub struct Batch<'a> {
    steps: Vec<Step<'a>>,
}

#[derive(Serialize)]
struct Step<'a> {
    condition: Option<Condition>,
    stmt: Statement<'a>,
}

#[derive(Serialize)]
#[serde(tag = "type", rename_all = "snake_case")]
enum Condition {
    Ok { step: usize },
}

impl<'a> Statement<'a> {
    pub fn new(sql: &'a str, args: Vec<Cell<'a>>) -> Self {
        Self { sql, args, want_rows: true }
    }
}

impl<'a> Request<'a> {
    pub fn execute(sql: &'a str, args: Vec<Cell<'a>>) -> Self {
        Self::Execute { stmt: Statement::new(sql, args) }
    }

    /// One statement by itself, or a batch in which each runs only if the one before succeeded.
    pub fn chain(statements: impl IntoIterator<Item = Statement<'a>>) -> Self {
        let step = |(index, stmt): (usize, _)| Step {
            condition: index.checked_sub(1).map(|step| Condition::Ok { step }),
            stmt,
        };
        let mut steps: Vec<_> = statements.into_iter().enumerate().map(step).collect();
        match steps.len() {
            1 => Self::Execute { stmt: steps.remove(0).stmt },
            _ => Self::Batch { batch: Batch { steps } },
        }
    }
}

/// The body for `v2/pipeline` or `v3/pipeline`. Without a baton, it opens a new stream.
pub fn pipeline(baton: Option<&str>, requests: &[Request<'_>]) -> Vec<u8> {
    #[derive(Serialize)]
    struct Body<'a> {
        baton: Option<&'a str>,
        requests: &'a [Request<'a>],
    }
    let mut body = Vec::with_capacity(1024);
    serde_json::to_writer(&mut body, &Body { baton, requests }).expect("memory takes any write");
    body
}

/// A WebSocket's first message.
pub fn hello(token: Option<&str>) -> String {
    json!({"type": "hello", "jwt": token}).to_string()
}

/// The message for a WebSocket that has one stream, and one request on it at a time.
pub fn on_socket(request: &Request<'_>) -> String {
    let mut request = json!(request);
    request["stream_id"] = 1.into();
    json!({"type": "request", "request_id": 1, "request": request}).to_string()
}
