//! Runs one client statement at a time, under the session's state and the caller's rules.
//!
//! After every statement, whether it worked or not, the captured changes and the drafted pages say
//! the same thing, and the session holds what a connection of the client's own would remember.

mod alter_column;
mod beneath;
mod copies;
mod doubts;
mod failed;
mod limited;
mod marks;
mod planning;
mod prepare;
mod references;
mod writes;

use crate::ahead::Purpose;
use crate::connection::{Connection, Statement, TextHash};
use crate::engine::Shared;
use crate::host::Host;
use crate::meter::{BYTES_TO_A_STEP, STATEMENT_STEPS, Stop, too_big};
use crate::pragmas::{self, Handling};
use crate::sqlite::{LastError, Row};
use crate::statistics::Planning;
use crate::syntax::{self, Kind};
use crate::unreported::Sequences;
use crate::{App, PutOff, Writes, arguments, codes, large, remnants};
use alter_column::AlterColumn;
pub use doubts::IndexUse;
use rusqlite::config::DbConfig::SQLITE_DBCONFIG_ENABLE_FKEY;
use rusqlite::ffi;
use std::sync::Arc;
use tidewater_model::schema::creates_sync_table;
use tidewater_model::sql::{self, Description, Rows, Session, SqlError};
use tidewater_model::{Code, Error, Value, ValueRef, Version, limits};
use tidewater_sqlite::estimates::planning_by;

/// A statement's rows get as much room at once as they have needed before, up to this.
const USUAL_REPLY_BYTES: usize = 14 << 10;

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
    /// As [`Context::unsettled`](crate::Context::unsettled).
    pub unsettled: Option<Arc<PutOff>>,
    /// The database's app, if its writes go [beneath](Writes::Beneath) an upgrade.
    pub awaited: Option<App>,
    /// The pages are a snapshot for the open transaction alone, so nothing may run after it.
    pub on_snapshot: bool,
    /// The database must reach this version before it is written to.
    pub upgrade: Option<Version>,
    /// The same, once the transaction that the request found open has ended.
    pub later_upgrade: Option<Version>,
    /// The client names no version, so even its reads must come after that upgrade.
    pub reads_newest: bool,
    pub locked: bool,
    /// The database's app, in a restore or an import. Those rows may be of any of its versions.
    pub loads_into: Option<App>,
    /// The operator may run DDL despite a lock, as the database's upgrade has failed.
    pub mends: bool,
    /// Whether it may move phones' marks.
    pub may_mark: bool,
    /// Whether it may read what indexes [keep of deleted rows](crate::remnants).
    pub sees_remnants: bool,
    /// Whether rows that are loaded may be the children of a table that its app has made again.
    pub may_have_heirs: bool,
}

/// What lasts as long as one transaction.
#[derive(Default)]
pub struct Progress {
    pub read_only: bool,
    /// It began in an earlier request.
    pub is_resumed: bool,
    /// An error has rolled it back, and its client has yet to end it.
    has_failed: bool,
    watching_savepoints: bool,
    /// It has had an `ANALYZE`, which is carried out once it has committed.
    analyzes: bool,
    /// As they were before its first write.
    sequences: Option<Sequences>,
    rebuilds: references::Rebuilds,
}

impl Progress {
    pub fn has_only_read(&self) -> bool {
        self.sequences.is_none()
    }
}

pub struct Runner<'a, 'h> {
    pub shared: &'a Shared,
    pub host: &'a Host<'h>,
    pub connection: &'a mut Connection,
    pub rules: Rules,
    pub session: Session,
    pub progress: Progress,
    /// Only the first of a request's statements that is stopped at a limit is logged.
    pub has_logged: bool,
    /// Once the first of the request's transactions has ended, whether that committed any write.
    pub first_wrote: Option<bool>,
    /// For the running statement, if the database has statistics.
    pub planning: Option<Planning>,
}

impl Runner<'_, '_> {
    pub fn is_autocommit(&self) -> bool {
        self.connection.handle.is_autocommit()
    }

    pub fn describe(&mut self, sql: &str) -> Result<Description, Failure> {
        let statement = match self.limited(sql, |runner| runner.prepare(sql)) {
            Ok((statement, _)) => statement,
            Err(Failure::Statement(error)) if codes::is_plain(&error.code) => {
                self.parsing(sql, || AlterColumn::parse(sql))?.ok_or(error)?;
                let (params, columns) = Default::default();
                return Ok(Description { params, columns, is_explain: false, is_readonly: false });
            }
            Err(failure) => return Err(failure),
        };
        Ok(Description {
            params: statement.parameters,
            columns: statement.columns,
            is_explain: statement.kind == Kind::Explain,
            is_readonly: !statement.writes,
        })
    }

    /// Leaves a statement prepared for a later request.
    pub fn prepare_ahead(&mut self, sql: &str) {
        if let Ok((statement, None)) = self.limited(sql, |runner| runner.prepare(sql)) {
            self.connection.statements.put(TextHash::of(sql), sql, statement.into());
        }
    }

    pub fn execute(&mut self, call: &sql::Statement) -> Result<Rows, Failure> {
        // Even a locked app gets the tables in which sync keeps its marks.
        let mends = self.rules.mends;
        self.rules.mends |= call.sql.starts_with('C') && creates_sync_table(&call.sql);
        let result = self.keeping_transaction_whole(call);
        self.rules.mends = mends;
        if self.is_autocommit() {
            self.first_wrote.get_or_insert_with(|| self.host.has_committed());
            self.rules.upgrade = self.rules.upgrade.or(self.rules.later_upgrade);
        }
        result
    }

    fn execute_within_limits(&mut self, call: &sql::Statement) -> Result<Rows, Failure> {
        self.limited(&call.sql, |runner| runner.plan_and_run(call))
    }

    fn plan_and_run(&mut self, call: &sql::Statement) -> Result<Rows, Failure> {
        self.host.meter.carry_on(STATEMENT_STEPS)?;
        if self.rules.on_snapshot && self.is_autocommit() {
            let message = "the database has moved on since the read-only transaction began: \
                           send what follows its end in a request of its own";
            return Err(Code::Conflict.error(message).into());
        }
        if self.host.overflow.get().is_some() && self.is_autocommit() {
            return Err(Stop::from(large::ended()).into());
        }
        self.check_may_mark(&call.sql)?;
        let hash = TextHash::of(&call.sql);
        let mut statement = match self.take_prepared(hash, &call.sql)? {
            Some(statement) => statement,
            None => match self.prepare(&call.sql) {
                Ok((statement, None)) => self.with_basis(hash, statement),
                Ok((statement, Some(pragma))) => return self.pragma(statement, pragma, call),
                Err(Failure::Statement(error)) if codes::is_plain(&error.code) => {
                    let alter = self.parsing(&call.sql, || AlterColumn::parse(&call.sql))?;
                    let alter = alter.ok_or(error)?;
                    self.check_spares_marks(Kind::Ddl, &call.sql)?;
                    return self.alter_column(&alter);
                }
                Err(failure) => return Err(failure),
            },
        };
        if statement.kind == Kind::Ddl {
            return self.run_ddl(&mut statement, call);
        }
        // This goes by the rows, and another database may have left the statement prepared.
        self.refuse_name_as_text(&call.sql)?;
        let reloads = self.connection.reloads;
        let result = self.run(&mut statement, call);
        // One that has rolled back a change of schema still has that schema's columns.
        if reloads == self.connection.reloads {
            self.connection.statements.put(hash, &call.sql, statement);
        }
        result
    }

    fn run_ddl(
        &mut self,
        statement: &mut Statement,
        call: &sql::Statement,
    ) -> Result<Rows, Failure> {
        let spares_children = self.connection.key.settings.get(pragmas::FOREIGN_KEYS)
            && self.drops_to_rebuild(&call.sql)?;
        if spares_children {
            self.connection.tainted = true;
            self.connection.handle.set_db_config(SQLITE_DBCONFIG_ENABLE_FKEY, false)?;
        }
        let result = self.run(statement, call);
        if spares_children {
            self.connection.handle.set_db_config(SQLITE_DBCONFIG_ENABLE_FKEY, true)?;
        }
        let lens = self.host.capture.borrow().lens.clone();
        if let (Err(Failure::Statement(error)), Some(lens)) = (&result, lens) {
            lens.explain_failed_rename(&call.sql, &error.message)?;
        }
        result
    }

    fn pragma(
        &mut self,
        mut statement: Statement,
        handling: Handling,
        call: &sql::Statement,
    ) -> Result<Rows, Failure> {
        if handling == Handling::Set(pragmas::QUERY_ONLY, true) {
            self.flush_indexes()?;
        }
        let Connection { handle, key, tainted, .. } = &mut *self.connection;
        match handling {
            Handling::Echo(name) => {
                let sql = format!("PRAGMA {name}");
                return self.execute_within_limits(&sql::Statement { sql, ..call.clone() });
            }
            // As in SQLite, this one can't change within a transaction.
            Handling::Set(pragmas::FOREIGN_KEYS, _) if !handle.is_autocommit() => {}
            Handling::Set(switch, on) => {
                let mut settings = key.settings;
                settings.set(switch, on);
                if let Err(error) = settings.apply(handle, key.settings) {
                    *tainted = true;
                    // An R*Tree keeps a statement running, and so `LIKE` can't be defined again.
                    if error.sqlite_error_code() != Some(rusqlite::ErrorCode::DatabaseBusy) {
                        return Err(error.into());
                    }
                    let message = "this setting can't change here: set it before the transaction";
                    return Err(syntax::error(codes::OTHER, message).into());
                }
                (key.settings, self.session.pragmas) = (settings, settings.to_session());
            }
            Handling::TrustIndexes => self.trust_suspect_indexes()?,
            Handling::AbandonWrites => {
                self.admit_write(Kind::Pragma)?;
                crate::upgrade::additions::forget(&mut self.host.draft.borrow_mut().header);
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
        if !statement.may_run_ahead {
            self.host.meter.stop_if_void()?;
        }
        let named = arguments::named_values(&statement.parameters, &call.args, &call.named_args)?;
        if statement.kind == Kind::Vacuum && !self.is_autocommit() {
            let message = "cannot VACUUM from within a transaction";
            return Err(syntax::error(codes::OTHER, message).into());
        }
        if statement.reads_remnants && !self.rules.sees_remnants {
            return Err(remnants::forbidden().into());
        }
        let is_anew = self.is_autocommit() && statement.kind != Kind::Finish;
        if let Some(version) = self.rules.upgrade.filter(|_| is_anew && self.rules.reads_newest) {
            return Err(Stop::NeedsUpgrade(version).into());
        }
        self.check_order(statement, &call.sql)?;
        self.refuse_doubted_search(statement)?;
        if let Some(index) = &statement.index_use.trusts {
            return self.trust_index(index);
        }
        if statement.kind == Kind::Analyze {
            self.progress.analyzes |= self.may_analyze()?;
        }
        let wrapped = self.before(statement)?;
        let captured = self.host.capture.borrow().bytes();
        let arguments = call.args.iter().chain(named).map(Value::as_ref);
        let result = self.step(statement, arguments, call.want_rows);
        self.host.meter.carry_on(0)?;
        if self.host.meter.is_void() {
            return Ok(Rows::default());
        }
        // FTS writes out the rows that it held back whenever it sees fit, even for a read.
        let has_captured = captured != self.host.capture.borrow().bytes();
        if has_captured && self.progress.sequences.is_none() {
            let message = "a statement that only reads has changed rows, so nothing of this \
                           request was applied: make the change with INSERT, UPDATE or DELETE";
            return Err(Stop::from(Code::BadRequest.error(message)).into());
        }
        let may_have_written = statement.writes
            || matches!(statement.kind, Kind::Savepoint | Kind::Finish)
            || has_captured;
        self.after(statement, &call.sql, wrapped, may_have_written, result)
    }

    fn step<'v>(
        &mut self,
        statement: &mut Statement,
        arguments: impl Iterator<Item = ValueRef<'v>> + Clone,
        want_rows: bool,
    ) -> Result<Rows, SqlError> {
        let (host, handle, session) = (self.host, &self.connection.handle, &mut self.session);
        tidewater_sqlite::sharing::set_changes(handle, session.changes, session.total_changes);
        tidewater_sqlite::set_last_insert_rowid(handle, session.last_insert_rowid);

        let reply_bytes = &host.meter.footprint.reply_bytes;
        let earlier = reply_bytes.get();
        let room = limits::REPLY_BYTES.saturating_sub(earlier);
        let wanted = want_rows && !statement.columns.is_empty();
        let mut values = Vec::with_capacity(if wanted { statement.usual_reply_bytes } else { 0 });
        // A load stops at its first error, so it has no use for undoing one statement.
        let journals = statement.writes && !self.connection.key.settings.loading;
        let watched = || {
            host.guard.watching(statement.kind, || {
                let on_row = |row: Row<'_>| {
                    !wanted || host.meter.is_void() || keep(host, row.values(), &mut values, room)
                };
                let purpose = if statement.writes { Purpose::Write } else { Purpose::Query };
                let purpose =
                    (statement.may_run_ahead && host.meter.is_inline()).then_some(purpose);
                let failed = || {
                    if host.meter.has_stopped() { handle.last_code() } else { handle.last_error() }
                };
                let run = || statement.prepared.run(arguments, on_row, failed);
                host.ahead.during(purpose, || match journals {
                    true => tidewater_sqlite::journaling(handle, run),
                    false => run(),
                })
            })
        };
        // SQLite may plan it again, for its arguments.
        let ran = planning_by(self.planning.as_ref().map(|it| it as _), watched);
        host.follow_up_roots(&mut statement.roots);
        // Only an open transaction goes on, as nothing is settled between its statements.
        if host.meter.is_void() && (ran.is_err() || handle.is_autocommit()) {
            host.meter.stop(Stop::OverBudget);
        }
        let failure = ran.err().map(|error| self.explain(error));
        if failure.is_none() && values.len() <= USUAL_REPLY_BYTES {
            statement.usual_reply_bytes = statement.usual_reply_bytes.max(values.len());
        }
        let is_kept = failure.is_none() && host.meter.pace(0).is_ok();
        reply_bytes.set(earlier + values.len() * usize::from(is_kept));

        let (handle, session) = (&self.connection.handle, &mut self.session);
        let changes_rows = statement.kind == Kind::Rows && statement.writes;
        if changes_rows {
            session.changes = handle.changes();
        }
        session.total_changes = handle.total_changes();
        session.last_insert_rowid = handle.last_insert_rowid();
        // Some clients keep their own until they are told another, and a new session's is 0.
        let has_rowid =
            statement.inserts && (session.changes > 0 || session.last_insert_rowid != 0);
        match failure {
            Some(error) => Err(error),
            None => Ok(Rows {
                columns: statement.columns.clone(),
                values: values.into(),
                affected: if changes_rows { session.changes } else { 0 },
                last_insert_rowid: has_rowid.then_some(session.last_insert_rowid),
            }),
        }
    }

    /// Why SQLite's last call failed, in our words where the cause was ours.
    fn explain(&mut self, LastError { code, mut message, has_place }: LastError) -> SqlError {
        match code & 0xff {
            ffi::SQLITE_ERROR => {
                message = tidewater_schema::sql::as_for_its_writer(&message).into()
            }
            ffi::SQLITE_TOOBIG => message = too_big(&message),
            // A stand-in lacked a row. A schema that was dropped for that is noticed all the same.
            ffi::SQLITE_CORRUPT if self.host.meter.is_void() => {}
            // After these, SQLite may have dropped the schema that it had loaded.
            ffi::SQLITE_CORRUPT | ffi::SQLITE_SCHEMA => self.connection.tainted = true,
            ffi::SQLITE_NOMEM => {
                // If the meter refused the memory, it has given its reason already.
                let message = "this node is out of memory: try again";
                self.host.meter.stop(Code::Unavailable.error(message).into());
                self.connection.tainted = true;
            }
            _ => {}
        }
        // The reason for the stop replaces it. That is as a rule a missing page, so it must be quick.
        if self.host.meter.has_stopped() {
            return SqlError { code: String::new(), message };
        }
        if message.contains(tidewater_schema::HIDDEN)
            && let Some(lens) = &self.host.capture.borrow().lens
        {
            message = lens.without_hidden_names(&message);
        }
        let refusal = self.host.guard.take_refusal();
        let name = codes::name(code, &message, has_place);
        refusal.map_or_else(|| syntax::error(name, message), SqlError::from)
    }
}

/// Adds a row to a reply, and says whether there may be more.
fn keep<'v>(
    host: &Host<'_>,
    row: impl Iterator<Item = ValueRef<'v>>,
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
    host.meter.footprint.reply_bytes.update(|bytes| bytes + values.len() - before);
    host.meter.spend(((values.len() - before) / BYTES_TO_A_STEP) as u64).is_ok()
}
