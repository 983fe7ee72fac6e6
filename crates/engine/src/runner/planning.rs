//! Has each statement planned by its database's [statistics](crate::statistics), and renews those.

use super::{Failure, Runner};
use crate::Writes;
use crate::connection::{Statement, TextHash};
use crate::meter::Stop;
use crate::syntax::{self, Ending, Kind};

impl Runner<'_, '_> {
    /// One that this database would have prepared just so.
    pub(super) fn take_prepared(
        &mut self,
        hash: TextHash,
        sql: &str,
    ) -> Result<Option<Box<Statement>>, Stop> {
        self.planning = self.shared.planning(self.host)?;
        let statements = &mut self.connection.statements;
        let basis = match &self.planning {
            Some(planning) => statements.asked_for(hash).map(|names| planning.basis(names)),
            None => Some(None),
        };
        Ok(basis.and_then(|basis| statements.take(hash, sql, basis)))
    }

    /// For one that has just been prepared.
    pub(super) fn with_basis(
        &mut self,
        hash: TextHash,
        mut statement: Statement,
    ) -> Box<Statement> {
        if let Some(planning) = &self.planning {
            let names = planning.take_asked();
            statement.basis = planning.basis(&names);
            self.connection.statements.note_asked(hash, names);
        }
        statement.into()
    }

    /// Statistics are only advice, so where they can't be written, `ANALYZE` does nothing.
    pub(super) fn may_analyze(&self) -> Result<bool, Stop> {
        match self.admit_write(Kind::Analyze) {
            Ok(()) => {
                Ok(self.rules.writes == Writes::Allowed && self.host.overflow.get().is_none())
            }
            Err(Failure::Statement(_)) => Ok(false),
            // It needs the lock only if it finds something new.
            Err(Failure::Request(Stop::MustWait)) => Ok(!self.rules.on_snapshot),
            Err(Failure::Request(stop)) => Err(stop),
        }
    }

    /// After a statement that has succeeded, and has ended a transaction with an `ANALYZE`.
    pub(super) fn analyze_unless_rolled_back(&self, sql: &str) -> Result<(), Stop> {
        let is_undone =
            matches!(self.parsing(sql, || syntax::ending(sql))?, Some(Ending::Rollback));
        match is_undone || !self.may_analyze()? {
            true => Ok(()),
            false => self.shared.analyze(self.host, self.rules.writes == Writes::Allowed),
        }
    }
}
