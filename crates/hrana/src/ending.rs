//! Tells when a client means to end its transaction.
//!
//! That matters only once the transaction is lost, and so the home won't read the statement.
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
        Self::of_sql(match command {
            Command::Execute(statement) => &statement.sql,
            Command::Sequence(sql) => sql,
            Command::Batch(steps) => {
                &steps.first().filter(|step| step.condition.is_none())?.statement.sql
            }
            Command::Describe(_) | Command::GetAutocommit => return None,
        })
    }

    pub(crate) fn of_sql(sql: &str) -> Option<Self> {
        let mut words = sql.trim_end().trim_end_matches(';').split_ascii_whitespace();
        let verbs = [("COMMIT", Self::Commit), ("END", Self::Commit), ("ROLLBACK", Self::Rollback)];
        let verb = words.next()?;
        let (_, ending) = verbs.into_iter().find(|(name, _)| verb.eq_ignore_ascii_case(name))?;
        let is_plain = words.next().is_none_or(|word| word.eq_ignore_ascii_case("TRANSACTION"));
        (is_plain && words.next().is_none()).then_some(ending)
    }
}
