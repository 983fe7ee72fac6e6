//! Writes a database as an ordinary SQLite file.
//!
//! A [retyped](crate::retyped) column declares no type there if that would convert any of its values,
//! so they are exact. That won't do for a key whose values, as written, clash or are not found by the
//! rows that refer to them, nor where converting it would nest a definition too deeply. Such a column
//! keeps its type, and what that converts is listed as it was written, in one more table.

use crate::clashes::{is_clash, is_loosened, not_unique};
use crate::retyped::Retyped;
use crate::{Shared, failed, tables};
use rusqlite::{Connection, params};
use tempfile::NamedTempFile;
use tidewater_engine::{App, start_loading};
use tidewater_lake::Database;
use tidewater_model::schema::{Column, Schema, Table};
use tidewater_model::{Error, Result};
use tidewater_schema::sql::affinity::{Affinity, allowed_classes};
use tidewater_schema::sql::definition::TableDefinition;
use tidewater_schema::sql::{Tokens, commas, literal, quote, rowid_name, same_value, target};
use tidewater_schema::{HIDDEN, counter_names, from_sqlite, sequence_table, to_sqlite};

const AS_WRITTEN: &str = "tidewater_as_written";

/// Replaces the rows of a table in a file with the database's.
pub type Fill<'a> = &'a dyn Fn(&Connection, &Table) -> Result<()>;

struct Export<'a> {
    shared: &'a Shared,
    /// The app's, if it has one, and then the database's own.
    schemas: Vec<&'a Schema>,
    fill: Fill<'a>,
    /// Those of the retyped columns that are to declare no type, and all of them.
    retyped: Retyped,
    all: Retyped,
    /// The retyped columns that keep their type.
    typed: Vec<(&'a Table, &'a Column, Affinity)>,
    is_to_sync: bool,
    /// The names under which any live version counts. The file keeps those of its own tables.
    counters: Vec<String>,
}

pub fn write(
    shared: &Shared,
    app: Option<&App>,
    database: &Database,
    fill: Fill<'_>,
) -> Result<NamedTempFile> {
    let version = app.and_then(|app| app.version(database.version));
    let counters = version.as_deref().map(counter_names).transpose()?.unwrap_or_default();
    let counters = counters.into_iter().flat_map(|(_, names)| names).collect();
    let retyped = version.map(|version| Retyped::of(&version)).transpose()?.unwrap_or_default();
    let schemas = tables::schemas(app, database);
    Export { counters, ..Export::new(shared, schemas.iter().collect(), retyped, fill) }.write()
}

/// The file has these schemas and nothing else, and blank free pages.
pub fn write_to_sync(
    shared: &Shared,
    schemas: &[Schema],
    retyped: Retyped,
    fill: Fill<'_>,
) -> Result<NamedTempFile> {
    Export { is_to_sync: true, ..Export::new(shared, schemas.iter().collect(), retyped, fill) }
        .write()
}

/// A scratch file, and a connection that is loading it.
pub fn open(shared: &Shared) -> Result<(NamedTempFile, Connection)> {
    let file = NamedTempFile::new_in(&shared.folder).map_err(failed)?;
    let connection = Connection::open(&file).map_err(failed)?;
    start_loading(&connection).map_err(failed)?;
    // The last pragma writes a header, so that a file with no tables isn't empty.
    let begin =
        "PRAGMA journal_mode = MEMORY; PRAGMA synchronous = OFF; BEGIN; PRAGMA user_version = 0";
    connection.execute_batch(begin).map_err(failed)?;
    Ok((file, connection))
}

impl<'a> Export<'a> {
    fn new(shared: &'a Shared, schemas: Vec<&'a Schema>, retyped: Retyped, fill: Fill<'a>) -> Self {
        let (all, typed) = (retyped.clone(), Vec::new());
        Self { shared, schemas, fill, retyped, all, typed, is_to_sync: false, counters: Vec::new() }
    }

    fn write(mut self) -> Result<NamedTempFile> {
        loop {
            if let Some(file) = self.attempt()? {
                return Ok(file);
            }
        }
    }

    /// `None` if it found more columns that must keep their type.
    fn attempt(&mut self) -> Result<Option<NamedTempFile>> {
        let (file, out) = open(self.shared)?;
        if self.is_to_sync {
            out.execute_batch("PRAGMA secure_delete = ON").map_err(failed)?;
        }
        for (place, schema) in self.schemas.iter().enumerate() {
            let mut schema = (*schema).clone();
            let of_app = schema.tables.iter_mut().filter(|_| place == 0);
            of_app.for_each(|table| table.sql = self.retyped.table(table));
            tables::definitions(&schema)
                .0
                .iter()
                .try_for_each(|sql| out.execute_batch(sql))
                .map_err(failed)?;
        }
        let tables = Vec::from_iter(self.schemas.iter().copied().flat_map(|it| &it.tables));
        for table in &tables {
            match (self.fill)(&out, table) {
                Err(error) if is_reported_clash(&error) && self.keep_keys(&out, table)? => {
                    return Ok(None);
                }
                Ok(()) if is_loosened(&out, &table.name)? && self.keep_keys(&out, table)? => {
                    return Ok(None);
                }
                filled => filled?,
            }
        }
        let counters = sequence_table();
        if out.table_exists(None, counters.name.as_str()).map_err(failed)? {
            (self.fill)(&out, &counters)?;
            let names = commas(self.counters.iter().map(|name| literal(name)));
            let delete = format!(
                "DELETE FROM sqlite_sequence WHERE (name IN ({names}) OR name GLOB '{HIDDEN}*')
                 AND name NOT IN (SELECT name FROM sqlite_schema WHERE type = 'table')"
            );
            out.execute_batch(&delete).map_err(failed)?;
        }
        for table in tables.iter().filter(|table| table.id.belongs_to_app()) {
            self.declare_types(&out, table).map_err(failed)?;
        }
        let too_deep = self.retyped.too_deep(&self.all, &self.schemas)?;
        for (table, column) in &too_deep {
            self.keep_types(table, |it| it.id == column.id);
        }
        if !too_deep.is_empty() {
            return Ok(None);
        }
        let portable = self.retyped.portable(&self.all, &self.schemas)?;
        for sql in portable.iter().flat_map(|schema| tables::definitions(schema).1) {
            match out.execute_batch(&sql) {
                Err(error) if is_clash(&error) => {
                    let on = target(&sql);
                    let table = tables.iter().find(|it| it.name.eq_ignore_ascii_case(&on));
                    let is_in_it = |it: &Column| tidewater_schema::sql::mentions(&sql, &it.name);
                    if table.is_some_and(|table| self.keep_types(table, is_in_it)) {
                        return Ok(None);
                    }
                    out.execute_batch(&not_unique(&sql))
                }
                made => made,
            }
            .map_err(failed)?;
        }
        if self.keep_parents(&out, &tables)? {
            return Ok(None);
        }
        if !self.is_to_sync {
            self.list_as_written(&out)?;
        }
        out.execute_batch("COMMIT").map_err(failed)?;
        Ok(Some(file))
    }

    /// Gives its type back to each column of a filled table whose values are all as that stores them.
    fn declare_types(&mut self, out: &Connection, table: &Table) -> rusqlite::Result<()> {
        let (mut rest, mut has_fitted) = (self.retyped.clone(), false);
        for column in &table.columns {
            let Some(affinity) = self.retyped.affinity(table, column) else { continue };
            let value = quote(&column.name);
            let mut fits = same_value(&value, &affinity.stored(&value));
            if TableDefinition::new(&Tokens::new(&table.sql)).strict {
                let class = allowed_classes(&column.declared_type)[0].name();
                fits += &format!(" AND typeof({value}) IN ('null', '{class}')");
            }
            let misfits = format!("SELECT 1 FROM {} WHERE NOT ({fits})", quote(&table.name));
            // The rows are stored already, so none may get another rowid.
            let is_rowid = !table.without_rowid
                && table.primary_key == [column.id]
                && column.declared_type.eq_ignore_ascii_case("INTEGER");
            if !is_rowid && !out.prepare(&misfits)?.exists([])? {
                has_fitted |= rest.remove(table, column).is_some();
            }
        }
        if has_fitted {
            out.execute_batch("PRAGMA writable_schema = ON")?;
            let update = "UPDATE sqlite_schema SET sql = ? WHERE sql = ?";
            if out.execute(update, [rest.table(table), self.retyped.table(table)])? == 1 {
                self.retyped = rest;
            }
            out.execute_batch("PRAGMA writable_schema = RESET")?;
        }
        Ok(())
    }

    /// Says whether any of those columns was to lose its type.
    fn keep_types(&mut self, table: &'a Table, picked: impl Fn(&Column) -> bool) -> bool {
        let before = self.typed.len();
        for column in table.columns.iter().filter(|column| picked(column)) {
            self.typed.extend(self.retyped.remove(table, column).map(|it| (table, column, it)));
        }
        self.typed.len() > before
    }

    /// For a table whose rows clash in one of its constraints.
    fn keep_keys(&mut self, out: &Connection, table: &'a Table) -> Result<bool> {
        let select =
            "SELECT c.name FROM temp.pragma_index_list(?) i, temp.pragma_index_info(i.name) c";
        let keys = texts(out, select, &table.name).map_err(failed)?;
        Ok(self.keep_types(table, |column| keys.contains(&column.name)))
    }

    /// For the keys by which some rows fail to find their parents.
    fn keep_parents(&mut self, out: &Connection, tables: &[&'a Table]) -> Result<bool> {
        let (mut has_kept, is_needed) = (false, !self.retyped.is_empty());
        for child in tables.iter().filter(|_| is_needed) {
            let select = "SELECT \"table\", \"to\" FROM temp.pragma_foreign_key_list(?1)
                          WHERE id IN (SELECT fkid FROM temp.pragma_foreign_key_check(?1))";
            let read = || -> rusqlite::Result<Vec<(String, Option<String>)>> {
                out.prepare(select)?.query_map([&child.name], |row| row.try_into())?.collect()
            };
            // SQLite can't check a key that names no unique columns, here or at the home.
            for (parent, to) in read().unwrap_or_default() {
                let Some(parent) = tables.iter().find(|it| it.name.eq_ignore_ascii_case(&parent))
                else {
                    continue;
                };
                has_kept |= self.keep_types(parent, |column| match &to {
                    Some(to) => to.eq_ignore_ascii_case(&column.name),
                    None => parent.primary_key.contains(&column.id),
                });
            }
        }
        Ok(has_kept)
    }

    fn list_as_written(&self, out: &Connection) -> Result<()> {
        for (table, column, affinity) in &self.typed {
            let (_file, plain) = open(self.shared)?;
            let names = || table.columns.iter().map(|it| it.name.as_str());
            let create =
                format!("CREATE TABLE {}({})", quote(&table.name), commas(names().map(quote)));
            plain.execute_batch(&create).map_err(failed)?;
            (self.fill)(&plain, table)?;
            let key = table
                .primary_key
                .iter()
                .filter_map(|id| table.columns.iter().find(|it| it.id == *id));
            let key = match rowid_name(names()).filter(|_| !table.without_rowid) {
                Some(rowid) => rowid.to_owned(),
                None => Vec::from_iter(key.map(|it| format!("quote({})", quote(&it.name))))
                    .join(" || ', ' || "),
            };
            let value = quote(&column.name);
            let is_kept = same_value(&value, &affinity.convert(&value));
            let select =
                format!("SELECT {key}, {value} FROM {} WHERE NOT {is_kept}", quote(&table.name));
            let copy = || {
                let mut select = plain.prepare(&select)?;
                let mut rows = select.raw_query();
                while let Some(row) = rows.next()? {
                    let create = format!(
                        "CREATE TABLE IF NOT EXISTS {AS_WRITTEN}(table_name, column_name, row, value)"
                    );
                    out.prepare_cached(&create)?.execute([])?;
                    let [key, value] =
                        [0, 1].map(|at| to_sqlite(from_sqlite(row.get_ref_unwrap(at))));
                    let mut insert = out
                        .prepare_cached(&format!("INSERT INTO {AS_WRITTEN} VALUES (?, ?, ?, ?)"))?;
                    insert.execute(params![table.name, column.name, key, value])?;
                }
                Ok::<_, rusqlite::Error>(())
            };
            copy().map_err(failed)?;
        }
        Ok(())
    }
}

fn is_reported_clash(error: &Error) -> bool {
    error.message.contains("UNIQUE constraint failed")
}

fn texts(file: &Connection, select: &str, argument: &str) -> rusqlite::Result<Vec<String>> {
    file.prepare(select)?.query_map([argument], |row| row.get(0))?.collect()
}
