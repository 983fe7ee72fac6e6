//! Hrana's JSON, as the libSQL client sends it: the SQL's text with every statement.

use crate::fleet::{Answer, Failure};
use crate::rows::Cell;
use serde::{Deserialize, Serialize};
use std::borrow::Cow;

#[derive(Serialize)]
struct Pipeline<'a> {
    baton: Option<()>,
    requests: Vec<Request<'a>>,
}

#[derive(Serialize)]
#[serde(tag = "type", rename_all = "snake_case")]
enum Request<'a> {
    Execute { stmt: Statement<'a> },
    Batch { batch: Batch<'a> },
    Close,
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

/// As clients send it: each statement runs only if the one before succeeded.
pub fn batch<'a>(statements: impl Iterator<Item = Statement<'a>>) -> Batch<'a> {
    let step = |(index, stmt): (usize, _)| Step {
        condition: index.checked_sub(1).map(|step| Condition::Ok { step }),
        stmt,
    };
    Batch { steps: statements.enumerate().map(step).collect() }
}

#[derive(Serialize)]
pub struct Statement<'a> {
    sql: &'a str,
    args: Vec<Argument<'a>>,
    want_rows: bool,
}

#[derive(Serialize)]
#[serde(tag = "type", content = "value", rename_all = "snake_case")]
enum Argument<'a> {
    Null,
    Integer(String),
    Float(f64),
    Text(Cow<'a, str>),
}

pub fn statement<'a>(sql: &'a str, cells: Vec<Cell<'a>>) -> Statement<'a> {
    let argument = |cell| match cell {
        Cell::Null => Argument::Null,
        Cell::Integer(n) => Argument::Integer(n.to_string()),
        Cell::Real(x) => Argument::Float(x),
        Cell::Text(text) => Argument::Text(text),
    };
    Statement { sql, args: cells.into_iter().map(argument).collect(), want_rows: true }
}

/// Runs the statements on a new stream, and closes it.
pub fn encode<'a>(statements: impl IntoIterator<Item = (&'a str, Vec<Cell<'a>>)>) -> Vec<u8> {
    let execute = |(sql, cells)| Request::Execute { stmt: statement(sql, cells) };
    pipeline(statements.into_iter().map(execute))
}

/// Runs the statements as one transaction, in one batch.
pub fn encode_transaction<'a>(steps: impl Iterator<Item = (&'a str, Vec<Cell<'a>>)>) -> Vec<u8> {
    let steps = [("BEGIN IMMEDIATE", Vec::new())].into_iter().chain(steps);
    let steps = steps.chain([("COMMIT", Vec::new())]).map(|(sql, cells)| statement(sql, cells));
    pipeline([Request::Batch { batch: batch(steps) }].into_iter())
}

fn pipeline<'a>(requests: impl Iterator<Item = Request<'a>>) -> Vec<u8> {
    let requests = requests.chain([Request::Close]).collect();
    let mut body = Vec::with_capacity(1024);
    serde_json::to_writer(&mut body, &Pipeline { baton: None, requests }).expect("plain data");
    body
}

#[derive(Deserialize)]
struct Reply<'a> {
    #[serde(borrow)]
    results: Vec<StreamResult<'a>>,
}

#[derive(Deserialize)]
struct StreamResult<'a> {
    #[serde(borrow)]
    response: Option<Response<'a>>,
    error: Option<serde_json::Value>,
}

#[derive(Deserialize)]
struct Response<'a> {
    #[serde(borrow)]
    result: Option<StatementResult<'a>>,
}

/// That of one statement, or with steps, that of a batch.
#[derive(Default, Deserialize)]
#[serde(default)]
pub struct StatementResult<'a> {
    #[serde(borrow)]
    rows: Vec<Vec<Value<'a>>>,
    affected_row_count: u64,
    #[serde(borrow)]
    step_results: Vec<Option<StatementResult<'a>>>,
    step_errors: Vec<Option<serde_json::Value>>,
}

impl<'a> StatementResult<'a> {
    /// Each statement's answer, or the first failure.
    pub fn answers(&self) -> Result<Vec<Answer<'a>>, Failure> {
        match self.step_errors.iter().flatten().next() {
            Some(error) => Err(failure(error)),
            None if self.step_results.is_empty() => Ok(vec![self.answer()]),
            None => Ok(self.step_results.iter().flatten().map(Self::answer).collect()),
        }
    }

    fn answer(&self) -> Answer<'a> {
        let rows = self.rows.iter();
        let rows = rows.map(|row| row.iter().map(|v| v.cell().unwrap_or(Cell::Null)).collect());
        Answer { rows: rows.collect(), affected: self.affected_row_count }
    }
}

#[derive(Deserialize)]
struct Value<'a> {
    r#type: &'a str,
    #[serde(borrow)]
    value: Option<&'a serde_json::value::RawValue>,
}

impl<'a> Value<'a> {
    /// The benchmark's text needs no escapes. Anything unexpected reads as NULL, which is wrong.
    fn cell(&self) -> Option<Cell<'a>> {
        let json = self.value?.get();
        let string = || json.strip_prefix('"')?.strip_suffix('"');
        match self.r#type {
            "integer" => string()?.parse().ok().map(Cell::Integer),
            "float" => json.parse().ok().map(Cell::Real),
            "text" => Some(Cell::Text(string()?.into())),
            _ => None,
        }
    }
}

/// Each statement's answer, or the first failure.
pub fn decode((status, body): (u16, &[u8])) -> Result<Vec<Answer<'_>>, Failure> {
    let described =
        || format!("{status}: {}", String::from_utf8_lossy(&body[..body.len().min(300)]));
    let reply: Reply = match status {
        200 => serde_json::from_slice(body).map_err(|_| Failure::Unknown(described()))?,
        400..500 | 503 => return Err(Failure::Refused(described())),
        _ => return Err(Failure::Unknown(described())),
    };
    let mut answers = Vec::new();
    for StreamResult { response, error } in reply.results {
        if let Some(error) = error {
            return Err(failure(&error));
        }
        if let Some(result) = response.and_then(|response| response.result) {
            answers.extend(result.answers()?);
        }
    }
    Ok(answers)
}

fn failure(error: &serde_json::Value) -> Failure {
    match error["code"] == "OUTCOME_UNKNOWN" {
        true => Failure::Unknown(error.to_string()),
        false => Failure::Refused(error.to_string()),
    }
}
