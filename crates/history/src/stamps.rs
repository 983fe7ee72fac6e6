//! The table in which Alembic notes the revisions that a schema has. Its rows go with the schema, so a
//! release loses nothing by replacing them, and they stay for as long as that release's schema does.

use crate::file::OpenFile;
use crate::releases::Carried;
use crate::{Shared, failed, tables};
use rusqlite::Connection;
use tidewater_lake::Database;
use tidewater_model::schema::Table;
use tidewater_model::{Result, Version};
use tidewater_schema::sql::quote;
use tidewater_schema::to_sqlite;
use tidewater_transfer::each_row;

/// An app's own table may have the same column, so the table's name must say whose it is.
pub fn is_stamp(table: &Table) -> bool {
    table.id.belongs_to_app()
        && table.name.to_ascii_lowercase().contains("alembic")
        && matches!(&table.columns[..], [only] if only.name == "version_num")
}

/// Gives a file the stamps that a moment's rows would have got, had no release up to this version been
/// left out. If they don't fit one, it gets a new database's.
pub fn advance(
    shared: &Shared,
    past: &Database,
    version: Version,
    file: &Connection,
) -> Result<()> {
    let release = shared.live_release(past.app, version)?;
    let stored = tables::stored(release.app.as_ref(), &Database { version, ..past.clone() })?;
    if !stored.iter().any(is_stamp) {
        return Ok(());
    }
    let stamped = match Carried::toward(shared, past, version, &[], None)? {
        Carried { file, misfit: None, .. } => file,
        _ => OpenFile::new(shared, &release.new_database(shared)?)?,
    };
    keep([&stamped.connection, file], &stored)
}

/// Gives the second of two files with these tables the first one's stamps.
pub fn keep([from, into]: [&Connection; 2], tables: &[Table]) -> Result<()> {
    for name in tables.iter().filter(|it| is_stamp(it)).map(|it| quote(&it.name)) {
        into.execute(&format!("DELETE FROM {name}"), []).map_err(failed)?;
        let insert = format!("INSERT INTO {name}(version_num) VALUES (?)");
        each_row(from, &format!("SELECT version_num FROM {name}"), |row| {
            into.execute(&insert, [to_sqlite(row[0].as_ref())]).map(drop).map_err(failed)
        })?;
    }
    Ok(())
}
