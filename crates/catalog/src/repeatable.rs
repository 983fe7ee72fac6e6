//! Which calls may be sent again when their outcome is unknown.
//!
//! The answer errs towards "no": a wrong "no" costs the client an `OUTCOME_UNKNOWN`, and a wrong
//! "yes" could apply a write twice.

use tidewater_model::home::{GroupCall, GroupReply};
use tidewater_model::planted::planted;
use tidewater_model::sql::{Access, Command, Output, SqlRequest, Statement};

pub(crate) fn is_repeatable(call: &GroupCall) -> bool {
    let GroupCall::Sql { request, .. } = call else { return true };
    planted("resend-unknown-write") || request.idempotency_key.is_some() || !may_write(call)
}

/// Whether a user's data may have changed if the call ran.
pub(crate) fn may_write(call: &GroupCall) -> bool {
    matches!(call, GroupCall::Sql { request, .. } if request_may_write(request))
}

pub fn request_may_write(request: &SqlRequest) -> bool {
    request.session.transaction.is_some() || !only_reads(request)
}

/// Whether it is a write that its key covers from start to end.
pub(crate) fn has_own_key(call: &GroupCall) -> bool {
    let GroupCall::Sql { request, .. } = call else { return false };
    request.idempotency_key.is_some() && request.session.transaction.is_none() && may_write(call)
}

/// A home stores the key of any request that it lets write. This errs towards "no".
pub(crate) fn shows_key_is_stored(reply: &GroupReply) -> bool {
    let GroupReply::Sql(reply) = reply else { return false };
    let affected = |output: &Output| match output {
        Output::Execute(rows) => Some(rows.affected),
        Output::Batch(steps) => {
            steps.iter().flatten().map(|it| Some(it.as_ref().ok()?.affected)).sum()
        }
        _ => Some(0),
    };
    reply.results.iter().map(|it| affected(it.as_ref().ok()?)).sum::<Option<u64>>() > Some(0)
}

fn only_reads(request: &SqlRequest) -> bool {
    request.access == Access::ReadOnly
        || request.commands.iter().all(|command| match command {
            Command::Execute(statement) => is_read(statement),
            Command::Batch(steps) => steps.iter().all(|step| is_read(&step.statement)),
            Command::Describe(_) | Command::GetAutocommit => true,
            Command::Sequence(_) => false,
        })
}

/// A statement is exactly one statement, so its first word tells. `WITH` may lead to a write.
/// Outside a transaction, a request that only begins, selects and ends commits nothing.
fn is_read(statement: &Statement) -> bool {
    let mut words = statement.sql.trim_start().split(|c: char| !c.is_ascii_alphabetic());
    let first = words.next().unwrap_or_default();
    ["SELECT", "VALUES", "BEGIN", "COMMIT", "ROLLBACK"]
        .iter()
        .any(|word| first.eq_ignore_ascii_case(word))
}

#[cfg(test)]
mod tests {
    use super::*;
    use tidewater_model::DbId;
    use tidewater_model::sql::TransactionId;

    fn repeats(sql: &str, change: impl FnOnce(&mut SqlRequest)) -> bool {
        let mut request = SqlRequest::single(Statement::new(sql, Vec::new()));
        change(&mut request);
        is_repeatable(&GroupCall::Sql { db: DbId(2), request, witness: None })
    }

    #[test]
    fn only_certain_reads_and_keyed_writes_repeat() {
        assert!(repeats("\n select 1", |_| ()));
        assert!(repeats("DELETE FROM t", |request| request.idempotency_key = Some("k".into())));
        for sql in ["DELETE FROM t", "WITH x AS (SELECT 1) DELETE FROM t", "/*SELECT*/DROP TABLE t"]
        {
            assert!(!repeats(sql, |_| ()), "{sql}");
        }
        assert!(!repeats("COMMIT", |request| request.session.transaction = Some(TransactionId(1))));
    }
}
