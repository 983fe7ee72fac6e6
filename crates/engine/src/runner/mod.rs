//! Runs one client statement at a time, under the session's state and the caller's rules.
//!
//! After every statement, whether it worked or not, the captured changes and the drafted pages say
//! the same thing, and the session holds what a connection of the client's own would remember.

mod alter_column;
mod prepare;
mod writes;

use crate::connection::{Connection, Statement, Statements};
use crate::host::{Counters, Host};
use crate::meter::{BYTES_TO_A_STEP, STATEMENT_STEPS, Stop};
use crate::pragmas::{self, Handling};
use crate::sqlite::STATEMENT_HEAP_BYTES;
use crate::syntax::{self, Kind};
use crate::unreported::Sequences;
use crate::{Writes, arguments, codes};
use alter_column::AlterColumn;
use rusqlite::ffi;
use tidewater_model::sql::{self, Description, Rows, Session, SqlError};
use tidewater_model::{Code, Error, Value, ValueRef, Version, limits};

pub enum Failure {
    Statement(SqlError),
    Request(Stop),
}

impl From<SqlError> for Failure {
    fn from(error: SqlError) -> Self {
        Self::Statement(error)
    }
}

impl From<Error> for Failure {
    fn from(error: Error) -> Self {
        Self::Statement(error.into())
    }
}

impl From<Stop> for Failure {
    fn from(stop: Stop) -> Self {
        Self::Request(stop)
    }
}

impl From<rusqlite::Error> for Failure {
    fn from(error: rusqlite::Error) -> Self {
        Self::Request(error.into())
    }
}

/// What this request may write.
pub struct Rules {
    pub writes: Writes,

    /// The pages are a snapshot for the open transaction alone, so nothing may run after it.
    pub on_snapshot: bool,
    /// The database must reach this version before it is written to.
    pub upgrade: Option<Version>,
    pub locked: bool,
}

/// What lasts as long as one transaction.
#[derive(Default)]
pub struct Progress {
    pub read_only: bool,
    watching_savepoints: bool,
    /// As they were before its first write.
    sequences: Option<Sequences>,
}

pub struct Runner<'a, 'h> {
    pub host: &'a Host<'h>,
    pub connection: &'a mut Connection,
    pub rules: Rules,
    pub session: Session,
    pub progress: Progress,
    pub reply_bytes: usize,
}

impl Runner<'_, '_> {
    pub fn is_autocommit(&self) -> bool {
        self.connection.handle.is_autocommit()
    }

    pub fn describe(&mut self, sql: &str) -> Result<Description, Failure> {
        let (statement, _) = self.prepare(sql)?;
        Ok(Description {
            params: statement.parameters,
            columns: statement.columns,
            is_explain: statement.kind == Kind::Explain,
            is_readonly: !statement.writes,
        })
    }

    pub fn execute(&mut self, call: &sql::Statement) -> Result<Rows, Failure> {
        self.host.meter.carry_on(STATEMENT_STEPS)?;
        if self.rules.on_snapshot && self.is_autocommit() {
            let message = "the database has moved on since the read-only transaction began: \
                           send what follows its end in a request of its own";
            return Err(Code::Conflict.error(message).into());
        }
        let (key, mut statement) = match self.connection.statements.take(&call.sql) {
            Some((key, statement)) => (Some(key), statement),
            None => match self.prepare(&call.sql) {
                Ok((statement, None)) => (Statements::key(&call.sql, &statement), statement),
                Ok((statement, Some(pragma))) => return self.pragma(statement, pragma, call),
                Err(Failure::Statement(error)) if error.code == "SQLITE_ERROR" => {
                    return self.alter_column(&AlterColumn::parse(&call.sql).ok_or(error)?);
                }
                Err(failure) => return Err(failure),
            },
        };
        let result = self.run(&mut statement, call);
        if let Some(key) = key {
            self.connection.statements.put(key, statement);
        }
        result
    }

    fn pragma(
        &mut self,
        mut statement: Statement,
        handling: Handling,
        call: &sql::Statement,
    ) -> Result<Rows, Failure> {
        let Connection { handle, key, tainted, .. } = &mut *self.connection;
        match handling {
            Handling::Echo(name) => {
                let sql = format!("PRAGMA {name}");
                return self.execute(&sql::Statement { sql, ..call.clone() });
            }
            // As in SQLite, this one can't change within a transaction.
            Handling::Set(pragmas::FOREIGN_KEYS, _) if !handle.is_autocommit() => {}
            Handling::Set(switch, on) => {
                let before = key.settings;
                key.settings.set(switch, on);
                key.settings.apply(handle, before)?;
                self.session.pragmas = key.settings.to_session();
            }
            Handling::DeferForeignKeys(on) => {
                *tainted = true;
                handle.pragma_update(None, "defer_foreign_keys", on)?;
            }
            _ => return self.run(&mut statement, call),
        }
        Ok(Rows::default())
    }

    fn run(&mut self, statement: &mut Statement, call: &sql::Statement) -> Result<Rows, Failure> {
        let named = arguments::named_values(&statement.parameters, &call.args, &call.named_args)?;
        if statement.kind == Kind::Vacuum && !self.is_autocommit() {
            let message = "cannot VACUUM from within a transaction";
            return Err(syntax::error("SQLITE_ERROR", message).into());
        }
        let wrapped = self.before(statement)?;
        let arguments = call.args.iter().chain(named).map(Value::as_ref);
        let result = self.step(statement, arguments, call.want_rows);
        self.host.meter.carry_on(0)?;
        self.after(statement, &call.sql, wrapped, result)
    }

    fn step<'v>(
        &mut self,
        statement: &mut Statement,
        arguments: impl Iterator<Item = ValueRef<'v>>,
        want_rows: bool,
    ) -> Result<Rows, SqlError> {
        let (host, handle, session) = (self.host, &self.connection.handle, &mut self.session);
        let connection_total = handle.total_changes();
        let (session_changes, session_total) = (session.changes, session.total_changes);
        host.counters.set(Counters { session_changes, session_total, connection_total });
        handle.set_last_insert_rowid(session.last_insert_rowid);

        let room = limits::REPLY_BYTES.saturating_sub(self.reply_bytes);
        let wanted = want_rows && !statement.columns.is_empty();
        let mut values = Vec::with_capacity(if wanted { 512 } else { 0 });
        host.meter.start_statement();
        let ran = host.guard.watching(|| {
            statement.prepared.run(arguments, |row| !wanted || keep(host, row, &mut values, room))
        });
        let failure = ran.err().map(|()| self.last_error());
        self.reply_bytes += values.len() * usize::from(failure.is_none());

        let (handle, session) = (&self.connection.handle, &mut self.session);
        let changes_rows = statement.kind == Kind::Rows && statement.writes;
        if changes_rows {
            session.changes = handle.changes();
        }
        session.total_changes =
            session_total.wrapping_add(handle.total_changes() - connection_total);
        session.last_insert_rowid = handle.last_insert_rowid();
        match failure {
            Some(error) => Err(error),
            None => Ok(Rows {
                columns: statement.columns.clone(),
                values: values.into(),
                affected: if changes_rows { session.changes } else { 0 },
                last_insert_rowid: changes_rows.then_some(session.last_insert_rowid),
            }),
        }
    }

    /// Why SQLite's last call failed, in our words where the cause was ours.
    fn last_error(&mut self) -> SqlError {
        let (code, mut message) = self.connection.handle.last_error();
        match code & 0xff {
            ffi::SQLITE_TOOBIG if self.host.meter.is_inline() => {
                self.host.meter.stop(Stop::OverBudget);
            }
            ffi::SQLITE_TOOBIG => {
                let mib = limits::ROW_BYTES >> 20;
                message += &format!(": a row or a statement may have {mib} MiB at most");
            }
            // After these, SQLite may have dropped the schema that it had loaded.
            ffi::SQLITE_CORRUPT | ffi::SQLITE_SCHEMA => self.connection.tainted = true,
            ffi::SQLITE_NOMEM => {
                let mib = STATEMENT_HEAP_BYTES >> 20;
                let message = format!(
                    "a statement needs over {mib} MiB of memory: use fewer large values at once"
                );
                self.host.meter.stop(Code::TooLarge.error(message).into());
                self.connection.tainted = true;
            }
            _ => {}
        }
        let refusal = self.host.guard.take_refusal();
        refusal.map_or_else(|| syntax::error(codes::name(code), message), SqlError::from)
    }
}

/// Adds a row to a reply, and says whether there may be more.
fn keep(
    host: &Host<'_>,
    row: &mut dyn Iterator<Item = ValueRef<'_>>,
    values: &mut Vec<u8>,
    room: usize,
) -> bool {
    let before = values.len();
    for value in row {
        value.encode(values);
        if values.len() > room {
            let mib = limits::REPLY_BYTES >> 20;
            host.meter
                .exceed(format!("the reply would pass {mib} MiB: ask for fewer rows at once"));
            return false;
        }
    }
    host.meter.spend(((values.len() - before) / BYTES_TO_A_STEP) as u64).is_ok()
}
