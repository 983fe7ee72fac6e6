//! Refuses to turn foreign keys off for a stream that closes before any statement can use that.
//!
//! Most clients give each statement outside a transaction a stream of its own. Such a client would
//! take the pragma for done and rebuild a table, and `DROP TABLE` would delete the table's children.

use crate::standing::Results;
use tidewater_model::Code;
use tidewater_model::sql::{Command, Output, Session, SqlRequest};

const NAME: &str = "foreign_keys";
/// The pragma's name comes within this many bytes of its statement's end.
const TAIL_BYTES: usize = 256;

/// Whether the request's last statement, and no other, may turn foreign keys off.
pub fn may_end_with_keys_off(request: &SqlRequest) -> bool {
    let mut texts = request.commands.iter().flat_map(texts);
    let Some(last) = texts.next_back() else { return false };
    let tail = &last[last.ceil_char_boundary(last.len().saturating_sub(TAIL_BYTES))..];
    if request.session.transaction.is_some() || are_off(&request.session) || find(tail).is_none() {
        return false;
    }
    let after = find(last).and_then(|at| last[at..].split_once(';'));
    after.is_none_or(|(_, rest)| rest.chars().all(|c| c == ';' || c.is_whitespace()))
        && texts.all(|sql| find(sql).is_none())
}

/// For such a request, whose stream then closes: fails its last statement if it did turn them off.
pub(crate) fn refuse_if_off(results: &mut Results, session: &Session) {
    let is_statement = |result: &&mut Result<Output, _>| {
        !matches!(result, Ok(Output::Autocommit(_) | Output::Describe(_)))
    };
    let Some(last) = results.iter_mut().rfind(is_statement).filter(|_| are_off(session)) else {
        return;
    };
    let error = Code::BadRequest.error(
        "foreign keys stay on, since this client closes its session after each statement: send \
         the pragma and the statements that need it as one script, with `executescript`, \
         `executeMultiple` or `migrate`",
    );
    if let Ok(Output::Batch(steps)) = last
        && let Some(step) = steps.last_mut()
    {
        *step = Some(Err(error.into()));
    } else {
        *last = Err(error.into());
    }
}

fn are_off(session: &Session) -> bool {
    session.pragmas.iter().any(|(name, value)| name == NAME && *value == 0)
}

fn find(sql: &str) -> Option<usize> {
    sql.as_bytes().windows(NAME.len()).position(|word| word.eq_ignore_ascii_case(NAME.as_bytes()))
}

fn texts(command: &Command) -> impl DoubleEndedIterator<Item = &str> {
    let (only, steps) = match command {
        Command::Execute(statement) => (Some(&statement.sql), &[][..]),
        Command::Sequence(sql) => (Some(sql), &[][..]),
        Command::Batch(steps) => (None, &steps[..]),
        Command::Describe(_) | Command::GetAutocommit => (None, &[][..]),
    };
    only.into_iter().chain(steps.iter().map(|step| &step.statement.sql)).map(String::as_str)
}
