//! Keeps the rest of a transaction from running once an error has rolled it back.
//!
//! SQLite would take each later statement for a transaction of its own, and commit it. So an empty
//! transaction takes the place of the one that failed, until its client ends it.

use super::{Failure, Progress, Runner};
use crate::meter::STATEMENT_STEPS;
use crate::syntax::{self, Ending};
use tidewater_model::Code;
use tidewater_model::sql::{Rows, Statement};

impl Runner<'_, '_> {
    pub(super) fn keeping_transaction_whole(&mut self, call: &Statement) -> Result<Rows, Failure> {
        if self.progress.has_failed {
            return self.after_failure(&call.sql);
        }
        let (was_open, read_only) = (!self.is_autocommit(), self.progress.read_only);
        let result = self.execute_within_limits(call);
        if was_open
            && self.is_autocommit()
            && matches!(result, Err(Failure::Statement(_)))
            && self.parsing(&call.sql, || syntax::ending(&call.sql))?.is_none()
        {
            self.own_sql(&["BEGIN"])?;
            self.progress = Progress { read_only, has_failed: true, ..Progress::default() };
        }
        result
    }

    fn after_failure(&mut self, sql: &str) -> Result<Rows, Failure> {
        self.host.meter.carry_on(STATEMENT_STEPS)?;
        let ending = self.parsing(sql, || syntax::ending(sql))?;
        if ending.is_some() {
            self.own_sql(&["ROLLBACK"])?;
            self.progress = Progress::default();
        }
        let advice = match ending {
            Some(Ending::Rollback) => return Ok(Rows::default()),
            Some(Ending::Commit) => "start it again from BEGIN",
            None => "send ROLLBACK, and start it again from BEGIN",
        };
        let message = format!("an earlier error has rolled this transaction back: {advice}");
        Err(Code::Conflict.error(message).into())
    }
}
