//! Tells which commands would leave a transaction open. It errs towards "yes".

use crate::in_vain::has;
use tidewater_model::sql::Command;
use tidewater_schema::sql::Tokens;

/// A longer text isn't searched for its end.
const LONGEST_BYTES: usize = 64 << 10;

/// Whether its client would be in a transaction once it had succeeded, having been in none.
pub(super) fn opens(command: &Command) -> bool {
    match command {
        Command::Execute(statement) => after_statement(false, &statement.sql, true),
        Command::Batch(steps) => steps.iter().fold(false, |is_open, step| {
            after_statement(is_open, &step.statement.sql, step.condition.is_none())
        }),
        Command::Sequence(sql) => {
            (has(sql, "BEGIN") || has(sql, "SAVEPOINT"))
                && (sql.len() > LONGEST_BYTES || after(false, sql, true))
        }
        Command::Describe(_) | Command::GetAutocommit => false,
    }
}

/// Its first letter spares nearly every statement a search.
fn after_statement(is_open: bool, sql: &str, always_runs: bool) -> bool {
    match sql.trim_ascii_start().as_bytes() {
        [b'S' | b's', b'E' | b'e', ..] | [b'I' | b'i' | b'U' | b'u' | b'D' | b'd', ..] => is_open,
        _ => after(is_open, &sql[..sql.floor_char_boundary(LONGEST_BYTES)], always_runs),
    }
}

/// A `ROLLBACK` with a condition is there for a failure.
fn after(is_open: bool, sql: &str, always_runs: bool) -> bool {
    let tokens = Tokens::new(sql);
    tokens.statements().iter().fold(is_open, |is_open, span| {
        let rolls_back = always_runs
            && tokens.is(span.start, "ROLLBACK")
            && !span.clone().any(|at| tokens.is(at, "TO"));
        let ends = rolls_back || tokens.is_any(span.start, &["COMMIT", "END"]);
        tokens.is_any(span.start, &["BEGIN", "SAVEPOINT"]) || is_open && !ends
    })
}
