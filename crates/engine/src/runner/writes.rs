//! What must happen before and after a statement so that capture misses nothing, and so that a
//! refused write leaves nothing.

use super::{Failure, Progress, Runner};
use crate::Writes;
use crate::capture::{Checks, Mode};
use crate::connection::Statement;
use crate::large;
use crate::meter::Stop;
use crate::pragmas;
use crate::shape::Shape;
use crate::sqlite::WATCH_SAVEPOINTS;
use crate::syntax::Kind;
use crate::unreported::{self, Sequences};
use std::sync::{Arc, atomic::Ordering::Relaxed};
use tidewater_model::sql::{Rows, SqlError};
use tidewater_model::{Code, Error};
use tidewater_schema::sql::quote;
use tidewater_schema::{HIDDEN, PutAside};

/// Whether a savepoint of ours is around the statement, to undo it if it breaks a lock.
pub(super) struct Wrapped(bool);

impl Runner<'_, '_> {
    pub(super) fn before(&mut self, statement: &Statement) -> Result<Wrapped, Failure> {
        let in_transaction = !self.is_autocommit();
        if statement.writes {
            self.admit_write(statement.kind)?;
            self.keeping_deferral(|it| it.start_writing(in_transaction))?;
            if self.connection.missed_ddl && !self.host.capture.borrow().now.reshaped {
                self.follow_schema("")?;
                self.host.meter.start_statement();
            }
        }
        if !in_transaction && matches!(statement.kind, Kind::Begin { .. } | Kind::Savepoint) {
            self.keeping_deferral(Self::settle_cookie)?;
        }
        // FTS holds rows back, and writes them out just as a savepoint opens: to us inside it, but
        // to SQLite outside. An empty savepoint gets that over with first.
        if statement.writes || statement.kind == Kind::Savepoint {
            self.flush_indexes()?;
        }
        let wrapped = statement.writes && in_transaction && self.rules.locked;
        if wrapped {
            self.own_sql(&["SAVEPOINT tidewater"])?;
        }
        let mut capture = self.host.capture.borrow_mut();
        capture.mode = if statement.kind == Kind::Ddl { Mode::KnownTables } else { Mode::On };
        capture.earlier_types.app.clone_from(&self.rules.loads_into);
        capture.checks = match (self.rules.locked, in_transaction) {
            (true, _) => Checks::Enforce,
            (false, true) => Checks::Remember,
            (false, false) => Checks::Skip,
        };
        self.connection.altered |= statement.kind == Kind::Ddl && statement.writes;
        Ok(Wrapped(wrapped))
    }

    /// Has FTS write out the rows that it holds back.
    pub(super) fn flush_indexes(&self) -> rusqlite::Result<()> {
        match self.progress.watching_savepoints && self.shape().has_virtual_tables {
            true => self.own_sql(&["SAVEPOINT tidewater", "RELEASE tidewater"]),
            false => Ok(()),
        }
    }

    /// Outside a transaction, SQLite turns `defer_foreign_keys` off after any read, even one of ours.
    pub(super) fn keeping_deferral(
        &mut self,
        read: impl FnOnce(&mut Self) -> rusqlite::Result<()>,
    ) -> rusqlite::Result<()> {
        const PRAGMA: &str = "defer_foreign_keys";
        // Setting it taints the connection.
        let is_on = self.connection.tainted
            && self.is_autocommit()
            && self.connection.handle.pragma_query_value(None, PRAGMA, |row| row.get(0))?;
        read(self)?;
        if is_on { self.connection.handle.pragma_update(None, PRAGMA, true) } else { Ok(()) }
    }

    /// A transaction may outlast this request, and would then find the new cookie in the pages.
    /// SQLite would load the stored schema, which is not that of the client's version.
    fn settle_cookie(&mut self) -> rusqlite::Result<()> {
        if std::mem::take(&mut self.connection.has_old_cookie) {
            self.host.draft.borrow_mut().settle_file_headers();
            assert!(self.connection.handle.forget_pages(), "no transaction is open");
            self.connection.reload(self.host)?;
        }
        Ok(())
    }

    pub(super) fn admit_write(&self, kind: Kind) -> Result<(), Failure> {
        if self.progress.read_only || self.connection.key.settings.get(pragmas::QUERY_ONLY) {
            let message = "this transaction or session was declared read-only: write in another";
            return Err(Code::ReadOnly.error(message).into());
        }
        match (&self.rules.writes, self.rules.upgrade) {
            (Writes::Refused(error), _) => Err(error.clone().into()),
            (Writes::Locked, _) => Err(Stop::MustWait.into()),
            (_, Some(version)) => Err(Stop::NeedsUpgrade(version).into()),
            (_, None) => self.refuse_ddl_if_locked(kind),
        }
    }

    pub(super) fn refuse_ddl_if_locked(&self, kind: Kind) -> Result<(), Failure> {
        match kind == Kind::Ddl && self.rules.locked && !self.rules.mends {
            true => Err(ddl_is_locked().into()),
            false => Ok(()),
        }
    }

    fn start_writing(&mut self, in_transaction: bool) -> rusqlite::Result<()> {
        if self.progress.sequences.is_none() {
            self.progress.sequences = Some(self.sequences()?);
        }
        if in_transaction && !self.progress.watching_savepoints {
            self.own_sql(&[WATCH_SAVEPOINTS])?;
            self.progress.watching_savepoints = true;
        }
        Ok(())
    }

    pub(super) fn after(
        &mut self,
        statement: &Statement,
        sql: &str,
        Wrapped(wrapped): Wrapped,
        may_have_written: bool,
        mut result: Result<Rows, SqlError>,
    ) -> Result<Rows, Failure> {
        if let Some(excess) = self.host.meter.end_statement() {
            result = Err(excess.into());
            // It may have been stopped halfway, in a way that SQLite takes for success.
            if may_have_written && !self.is_autocommit() {
                self.own_sql(&["ROLLBACK"])?;
            }
        }
        if wrapped && !self.is_autocommit() {
            let breach = self.host.capture.borrow().breach_of_lock().cloned();
            if let Some(breach) = breach {
                result = Err(breach.into());
                self.session.changes = 0;
                self.own_sql(&["ROLLBACK TO tidewater"])?;
            }
            self.own_sql(&["RELEASE tidewater"])?;
        }
        self.check_can_go_on(statement.kind, &result)?;
        self.host.capture.borrow_mut().mode = Mode::On;
        if let (Kind::Begin { read_only }, Ok(_)) = (statement.kind, &result) {
            self.progress.read_only = read_only;
        }
        let is_ddl = statement.kind == Kind::Ddl && statement.writes;
        if is_ddl && result.is_ok() {
            self.follow_ddl(sql)?;
        }
        if let Some(rows) = result.as_ref().ok().filter(|it| statement.inserts && it.affected > 0) {
            self.note_copy(sql, rows.affected)?;
            self.note_alembics_copy(sql)?;
        }
        let analyzes = self.progress.analyzes && result.is_ok();
        if self.is_autocommit() {
            self.refuse_unfinished_rebuilds()?;
            self.end_transaction()?;
            if self.host.overflow.get().is_some() {
                return Ok(result?);
            }
        }
        // DDL changes the loaded schema, and so does undoing it. An error may drop it.
        let may_undo = statement.kind == Kind::Finish || result.is_err();
        let is_unchanged = self.connection.has_its_schema();
        if is_ddl || may_undo && (self.connection.altered || !is_unchanged) {
            self.connection.altered = true;
            self.connection.reload(self.host)?;
        } else if !is_unchanged {
            let message = "SQLite changed the schema unasked, so nothing of this request was \
                           applied: try again";
            return Err(Stop::from(Code::Unavailable.error(message)).into());
        }
        if self.is_autocommit() {
            self.settle_children()?;
            if analyzes {
                self.analyze_unless_rolled_back(sql)?;
            }
        }
        Ok(result?)
    }

    /// Has the children in dropped tables and columns follow what the transaction that has just
    /// committed did to their parents. It is a part of the same record.
    fn settle_children(&mut self) -> Result<(), Stop> {
        while !self.host.capture.borrow().fates.is_empty() {
            let fates = std::mem::take(&mut self.host.capture.borrow_mut().fates);
            let lens = self.host.capture.borrow().lens.clone().expect("it has loose keys");
            self.own_sql(&["BEGIN"])?;
            self.start_writing(true)?;
            let (handle, settings) = (&self.connection.handle, self.connection.key.settings);
            match settings.setting_aside(handle, || fates.settle(handle, lens.loose_keys())) {
                Err(error)
                    if error.sqlite_error_code()
                        == Some(rusqlite::ErrorCode::ConstraintViolation) =>
                {
                    let message = format!("nothing of this request was applied, since {error}");
                    return Err(Code::BadRequest.error(message).into());
                }
                settled => settled?,
            }
            if fates.has_taken() {
                let mut keys = lens.loose_keys().iter();
                let found = keys.try_fold(false, |found, key| match found {
                    true => Ok(true),
                    false => key.has_orphans(handle),
                })?;
                self.host.draft.borrow_mut().header.has_no_orphans = !found;
                self.host.capture.borrow_mut().seeks_orphans = found;
            }
            self.own_sql(&["COMMIT"])?;
            self.end_transaction()?;
        }
        Ok(())
    }

    /// Some failures end the whole request, so that nothing of it is committed or remembered.
    fn check_can_go_on(&self, kind: Kind, result: &Result<Rows, SqlError>) -> Result<(), Stop> {
        let overflow = self.host.overflow.get();
        // A load that doesn't fit comes again as a large one, under the same idempotency key.
        let is_loads_commit = self.connection.key.settings.loading && kind == Kind::Finish;
        match result {
            Err(error) if overflow.is_some() || is_loads_commit && error.is(Code::TooLarge) => {
                Err(Error::from(error.clone()).into())
            }
            _ if overflow.is_some_and(|it| it.has_rolled_back.load(Relaxed)) => {
                Err(large::ended().into())
            }
            _ => Ok(()),
        }
    }

    pub(super) fn follow_ddl(&mut self, sql: &str) -> Result<(), Stop> {
        self.follow_schema(sql)?;
        if !self.is_autocommit() && !self.rules.mends {
            self.host.capture.borrow_mut().now.breach.get_or_insert_with(ddl_is_locked);
        }
        Ok(())
    }

    fn note_copy(&mut self, sql: &str, inserted: u64) -> Result<(), Stop> {
        if self.host.capture.borrow().now.shape.namesakes.is_empty() {
            return Ok(());
        }
        let before = self.shape();
        let (schema, watched) = (&before.own.followed.schema, &before.namesakes);
        let copy = self.parsing(sql, || PutAside::after_insert(schema, watched, sql))?;
        let Some((old, schema)) = copy else { return Ok(()) };
        let count = format!("SELECT count(*) FROM main.{}", quote(old));
        if self.connection.handle.query_row(&count, [], |row| row.get(0)) == Ok(inserted as i64) {
            let mut own = before.own.clone();
            own.followed.schema = Arc::new(schema);
            let shape = Shape::read(&self.connection.handle, own)?;
            let now = &mut self.host.capture.borrow_mut().now;
            (now.shape, now.reshaped) = (Arc::new(shape), true);
        }
        Ok(())
    }

    fn follow_schema(&mut self, sql: &str) -> Result<(), Stop> {
        let (handle, before) = (&self.connection.handle, self.shape());
        let lens = self.host.capture.borrow().lens.clone();
        let mut own = before.own.clone();
        own.followed = own.followed.past_ids(self.host.next.epoch.last_outranking().0);
        let shape = Shape::read(handle, own.follow(handle, sql, lens.as_deref())?)?;
        self.refuse_shadow_parents(&before, &shape)?;
        for table in &shape.own.followed.schema.tables {
            let is_reserved = |name: &str| name.to_ascii_lowercase().starts_with(HIDDEN);
            if table.columns.iter().any(|column| is_reserved(&column.name)) {
                let message =
                    format!("names that start with {HIDDEN} are reserved: choose another");
                return Err(Code::BadRequest.error(message).into());
            }
            if before.own.followed.schema.table(table.id).is_none() {
                unreported::capture_table(self.host, handle, table)?;
            }
        }
        if let Some(excess) = self.host.meter.end_statement() {
            return Err(excess.into());
        }
        let now = &mut self.host.capture.borrow_mut().now;
        (now.shape, now.reshaped) = (Arc::new(shape), true);
        Ok(())
    }

    /// Whatever was rolled back has been forgotten by now, so what is left was committed.
    fn end_transaction(&mut self) -> Result<(), Stop> {
        let Some(before) = std::mem::take::<Progress>(&mut self.progress).sequences else {
            return Ok(());
        };
        unreported::capture_overwritten(self.host, &self.connection.handle)?;
        self.sequences()?.capture_since(&before, &mut self.host.capture.borrow_mut());
        let is_reshaped = self.host.capture.borrow().now.reshaped;
        if is_reshaped {
            let fingerprint = self.shape().fingerprint(&self.connection.handle)?;
            let had_suspect = self.host.capture.borrow().committed_shape().has_suspect_index;
            let header = &mut self.host.draft.borrow_mut().header;
            header.fingerprint = fingerprint;
            header.has_checked_entries |= !had_suspect;
            (self.connection.altered, self.connection.has_old_cookie) = (true, true);
        }
        let mut draft = self.host.draft.borrow_mut();
        draft.commit();
        if is_reshaped && std::mem::take(&mut self.connection.missed_ddl) {
            draft.touch_first_page()?;
        }
        // They may be from the past, where nothing is repaired.
        if self.connection.key.settings.loading && draft.is_written() {
            draft.header.has_no_orphans = false;
            draft.header.searches_checked_at = Default::default();
            draft.header.is_examined &=
                !self.shape().may_have_lost_words && !self.rules.may_have_heirs;
        }
        if let Some(release) = self.host.capture.borrow().now.written_release {
            let is_loaded = self.connection.key.settings.loading;
            crate::upgrade::additions::note_write(&mut draft.header, release, is_loaded);
        }
        draft.header.is_unchecked &= self.connection.missed_ddl || !draft.is_written();
        self.host.capture.borrow_mut().commit();
        Ok(())
    }

    fn sequences(&self) -> rusqlite::Result<Sequences> {
        Sequences::read(&self.connection.handle, &self.shape())
    }

    pub(super) fn shape(&self) -> Arc<Shape> {
        self.host.capture.borrow().now.shape.clone()
    }

    pub(super) fn own_sql(&self, statements: &[&str]) -> rusqlite::Result<()> {
        let handle = &self.connection.handle;
        statements.iter().try_for_each(|sql| handle.prepare_cached(sql)?.execute([]).map(drop))
    }
}

fn ddl_is_locked() -> Error {
    Code::SchemaLocked.error("the app's schema is locked: change it by publishing a new version")
}
