//! Tells the requests that only an `Idempotency-Key` keeps from being applied twice.

use crate::in_vain::{starts_with_any, texts};
use crate::mark::may_need_mark;
use tidewater_model::sql::{Command, SqlRequest};

/// Whether it may write, and is no part of a transaction of several requests. A baton works only once,
/// and no key can cover a request that leaves a transaction open.
pub fn may_write_alone(request: &SqlRequest) -> bool {
    let reads = |sql| starts_with_any(sql, &["SELECT", "VALUES", "BEGIN", "COMMIT", "ROLLBACK"]);
    let may_write = |it| matches!(it, &Command::Sequence(_)) || !texts(it).all(reads);
    request.session.transaction.is_none()
        && request.commands.iter().any(may_write)
        && (request.close || !may_need_mark(&request.commands))
}
