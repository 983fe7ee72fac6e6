//! Runs a migration's own statements as they would run on a connection of their own, though they
//! share the upgrade's one transaction.

use super::misfit;
use super::tally::Tally;
use crate::plan::{Ending, Manner};
use crate::sql::quote;
use rusqlite::config::DbConfig::SQLITE_DBCONFIG_ENABLE_TRIGGER;
use rusqlite::{Connection, OptionalExtension};

pub const STOP_DEFERRING: &str = "PRAGMA defer_foreign_keys = OFF";

pub fn run(
    connection: &Connection,
    sql: &str,
    manner: Manner,
    tally: &Tally,
) -> rusqlite::Result<()> {
    if manner.defers {
        connection.execute_batch("PRAGMA defer_foreign_keys = ON")?;
    }
    if manner.is_quiet {
        connection.set_db_config(SQLITE_DBCONFIG_ENABLE_TRIGGER, false)?;
        let ran = connection.execute_batch(sql);
        connection.set_db_config(SQLITE_DBCONFIG_ENABLE_TRIGGER, true)?;
        return ran;
    }
    let mut statement = connection.prepare(sql)?;
    tally.before_statement(connection);
    let mut rows = statement.raw_query();
    while rows.next()?.is_some() {}
    if manner.is_counted {
        tally.count_statement(connection);
    }
    // A virtual table may hold its writes back until a savepoint.
    connection.execute_batch("SAVEPOINT __tw_flush; RELEASE __tw_flush")?;
    match manner.ending {
        Ending::Open => Ok(()),
        Ending::Commit if tidewater_sqlite::has_deferred_violations(connection) => {
            Err(misfit("FOREIGN KEY constraint failed".into()))
        }
        // This also clears the count, which a rebuilt parent can leave below zero.
        Ending::Commit | Ending::Forgiven => connection.execute_batch(STOP_DEFERRING),
    }
}

pub fn check_all_keys(connection: &Connection) -> rusqlite::Result<()> {
    match connection.prepare("PRAGMA foreign_key_check")?.exists([])? {
        true => Err(misfit("FOREIGN KEY constraint failed".into())),
        false => Ok(()),
    }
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
