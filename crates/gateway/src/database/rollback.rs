//! Lets a client roll back a transaction that the home has already dropped.
//!
//! The home refuses every request of such a transaction, so that none of it runs in autocommit.
//! But some clients keep their stream after an error, and `ROLLBACK` is their only way out.

use tidewater_hrana::Ending;
use tidewater_model::sql::{Command, SqlRequest};

/// If a request starts by ending its transaction, the same request for an empty transaction in its
/// place. That has one more command, at the front.
pub fn on_empty_transaction(request: &SqlRequest) -> Option<SqlRequest> {
    request.session.transaction?;
    let gives_up = match request.commands.first() {
        None => request.close,
        Some(command) => Ending::of(command) == Some(Ending::Rollback),
    };
    let mut request = gives_up.then(|| request.clone())?;
    request.session.transaction = None;
    request.commands.insert(0, Command::Sequence("BEGIN".into()));
    Some(request)
}

#[cfg(test)]
mod tests {
    use super::*;
    use tidewater_model::sql::{Statement, TransactionId};

    #[test]
    fn only_giving_up_gets_out_of_a_lost_transaction() {
        let gets_out = |sql: &str| {
            let mut request = SqlRequest::single(Statement::new(sql, Vec::new()));
            request.session.transaction = Some(TransactionId(1));
            on_empty_transaction(&request).is_some()
        };
        assert!(gets_out("ROLLBACK") && gets_out(" rollback transaction;\n"));
        assert!(!gets_out("COMMIT") && !gets_out("ROLLBACK TO a") && !gets_out("SELECT 1"));
    }
}
