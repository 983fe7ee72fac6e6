//! Follows a migration's transactions and pragmas. SQLite runs them on an empty database and is
//! asked what they did, so its rules hold: `foreign_keys` can't change inside a transaction, and
//! `defer_foreign_keys` lasts until the next commit.

use super::Mistake;
use crate::plan::{StatementSettings, TransactionEnd};
use crate::sql::Tokens;
use rusqlite::Connection;

/// These change what a statement does, in ways that an upgrade doesn't follow.
const REFUSED: [&str; 5] = [
    "case_sensitive_like",
    "ignore_check_constraints",
    "query_only",
    "recursive_triggers",
    "reverse_unordered_selects",
];
const FOLLOWED: [&str; 3] = ["defer_foreign_keys", "foreign_keys", "legacy_alter_table"];

pub struct TransactionState(Connection);

impl TransactionState {
    pub fn new() -> rusqlite::Result<Self> {
        let session = Self(Connection::open_in_memory()?);
        session.pass_statement()?;
        Ok(session)
    }

    pub fn is_on(&self, pragma: &str) -> rusqlite::Result<bool> {
        self.0.pragma_query_value(None, pragma, |row| row.get(0))
    }

    /// How a statement that comes now would run.
    pub fn settings(&self) -> rusqlite::Result<StatementSettings> {
        Ok(StatementSettings {
            foreign_keys: self.is_on("foreign_keys")?,
            defers: self.is_on("defer_foreign_keys")?,
            is_counted: false,
            ending: self.ending(),
        })
    }

    /// What has become of the statements so far.
    pub fn ending(&self) -> TransactionEnd {
        if self.0.is_autocommit() { TransactionEnd::Commit } else { TransactionEnd::Open }
    }

    /// Stands for a statement that uses the database.
    pub fn pass_statement(&self) -> rusqlite::Result<()> {
        self.0.execute_batch("SELECT * FROM sqlite_schema")
    }

    /// Runs `BEGIN`, `COMMIT` or the like, and says what that means for the statements before it.
    pub fn control(&self, sql: &str) -> rusqlite::Result<TransactionEnd> {
        self.0.execute_batch(sql)?;
        Ok(self.ending())
    }

    /// As [`TransactionState::control`], for a pragma.
    pub fn pragma(&self, tokens: &Tokens) -> Result<TransactionEnd, Mistake> {
        let mut at = 1;
        let name = tokens.eat_name(&mut at).to_ascii_lowercase();
        let sets = at < tokens.all().end;
        if name == "writable_schema" {
            return Err(Mistake::new("a migration can't edit sqlite_schema: use ALTER TABLE"));
        }
        if sets && REFUSED.contains(&&*name) {
            // Some of them can't be read back, so the value is tried on one that can.
            let trial = Self::new()?;
            let value = tokens.text(at..tokens.all().end);
            trial.0.execute_batch(&format!("PRAGMA recursive_triggers {value}"))?;
            if trial.is_on("recursive_triggers")? {
                return Err(Mistake::new(format!(
                    "a migration can't turn {name} on: write its statements so as not to need that"
                )));
            }
        }
        // The rest tune a connection or a file, which are the cluster's business.
        if sets && FOLLOWED.contains(&&*name) {
            self.0.execute_batch(tokens.sql)?;
            if name == "defer_foreign_keys" && !self.is_on(&name)? {
                return Ok(TransactionEnd::Forgiven);
            }
        }
        Ok(TransactionEnd::Open)
    }
}
