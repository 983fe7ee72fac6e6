//! The table in which Alembic notes the revisions that a schema has. Its rows go with the schema, so a
//! release loses nothing by replacing them, and they stay for as long as that release's schema does.

use crate::failed;
use rusqlite::Connection;
use tidewater_model::Result;
use tidewater_model::schema::Table;
use tidewater_schema::sql::quote;
use tidewater_schema::to_sqlite;
use tidewater_transfer::each_row;

/// An app's own table may have the same column, so the table's name must say whose it is.
pub fn is_stamp(table: &Table) -> bool {
    table.id.belongs_to_app()
        && table.name.to_ascii_lowercase().contains("alembic")
        && matches!(&table.columns[..], [only] if only.name == "version_num")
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
