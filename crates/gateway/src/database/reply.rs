//! The reply to a request to a database, ready for any connection to send.

use crate::encoding::{Encoded, encode};
use crate::respond;
use crate::unsent::{Unsent, is_worth_counting};
use axum::response::Response;
use hyper::StatusCode;
use hyper::header::{HeaderName, HeaderValue, LOCATION};
use serde_json::json;
use std::io::{self, Write};
use tidewater_direct::{Columns, Mode, StatementRows};
use tidewater_hrana::Encode;
use tidewater_model::sql::{Output, Rows, SqlError};
use tidewater_model::{Code, Error, NodeId, Position};

const POSITION: HeaderName = HeaderName::from_static("tidewater-position");
const LEADER: HeaderName = HeaderName::from_static("tidewater-leader");
/// More statements than this name their columns in full, as a connection has only so many slots.
const STATEMENTS_WITH_SLOTS: usize = 1024;

type Results = Vec<Result<Output, SqlError>>;

pub struct Reply {
    pub status: StatusCode,
    pub position: Option<Position>,
    /// The node that ran the request, to which a client may send its next one.
    pub leader: Option<NodeId>,
    pub content: Content,
    /// Where a redirect leads.
    pub location: Option<String>,
}

pub enum Content {
    Json(Encoded),
    /// For the direct protocol. They are not written yet, as their columns go by their connection's slots.
    FewRows(Vec<Rows>),
    ManyRows(Encoded),
}

impl Reply {
    fn new(status: StatusCode, content: Content) -> Self {
        Self { status, position: None, leader: None, content, location: None }
    }

    fn of_json(status: StatusCode, json: serde_json::Value) -> Self {
        Self::new(status, Content::Json(Encoded::Whole(json.to_string().into())))
    }

    pub fn of_error(error: &Error) -> Self {
        let (status, json) = respond::refusal(error);
        Self::new(status, Content::Json(Encoded::Whole(json)))
    }

    pub(super) fn redirect(location: String) -> Self {
        Self {
            location: Some(location),
            ..Self::of_json(StatusCode::TEMPORARY_REDIRECT, json!({}))
        }
    }

    pub(super) fn of_hrana<M: Encode + Send + 'static>(
        database: &str,
        mut results: Results,
        message: impl FnOnce(Results) -> Result<M, SqlError>,
    ) -> Self {
        let unsent = count_if_large(database, &mut results);
        match message(results) {
            Ok(it) => Self::new(StatusCode::OK, Content::Json(encode(it, database, unsent))),
            // Version 1 reports a failed statement through the HTTP status.
            Err(SqlError { code, message }) => {
                let json = json!({"message": message, "code": code, "error": message});
                Self::of_json(StatusCode::BAD_REQUEST, json)
            }
        }
    }

    pub(super) fn of_statements(database: &str, mode: Mode, mut results: Results) -> Self {
        let unsent = count_if_large(database, &mut results);
        let content = match rows_of(mode, results) {
            Ok(rows) if unsent.is_none() && rows.len() <= STATEMENTS_WITH_SLOTS => {
                Content::FewRows(rows)
            }
            Ok(rows) => Content::ManyRows(encode(RowsWithColumns(rows), database, unsent)),
            Err((statement, SqlError { code, message })) => {
                let json = json!({"code": code, "message": message, "statement": statement});
                return Self::of_json(StatusCode::OK, json);
            }
        };
        Self::new(StatusCode::OK, content)
    }
}

fn count_if_large(database: &str, results: &mut Results) -> Option<Unsent> {
    let unsent = is_worth_counting(results).then(|| Unsent::new(database));
    unsent.inspect(|unsent| unsent.count(results))
}

/// The rows of each of the client's statements, or the first failure and whose it is.
fn rows_of(mode: Mode, mut results: Results) -> Result<Vec<Rows>, (Option<usize>, SqlError)> {
    let mut steps = match results.pop() {
        Some(Ok(Output::Execute(rows))) if mode == Mode::Alone => return Ok(vec![rows]),
        Some(Ok(Output::Batch(steps))) if steps.len() >= 3 => steps,
        Some(Err(error)) => return Err(((mode == Mode::Alone).then_some(0), error)),
        _ => return Err((None, unexpected())),
    };
    // The client's statements stand between a `BEGIN`, and a `COMMIT` and a `ROLLBACK`.
    steps.pop();
    let count = steps.len() - 2;
    let mut all = Vec::with_capacity(count);
    for (step, result) in steps.into_iter().enumerate() {
        let statement = step.checked_sub(1).filter(|statement| *statement < count);
        let rows = result.unwrap_or_else(|| Err(unexpected())).map_err(|it| (statement, it))?;
        all.extend(statement.map(|_| rows));
    }
    Ok(all)
}

/// Only a stored reply could be so, and a client must not be able to stop the node with one.
fn unexpected() -> SqlError {
    Code::OutcomeUnknown.error("the database's reply doesn't fit this request").into()
}

pub fn statement_rows<'a>(rows: &'a Rows, columns: Columns<'a>) -> StatementRows<'a> {
    let Rows { values, affected, last_insert_rowid, .. } = rows;
    StatementRows { columns, affected: *affected, last_insert_rowid: *last_insert_rowid, values }
}

struct RowsWithColumns(Vec<Rows>);

impl Encode for RowsWithColumns {
    fn weight(&self) -> usize {
        size_of_val(&self.0[..]) + self.0.iter().map(Rows::bytes).sum::<usize>()
    }

    fn encode(self, out: &mut impl Write) -> io::Result<()> {
        let mut start = Vec::new();
        for rows in self.0 {
            start.clear();
            statement_rows(&rows, Columns::Json(rows.columns.json()))
                .put_all_but_values(&mut start);
            out.write_all(&start)?;
            out.write_all(&rows.values)?;
        }
        Ok(())
    }
}

impl From<Reply> for Response {
    fn from(Reply { status, position, leader, content, location }: Reply) -> Self {
        let Content::Json(json) = content else { unreachable!("HTTP can't ask for rows") };
        let mut response = respond::json(status, json);
        let value = |it: Position| HeaderValue::try_from(it.to_string()).expect("digits and a dot");
        response.headers_mut().extend(position.map(|position| (POSITION, value(position))));
        response.headers_mut().extend(leader.map(|node| (LEADER, node.0.into())));
        let location = location.and_then(|url| HeaderValue::try_from(url).ok());
        response.headers_mut().extend(location.map(|url| (LOCATION, url)));
        response
    }
}
