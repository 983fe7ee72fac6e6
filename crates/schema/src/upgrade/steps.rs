//! Runs a migration's own statements as they would run on a connection of their own, though they
//! share the upgrade's one transaction.

use super::change_counters::ChangeCounters;
use super::orphans::Orphans;
use super::soundness::Sound;
use super::{NamedStorage, Upgrader, misfit, orphans};
use crate::plan::{Action, StatementSettings, TransactionEnd};
use crate::sql::{Tokens, quote, without_likely};
use rusqlite::config::DbConfig::{
    SQLITE_DBCONFIG_ENABLE_FKEY, SQLITE_DBCONFIG_ENABLE_TRIGGER, SQLITE_DBCONFIG_WRITABLE_SCHEMA,
};
use rusqlite::{Connection, OptionalExtension};
use tidewater_sqlite::has_deferred_violations;

pub const STOP_DEFERRING: &str = "PRAGMA defer_foreign_keys = OFF";
/// A virtual table may hold its writes back until a savepoint.
pub const FLUSH: &str = "SAVEPOINT __tw_flush; RELEASE __tw_flush";
const BROKEN_KEY: &str = "FOREIGN KEY constraint failed";

impl Upgrader<'_> {
    pub(super) fn step(
        &mut self,
        shape: &NamedStorage,
        action: Action,
        change_counters: &ChangeCounters,
    ) -> rusqlite::Result<()> {
        let connection = self.connection;
        let rewritten = |sql| shape.lens.rewrite_any(sql).map_err(|error| misfit(error.message));
        match &action {
            Action::Run { sql, settings } => {
                self.guard_heirs(shape, sql)?;
                let sql = rewritten(sql)?;
                connection.set_db_config(SQLITE_DBCONFIG_ENABLE_FKEY, settings.foreign_keys)?;
                // This makes a virtual table's ALTER pass over own views that are broken already.
                let is_alter = Tokens::new(&sql).is(0, "ALTER");
                let is_virtual = is_alter && renames_virtual_table(connection, &sql)?;
                let sound = is_virtual.then(|| Sound::of(connection)).transpose()?;
                let was_lenient = connection.db_config(SQLITE_DBCONFIG_WRITABLE_SCHEMA)?;
                connection
                    .set_db_config(SQLITE_DBCONFIG_WRITABLE_SCHEMA, is_alter || was_lenient)?;
                let ran =
                    self.recorded(shape, |_| run(connection, &sql, *settings, change_counters));
                connection.set_db_config(SQLITE_DBCONFIG_WRITABLE_SCHEMA, was_lenient)?;
                let ran =
                    ran.and_then(|()| sound.map_or(Ok(()), |it| it.refuse_breakage(connection)));
                connection.set_db_config(SQLITE_DBCONFIG_ENABLE_FKEY, false)?;
                ran?;
                let is_broken = has_deferred_violations(connection);
                // SQLite takes each parent that is copied back for one that mends its children.
                self.count_is_unsure |= is_broken && !shape.awaited.is_empty();
                match settings.ending {
                    TransactionEnd::Open => Ok(()),
                    ending => self.end_transaction(is_broken && ending == TransactionEnd::Commit),
                }
            }
            Action::Settle { sql } => {
                let sql = rewritten(sql)?;
                self.recorded(shape, |_| {
                    without_triggers(connection, || connection.execute_batch(&sql))
                })
            }
            Action::Protect { select, cause } => {
                let select = without_likely(select);
                match self.has_older_readers() && connection.prepare(&select)?.exists([])? {
                    true => Err(misfit(cause.clone())),
                    false => Ok(()),
                }
            }
            Action::Refuse { select, cause } => match connection.prepare(select)?.exists([])? {
                true => Err(misfit(cause.clone())),
                false => Ok(()),
            },
            Action::CountOrphans { id, parent } => {
                self.orphans.insert(*id, orphans::count(connection, parent.as_deref())?);
                Ok(())
            }
            Action::CompareOrphans { id, parent } => {
                match orphans::count(connection, Some(parent))?.total() > self.orphans[id].total() {
                    true => Err(misfit(inherits(parent))),
                    false => Ok(()),
                }
            }
            Action::BeforeDrop { id, table } => {
                let is_broken = self.breaks_a_key(*id)?;
                self.count_is_unsure |= is_broken;
                let broken = match self.count_is_unsure {
                    true => orphans::count(connection, None)?.beyond(self.orphans[id]),
                    false => Orphans::default(),
                };
                let gone = orphans::mending_nothing(connection, table, is_broken, broken)?;
                self.orphans.entry(*id).and_modify(|had| *had = had.beyond(gone));
                Ok(())
            }
            Action::Commit { id } => self.end_transaction(self.breaks_a_key(*id)?),
        }
    }

    /// Comes at a file's end, so that parents which it deletes and copies back keep their children.
    pub(super) fn settle_children(&mut self, shape: &NamedStorage) -> rusqlite::Result<()> {
        loop {
            let fates = self.recorder.take_fates();
            if fates.is_empty() {
                return Ok(());
            }
            self.connection.set_db_config(SQLITE_DBCONFIG_ENABLE_FKEY, true)?;
            self.recorded(shape, |connection| {
                fates.settle(connection, shape.lens.loose_keys())?;
                connection.execute_batch(FLUSH)
            })?;
            self.connection.set_db_config(SQLITE_DBCONFIG_ENABLE_FKEY, false)?;
        }
    }

    /// Whether the transaction whose orphans were counted under this id could not commit now.
    fn breaks_a_key(&self, id: u32) -> rusqlite::Result<bool> {
        Ok(match self.count_is_unsure {
            true => orphans::count(self.connection, None)?.total() > self.orphans[&id].total(),
            false => has_deferred_violations(self.connection),
        })
    }

    fn end_transaction(&mut self, breaks_a_key: bool) -> rusqlite::Result<()> {
        if breaks_a_key {
            return Err(misfit(BROKEN_KEY.into()));
        }
        self.count_is_unsure = false;
        // This also clears the count, which a rebuilt table can leave wrong.
        self.connection.execute_batch(STOP_DEFERRING)
    }
}

fn renames_virtual_table(connection: &Connection, alter: &str) -> rusqlite::Result<bool> {
    let find = "SELECT 1 FROM main.sqlite_schema \
                WHERE type = 'table' AND rootpage = 0 AND name = ? COLLATE NOCASE";
    connection.prepare(find)?.exists([Tokens::new(alter).eat_name(&mut 2)])
}

pub fn inherits(parent: &str) -> String {
    format!(
        "{BROKEN_KEY}: {parent} is made again without rows that others refer to: delete or change \
         those others first"
    )
}

pub fn run(
    connection: &Connection,
    sql: &str,
    settings: StatementSettings,
    change_counters: &ChangeCounters,
) -> rusqlite::Result<()> {
    if settings.defers {
        connection.execute_batch("PRAGMA defer_foreign_keys = ON")?;
    }
    let mut statement = connection.prepare(sql)?;
    change_counters.before_statement(connection);
    let mut rows = statement.raw_query();
    while rows.next()?.is_some() {}
    if settings.is_counted {
        change_counters.count_statement(connection);
    }
    connection.execute_batch(FLUSH)
}

pub fn without_triggers<T>(
    connection: &Connection,
    work: impl FnOnce() -> rusqlite::Result<T>,
) -> rusqlite::Result<T> {
    connection.set_db_config(SQLITE_DBCONFIG_ENABLE_TRIGGER, false)?;
    let done = work();
    connection.set_db_config(SQLITE_DBCONFIG_ENABLE_TRIGGER, true)?;
    done
}

pub fn drop_temporary_tables(connection: &Connection) -> rusqlite::Result<()> {
    let first =
        "SELECT name FROM temp.sqlite_schema WHERE type = 'table' AND name NOT GLOB 'sqlite_*'";
    while let Some(name) =
        connection.query_row(first, [], |row| row.get::<_, String>(0)).optional()?
    {
        connection.execute(&format!("DROP TABLE temp.{}", quote(&name)), [])?;
    }
    Ok(())
}
