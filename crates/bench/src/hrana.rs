//! The load generator's requests as Hrana pipelines, and their replies as its answers.

use crate::fleet::{Answer, Failure};
use crate::rows::Cell;
use tidewater_client::hrana::{Outcome, Pipeline, Request, Statement, pipeline};
use tidewater_model::Code;

/// Runs the statements on a new stream, and closes it.
pub fn encode<'a>(statements: impl IntoIterator<Item = (&'a str, Vec<Cell<'a>>)>) -> Vec<u8> {
    let requests = statements.into_iter().map(|(sql, cells)| Request::execute(sql, cells));
    pipeline(None, &requests.chain([Request::Close]).collect::<Vec<_>>())
}

/// Runs one statement alone, or several as one transaction.
pub fn encode_as_one(statements: Vec<(&str, Vec<Cell<'_>>)>) -> Vec<u8> {
    match statements.len() {
        1 => encode(statements),
        _ => encode_transaction(statements.into_iter()),
    }
}

/// Runs the statements as one transaction, in one batch.
pub fn encode_transaction<'a>(steps: impl Iterator<Item = (&'a str, Vec<Cell<'a>>)>) -> Vec<u8> {
    let steps = [("BEGIN IMMEDIATE", Vec::new())].into_iter().chain(steps);
    let steps =
        steps.chain([("COMMIT", Vec::new())]).map(|(sql, cells)| Statement::new(sql, cells));
    pipeline(None, &[Request::chain(steps), Request::Close])
}

/// Each statement's answer, or the first failure.
pub fn decode((status, body): (u16, &[u8])) -> Result<Vec<Answer<'_>>, Failure> {
    let described =
        || format!("{status}: {}", String::from_utf8_lossy(&body[..body.len().min(300)]));
    let answers = match status {
        200 => Pipeline::parse(body).and_then(|reply| answers(reply.results)),
        400..500 | 503 => return Err(Failure::Refused(described())),
        _ => return Err(Failure::Unknown(described())),
    };
    answers.map_err(|failure| match failure.is(Code::OutcomeUnknown) {
        true => Failure::Unknown(failure.to_string()),
        false => Failure::Refused(failure.to_string()),
    })
}

pub fn answers<'a>(
    outcomes: impl IntoIterator<Item = Outcome<'a>>,
) -> Result<Vec<Answer<'a>>, tidewater_client::Failure> {
    let mut answers = Vec::new();
    for outcome in outcomes {
        let results = outcome.results()?.into_iter();
        answers.extend(results.map(|it| Answer { rows: it.rows, affected: it.affected_row_count }));
    }
    Ok(answers)
}
