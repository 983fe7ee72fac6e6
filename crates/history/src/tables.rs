//! The tables that a database had at a moment, and the SQL that makes its own.

use std::sync::Arc;
use tidewater_engine::App;
use tidewater_lake::Database;
use tidewater_model::schema::{AppVersion, Column, Schema, Table};
use tidewater_model::{Code, Result, Version};
use tidewater_schema::sql::Tokens;
use tidewater_schema::{Captured, sequence_table};
pub use tidewater_sync::retyped::definitions;

/// About how much memory a table's definition takes.
pub fn table_bytes(table: &Table) -> usize {
    size_of::<Table>() + 2 * table.sql.len() + size_of_val(&table.columns[..])
}

/// As a client of the database's version sees them.
pub struct Schemas(Option<Arc<AppVersion>>, Option<Arc<Schema>>);

pub fn schemas(app: Option<&App>, database: &Database) -> Schemas {
    Schemas(app.and_then(|app| app.version(database.version)), database.own_schema.clone())
}

impl Schemas {
    /// The app's comes first.
    pub fn iter(&self) -> impl Iterator<Item = &Schema> + Clone {
        self.0.iter().map(|version| &version.schema).chain(self.1.as_deref())
    }
}

/// The tables that users think of as theirs.
pub fn visible(app: Option<&App>, database: &Database) -> Vec<Table> {
    let schemas = schemas(app, database);
    let tables = schemas.iter().flat_map(|schema| &schema.tables);
    tables.filter(|table| is_visible(table)).cloned().collect()
}

pub fn is_visible(table: &Table) -> bool {
    table.is_visible()
}

/// Whether a full-text table keeps only its index.
pub fn is_contentless(sql: &str) -> bool {
    let tokens = Tokens::new(sql);
    tokens.all().any(|at| {
        tokens.is(at, "content") && tokens.is(at + 1, "=") && tokens.name(at + 2).is_empty()
    })
}

/// As they are stored, with the tables and columns that only older versions know.
pub fn stored(app: Option<&App>, database: &Database) -> Result<Vec<Table>> {
    let mut tables = of_app(app, database.version, false)?;
    tables.extend(database.own_schema.iter().flat_map(|own| own.tables.iter().cloned()));
    tables.push(sequence_table());
    Ok(tables)
}

/// The app's stored tables and columns, under the last names that users knew them by.
pub fn as_last_named(app: Option<&App>, version: Version) -> Result<Vec<Table>> {
    of_app(app, version, true)
}

fn of_app(app: Option<&App>, version: Version, as_named: bool) -> Result<Vec<Table>> {
    let mut tables = Vec::new();
    if let Some(app) = app {
        for table in app.past_lens(version, version)?.tables() {
            let missing = || Code::Unavailable.error(format!("no version defines {}", table.name));
            tables.push(as_stored(app, table, as_named).ok_or_else(missing)?);
        }
        tables.sort_by_key(|table| table.id);
    }
    Ok(tables)
}

/// Takes each definition from the last version that knew it.
fn as_stored(app: &App, stored: &Captured, as_named: bool) -> Option<Table> {
    let has = |known: &[Table], id| known.iter().flat_map(|it| &it.columns).any(|it| it.id == id);
    let mut earlier = app.versions().rev().filter_map(|it| it.schema.table(stored.id).cloned());
    let mut known = vec![earlier.next()?];
    while !stored.columns.iter().all(|column| has(&known, column.id)) {
        known.push(earlier.next()?);
    }
    let columns = stored.columns.iter().map(|column| {
        let last =
            known.iter().flat_map(|table| &table.columns).find(|known| known.id == column.id)?;
        let name = if as_named { &last.name } else { &column.name };
        Some(Column { name: name.clone(), generated: column.generated, ..last.clone() })
    });
    let columns: Vec<_> = columns.collect::<Option<_>>()?;
    let primary_key = stored.primary_key.iter().map(|&place| columns[place].id).collect();
    let (last, without_rowid) = (&known[0], stored.without_rowid);
    let name = if as_named { &last.name } else { &stored.name }.clone();
    Some(Table { name, columns, primary_key, without_rowid, ..last.clone() })
}
