//! Tells the requests that only an `Idempotency-Key` keeps from being applied twice.

use crate::in_vain::{starts_with_any, texts};
use crate::mark::may_need_mark;
use tidewater_model::sql::{Command, SqlRequest};
use tidewater_schema::sql::Tokens;

/// Whether it may commit a write, and is no part of a transaction of several requests. A baton works only once.
pub fn may_write_alone(request: &SqlRequest) -> bool {
    let reads = |sql| starts_with_any(sql, &["SELECT", "VALUES", "BEGIN", "COMMIT", "ROLLBACK"]);
    let may_write = |it| matches!(it, &Command::Sequence(_)) || !texts(it).all(reads);
    request.session.transaction.is_none()
        && request.commands.iter().any(may_write)
        && (request.close || !may_need_mark(&request.commands) || may_commit(&request.commands))
}

/// Whether some statement ends a transaction that these commands begin, or may write outside of one.
fn may_commit(commands: &[Command]) -> bool {
    let mut is_open = false;
    commands.iter().flat_map(texts).flat_map(|sql| Tokens::starts(sql, 1)).any(|word| {
        let is_any = |words: &[&str]| words.iter().any(|it| word.eq_ignore_ascii_case(it));
        is_open |= is_any(&["BEGIN", "SAVEPOINT"]);
        match is_open {
            true => is_any(&["COMMIT", "END", "RELEASE", "ROLLBACK"]),
            false => !is_any(&["PRAGMA", "SELECT", "VALUES"]),
        }
    })
}
