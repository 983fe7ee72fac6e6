//! Tells which transactions are declared read-only, and so hold nobody up. It errs towards "no".

use crate::in_vain::{has, texts};
use tidewater_model::sql::Command;
use tidewater_schema::sql::Tokens;

/// A longer command isn't searched.
const LONGEST_BYTES: usize = 64 << 10;

/// Whether the command starts with `BEGIN READONLY`, and can begin no other kind of transaction.
pub(super) fn begins_read_only(command: &Command) -> bool {
    let verb = texts(command).next().and_then(|sql| sql.trim_ascii_start().get(.."BEGIN".len()));
    verb.is_some_and(|verb| has(verb, "BEGIN")) && begins_no_writer(command)
}

/// Whether a read-only transaction can't be followed by another kind within the command.
pub(super) fn stays_read_only(command: &Command) -> bool {
    matches!(command, Command::Execute(_)) || begins_no_writer(command)
}

fn begins_no_writer(command: &Command) -> bool {
    texts(command).map(str::len).sum::<usize>() <= LONGEST_BYTES
        && !texts(command).any(may_begin_writer)
}

fn may_begin_writer(sql: &str) -> bool {
    let tokens = Tokens::new(sql);
    tokens.statements().iter().any(|span| {
        tokens.is_any(span.start, &["BEGIN", "SAVEPOINT"])
            && !(tokens.is(span.start, "BEGIN") && span.clone().any(|at| tokens.is(at, "READONLY")))
    })
}
