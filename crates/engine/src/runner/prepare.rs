//! Turns a client's text into a statement, in the names of its version and under the guard.

use super::{Failure, IndexUse, Runner};
use crate::connection::Statement;
use crate::meter::Stop;
use crate::pragmas::Handling;
use crate::sqlite::Prepared;
use crate::syntax::{self, Kind};
use tidewater_model::{Code, limits};
use tidewater_schema::sql::Tokens;
use tidewater_sqlite::{estimates::planning_by, text};

/// Steps that parsing and planning are worth, for each byte of text.
const STEPS_TO_A_BYTE: u64 = 4;
/// The tokens of a shorter text are too small to count against the node's memory.
const SHORT_SQL_BYTES: usize = 16 << 10;
/// Roughly what the description of a column or a parameter takes.
const NAME_BYTES: usize = 96;

impl Runner<'_, '_> {
    /// Pays for `work` that turns `sql` into tokens, which can take forty times its size.
    pub fn parsing<T>(&self, sql: &str, work: impl FnOnce() -> T) -> Result<T, Stop> {
        self.host.meter.carry_on(sql.len() as u64 * STEPS_TO_A_BYTE)?;
        match sql.len() < SHORT_SQL_BYTES {
            true => Ok(work()),
            false => self.host.meter.with_tokens(Tokens::memory_bytes(sql), work),
        }
    }

    /// Has no effect on the database or the connection. A pragma comes with what to do for it.
    pub(super) fn prepare(&mut self, sql: &str) -> Result<(Statement, Option<Handling>), Failure> {
        self.host.meter.stop_if_void()?;
        if sql.len() > limits::SQL_BYTES {
            let mib = limits::SQL_BYTES >> 20;
            let message = format!("the statement is over {mib} MiB: split it, or use arguments");
            return Err(Code::TooLarge.error(message).into());
        }
        let (as_sent, is_exact) = (sql, self.connection.key.settings.loading);
        let lens = self.host.capture.borrow().lens.clone().filter(|_| !is_exact);
        let (kind, sql) = self.parsing(sql, || {
            let (kind, sql) = syntax::classify(sql)?;
            Ok::<_, Failure>((
                kind,
                lens.as_ref().map_or(Ok(sql.into()), |lens| lens.rewrite(sql))?,
            ))
        })??;

        if let Some(lens) = lens.as_ref().filter(|_| kind == Kind::Ddl) {
            self.parsing(&sql, || lens.check_own_table(&self.connection.handle, &sql))??;
        }

        let guard = &self.host.guard;
        _ = (guard.take_pragma(), guard.take_remnants_read(), guard.take_searched());
        _ = (guard.take_marks_changed(), guard.take_suspect_uses());
        let prepare = || guard.watching(kind, || Prepared::new(&self.connection.handle, &sql));
        let prepared = planning_by(self.planning.as_ref().map(|it| it as _), prepare);
        let (is_reported, searched) = (guard.take_remnants_read(), guard.take_searched());
        let suspect = guard.take_suspect_uses().searched().filter(|_| !is_exact);
        let pragma = guard.take_pragma().filter(|_| kind == Kind::Pragma);
        let prepared = prepared.map_err(|()| self.explain(self.connection.handle.last_error()));
        self.host.meter.carry_on(0)?;
        let prepared = match prepared {
            Ok(Some((prepared, rest))) if syntax::is_blank(rest) => prepared,
            Ok(Some(_)) => return Err(syntax::many_statements().into()),
            Ok(None) => return Err(syntax::no_statement().into()),
            Err(error) => {
                // In a locked app, say so whatever else is wrong with it.
                self.refuse_ddl_if_locked(kind)?;
                return Err(error.into());
            }
        };

        self.check_spares_marks(kind, as_sent)?;
        let (kind, writes) = match (kind, pragma) {
            (_, Some(Handling::Store)) => (Kind::Ddl, true),
            (_, Some(handling)) => {
                (kind, matches!(handling, Handling::Write | Handling::TrustIndexes))
            }
            (Kind::Explain | Kind::Begin { .. }, _) => (kind, false),
            _ => (kind, !prepared.is_read_only()),
        };
        let changes_rows = kind == Kind::Rows && writes;
        let inserts =
            changes_rows && syntax::inserts(text::tokens(&sql).map(|(_, bytes)| &sql[bytes]));
        let remnants = &self.shape().remnants;
        let reads_remnants = matches!(kind, Kind::Rows | Kind::Ddl)
            && !remnants.is_empty()
            && self.parsing(&sql, || remnants.are_open_to(&sql, writes, is_reported))?;
        let mut index_use = match self.shape().may_have_lost_words && kind != Kind::Explain {
            true => self.index_use(&sql, inserts, searched),
            false => IndexUse::default(),
        };
        index_use.suspect = suspect.filter(|_| kind != Kind::Explain);
        // A retyped column is stored with no type, but clients decode by the one that they declared.
        let columns = prepared.columns(|table, name| {
            let column =
                lens.as_ref()?.table(table)?.columns.iter().find(|column| column.name == name)?;
            Some(column.declared_type.clone()).filter(|declared| !declared.is_empty())
        });
        let parameters = prepared.parameters();
        let bytes = prepared.bytes() + sql.len() + NAME_BYTES * (columns.len() + parameters.len());
        let statement = Statement {
            text: Box::default(),
            basis: None,
            may_run_ahead: matches!(kind, Kind::Rows | Kind::Begin { .. })
                && !prepared.uses_virtual_tables(),
            roots: Default::default(),
            prepared,
            kind,
            writes,
            inserts,
            reads_remnants,
            index_use,
            parameters,
            columns,
            bytes,
            usual_reply_bytes: 512,
        };
        Ok((statement, pragma))
    }
}
