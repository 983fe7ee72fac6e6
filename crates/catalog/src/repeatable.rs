//! Which calls may be sent again when their outcome is unknown.
//!
//! The answer errs towards "no": a wrong "no" costs the client an `OUTCOME_UNKNOWN`, and a wrong
//! "yes" could apply a write twice.

use tidewater_model::home::GroupCall;
use tidewater_model::planted::planted;
use tidewater_model::sql::{Access, Command, SqlRequest, Statement};

pub(crate) fn is_repeatable(call: &GroupCall) -> bool {
    let GroupCall::Sql { request, .. } = call else { return true };
    planted("resend-unknown-write") || request.idempotency_key.is_some() || !may_write(call)
}

/// Whether a user's data may have changed if the call ran.
pub(crate) fn may_write(call: &GroupCall) -> bool {
    let GroupCall::Sql { request, .. } = call else { return false };
    request.session.transaction.is_some() || !only_reads(request)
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
