//! Tells when a client means to end its transaction.
//!
//! That matters only once the home has dropped the transaction, and so won't read the statement.
//! The spellings are those that drivers send. Any other is refused like the rest of the transaction.

use tidewater_model::sql::Command;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ending {
    Commit,
    Rollback,
}

impl Ending {
    /// What the command's first statement does, if it ends a transaction.
    pub fn of(command: &Command) -> Option<Self> {
        let sql = match command {
            Command::Execute(statement) => &statement.sql,
            Command::Sequence(sql) => sql,
            Command::Batch(steps) => {
                &steps.first().filter(|step| step.condition.is_none())?.statement.sql
            }
            Command::Describe(_) | Command::GetAutocommit => return None,
        };
        let sql = sql.trim().trim_end_matches(';');
        let (verb, rest) = sql.split_once(' ').unwrap_or((sql, "TRANSACTION"));
        let verbs = [("COMMIT", Self::Commit), ("END", Self::Commit), ("ROLLBACK", Self::Rollback)];
        let (_, ending) = verbs.into_iter().find(|(name, _)| verb.eq_ignore_ascii_case(name))?;
        rest.eq_ignore_ascii_case("TRANSACTION").then_some(ending)
    }
}
