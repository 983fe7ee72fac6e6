//! Refuses a statement whose only effect ends with its stream, if that closes before any other can use it.
//!
//! Most clients give each statement outside a transaction a stream of its own. Such a client would
//! take foreign keys for off and rebuild a table, and `DROP TABLE` would delete the table's children.
//! Or it would take a savepoint for open, and commit what it means to roll back.

use crate::standing::Results;
use tidewater_model::Code;
use tidewater_model::sql::{Command, Output, Session, SqlRequest};
use tidewater_schema::sql::Tokens;

const NAME: &str = "foreign_keys";
/// A longer text is no such statement, and isn't searched.
const LONGEST_BYTES: usize = 64 << 10;

/// What a request ends with, that is in vain if its stream then closes.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum InVain {
    /// That pragma, where no earlier text may turn foreign keys off.
    KeysOff,
    /// `BEGIN` or `SAVEPOINT`, with no earlier text at all.
    Opening,
}

impl InVain {
    pub fn of(request: &SqlRequest) -> Option<Self> {
        let mut texts = request.commands.iter().flat_map(texts);
        let is_outside = request.session.transaction.is_none();
        let last = texts.next_back().filter(|sql| is_outside && sql.len() <= LONGEST_BYTES)?;
        if starts_otherwise(last) || ![NAME, "BEGIN", "SAVEPOINT"].iter().any(|it| has(last, it)) {
            return None;
        }
        let tokens = Tokens::new(last);
        let [only] = &tokens.statements()[..] else { return None };
        if tokens.is_any(only.start, &["BEGIN", "SAVEPOINT"]) {
            return texts.next().is_none().then_some(Self::Opening);
        }
        let is_first = !are_off(&request.session) && !texts.any(|sql| has(sql, NAME));
        (tokens.is(only.start, "PRAGMA") && has(last, NAME) && is_first).then_some(Self::KeysOff)
    }

    /// For such a request, whose stream then closes: fails its last statement if that had its effect.
    pub(crate) fn refuse(self, results: &mut Results, session: &Session) {
        let error = Code::BadRequest.error(match self {
            Self::KeysOff if !are_off(session) => return,
            Self::KeysOff => {
                "foreign keys stay on, since this client closes its session after each statement: \
                 send the pragma and the statements that need it as one script, with \
                 `executescript`, `executeMultiple` or `migrate`"
            }
            Self::Opening => {
                "no transaction is open, since this client closes its session after this \
                 statement: use its `transaction()` or `batch()`, or from Python send BEGIN first"
            }
        });
        let is_statement = |result: &&mut Result<Output, _>| {
            !matches!(result, Ok(Output::Autocommit(_) | Output::Describe(_)))
        };
        match results.iter_mut().rfind(is_statement) {
            Some(Ok(Output::Batch(steps))) => {
                let ran = steps.last_mut().filter(|step| matches!(step, Some(Ok(_))));
                ran.into_iter().for_each(|step| *step = Some(Err(error.clone().into())));
            }
            Some(last @ Ok(_)) => *last = Err(error.into()),
            _ => {}
        }
    }
}

/// Whether a statement's first word is one of these.
pub fn starts_with_any(sql: &str, words: &[&str]) -> bool {
    let tokens = Tokens::new(&sql[..sql.floor_char_boundary(LONGEST_BYTES)]);
    tokens.statements().first().is_some_and(|first| tokens.is_any(first.start, words))
}

/// Whether its first letters show that it is no `BEGIN`, `PRAGMA` or `SAVEPOINT`. That spares nearly
/// every request a search of its whole text.
fn starts_otherwise(sql: &str) -> bool {
    let [first, second, ..] = sql.trim_ascii_start().as_bytes() else { return true };
    let is_like = |start: &[u8; 2]| start.eq_ignore_ascii_case(&[*first, *second]);
    first.is_ascii_alphabetic() && ![b"BE", b"PR", b"SA"].into_iter().any(is_like)
}

fn are_off(session: &Session) -> bool {
    session.pragmas.iter().any(|(name, value)| name == NAME && *value == 0)
}

pub(crate) fn has(sql: &str, word: &str) -> bool {
    sql.as_bytes().windows(word.len()).any(|part| part.eq_ignore_ascii_case(word.as_bytes()))
}

pub(crate) fn texts(command: &Command) -> impl DoubleEndedIterator<Item = &str> {
    let (only, steps) = match command {
        Command::Execute(statement) => (Some(&statement.sql), &[][..]),
        Command::Sequence(sql) => (Some(sql), &[][..]),
        Command::Batch(steps) => (None, &steps[..]),
        Command::Describe(_) | Command::GetAutocommit => (None, &[][..]),
    };
    only.into_iter().chain(steps.iter().map(|step| &step.statement.sql)).map(String::as_str)
}
