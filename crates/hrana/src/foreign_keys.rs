//! Refuses to turn foreign keys off for a stream that closes before any statement can use that.
//!
//! Most clients give each statement outside a transaction a stream of its own. Such a client would
//! take the pragma for done and rebuild a table, and `DROP TABLE` would delete the table's children.

use crate::standing::Results;
use tidewater_model::Code;
use tidewater_model::sql::{Command, Output, Session, SqlRequest};
use tidewater_schema::sql::Tokens;

const NAME: &str = "foreign_keys";
/// A longer text is no lone pragma, and isn't searched.
const LONGEST_BYTES: usize = 64 << 10;

/// Whether the request's last text is that pragma alone, and no other may turn foreign keys off.
pub fn may_end_with_keys_off(request: &SqlRequest) -> bool {
    let mut texts = request.commands.iter().flat_map(texts);
    let Some(last) = texts.next_back().filter(|sql| sql.len() <= LONGEST_BYTES && names_it(sql))
    else {
        return false;
    };
    let tokens = Tokens::new(last);
    matches!(&tokens.statements()[..], [only] if tokens.is(only.start, "PRAGMA"))
        && request.session.transaction.is_none()
        && !are_off(&request.session)
        && !texts.any(names_it)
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

fn names_it(sql: &str) -> bool {
    sql.as_bytes().windows(NAME.len()).any(|word| word.eq_ignore_ascii_case(NAME.as_bytes()))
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
