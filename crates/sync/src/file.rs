//! A copy's SQLite file, which takes a database's records. All of this blocks.

use crate::calls::PAGES_AT_ONCE;
use crate::pages::{Pages, file_in};
use crate::{Export, Shape, as_shown, failed};
use rusqlite::config::DbConfig;
use rusqlite::{Connection, params_from_iter};
use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::io::Write;
use std::path::Path;
use std::sync::Arc;
use tempfile::TempDir;
use tidewater_live::{RowChange, Transaction};
use tidewater_model::changes::{Key, Op};
use tidewater_model::schema::{Schema, Table};
use tidewater_model::{Result, TableId, Value, ValueRef, Version};
use tidewater_schema::sql::quote;
use tidewater_schema::to_sqlite;
use tidewater_transfer::{TableSql, first_row};

/// A log is folded into a new file once it has as many pages as that, and these.
const SPARE_FRAMES: u64 = 1024;

pub struct CopyFile {
    /// It is open only while the keeper has room for it.
    connection: Option<Connection>,
    pub pages: Arc<Pages>,
    pub page_count: u32,
    contents: Contents,
}

struct Contents {
    shape: Shape,
    /// The database's, which may be later than the copy's.
    version: Version,
    /// A digest of the app's schema [as it is shown](as_shown).
    shown: u64,
    app_columns: usize,
    own_schema: Schema,
    tables: HashMap<TableId, TableSql>,
}

impl CopyFile {
    pub fn new(export: Export, within: &Path) -> Result<Self> {
        let Export { file, shape, app_schema, version, own_schema, .. } = export;
        let folder = TempDir::new_in(within).map_err(failed)?;
        file.persist(file_in(&folder)).map_err(failed)?;
        finish(&Connection::open(file_in(&folder)).map_err(failed)?).map_err(failed)?;
        let own_schema = shape.of(&own_schema);
        let (shown, app_columns, tables) =
            (digest(&app_schema), columns(&app_schema), HashMap::new());
        Self::open(folder, 0, Contents { shape, version, shown, app_columns, own_schema, tables })
    }

    fn open(folder: TempDir, writes: u64, contents: Contents) -> Result<Self> {
        let connection = connect(&file_in(&folder)).map_err(failed)?;
        let page_count = page_count(&connection)?;
        let pages = Arc::new(Pages::open(folder, writes).map_err(failed)?);
        Ok(Self { connection: None, pages, page_count, contents })
    }

    pub fn columns(&self) -> usize {
        self.contents.app_columns + columns(&self.contents.own_schema)
    }

    /// Frees its memory, until the next record.
    pub fn disconnect(&mut self) {
        (self.connection, self.contents.tables) = (None, HashMap::new());
    }

    /// How many times a page has been written since the copy was made.
    pub fn writes(&self) -> u64 {
        self.pages.first_write + self.pages.logged()
    }

    /// Gives the pages that were written. A file that fails to take a record must be made anew.
    pub fn apply(mut self, records: &[Transaction], within: &Path) -> Result<(Self, Vec<u32>)> {
        if self.pages.logged() > u64::from(self.page_count) + SPARE_FRAMES {
            self = self.folded(within)?;
        }
        let connection = match self.connection.take() {
            Some(open) => open,
            None => connect(&self.pages.checked_file().map_err(failed)?).map_err(failed)?,
        };
        connection.execute_batch("BEGIN").map_err(failed)?;
        records.iter().try_for_each(|it| self.contents.take(&connection, it))?;
        connection.execute_batch("COMMIT").map_err(failed)?;
        self.page_count = page_count(self.connection.insert(connection))?;
        let written = self.pages.take_in_commit().map_err(failed)?;
        Ok((self, written))
    }

    /// The same pages in a new file with an empty log. Downloads go on reading the old one.
    fn folded(self, within: &Path) -> Result<Self> {
        let (folder, writes) = (TempDir::new_in(within).map_err(failed)?, self.writes());
        let mut file = std::fs::File::create(file_in(&folder)).map_err(failed)?;
        for numbers in Vec::from_iter(0..self.page_count).chunks(PAGES_AT_ONCE) {
            self.pages.read(writes, numbers).and_then(|it| file.write_all(&it)).map_err(failed)?;
        }
        drop(file);
        Self::open(folder, writes, self.contents)
    }
}

impl Contents {
    fn take(&mut self, connection: &Connection, transaction: &Transaction) -> Result<()> {
        self.follow_schema(connection, transaction)?;
        let (record, stored) = (transaction.record(), &*transaction.stored_schema);
        // A virtual table that a later version has made again keeps its rows in new tables.
        let of_remade = record.changes.iter().filter_map(|change| {
            let table = stored.table(change.table).filter(|it| it.shadow)?;
            let is_remade =
                transaction.schema.table(table.id).is_none() && self.shape.is_of_app(&table.name);
            is_remade.then(|| RowChange::new(table, change, record.version))
        });
        let mut counters = Vec::new();
        for change in transaction.changes().chain(Vec::from_iter(of_remade)) {
            if change.table.id == TableId::SEQUENCE {
                counters.push(change);
            } else if self.shape.has(change.table) {
                self.write(connection, &change, stored)?;
            }
        }
        counters.iter().try_for_each(|it| set_counter(connection, it))
    }

    /// Only new tables are followed.
    fn follow_schema(&mut self, connection: &Connection, transaction: &Transaction) -> Result<()> {
        let record = transaction.record();
        let is_upgrade = std::mem::replace(&mut self.version, record.version) != record.version;
        if is_upgrade && transaction.changes().next().is_some() {
            return Err(failed("an upgrade has changed rows, and perhaps their keys"));
        }
        let shown = || as_shown(&transaction.schema, &transaction.stored_schema);
        if is_upgrade && digest(&shown()?) != self.shown {
            return Err(failed("an upgrade has changed what all versions share"));
        }
        let Some(new) = record.own_schema.as_ref().map(|it| self.shape.of(it)) else {
            return Ok(());
        };
        let old = &self.own_schema;
        if old.objects != new.objects || old.tables.iter().any(|it| new.table(it.id) != Some(it)) {
            return Err(failed("the database's own schema has changed"));
        }
        for table in new.tables.iter().filter(|it| old.table(it.id).is_none()) {
            connection.execute_batch(&table.sql).map_err(failed)?;
        }
        self.own_schema = new;
        Ok(())
    }

    fn write(
        &mut self,
        connection: &Connection,
        change: &RowChange<'_>,
        stored: &Schema,
    ) -> Result<()> {
        let table = change.table;
        let sql = match self.tables.entry(table.id) {
            Entry::Occupied(known) => known.into_mut(),
            Entry::Vacant(place) => place.insert(table_sql(table)?),
        };
        let has_same_key =
            stored.table(table.id).is_none_or(|it| it.primary_key == table.primary_key);
        let rowid = match change.key {
            Key::Rowid(rowid) if !table.without_rowid => Some(ValueRef::Integer(rowid)),
            Key::Primary(_) if table.without_rowid && has_same_key => None,
            _ => return Err(failed(format_args!("{} has another key by now", table.name))),
        };
        let values = change.values().filter(|it| it.0.generated.is_none()).map(|it| it.1);
        let row = Vec::from_iter(rowid.into_iter().chain(values));
        let run = |sql: String, values: &[ValueRef<'_>]| {
            let values = params_from_iter(values.iter().copied().map(to_sqlite));
            connection.prepare_cached(&sql).and_then(|mut it| it.execute(values)).map_err(failed)
        };
        let key = sql.key_of(&row);
        if change.op == Op::Delete {
            return run(sql.delete(), &key).map(drop);
        }
        let owned_key = Vec::from_iter(key.iter().map(|it| it.to_value()));
        let is_there = || {
            let found = first_row(connection, &sql.select(), &owned_key)?;
            Result::Ok(found.is_some_and(|it| it.iter().map(Value::as_ref).eq(row.iter().copied())))
        };
        // A write to a column that the version lacks changes no page.
        if change.op == Op::Update && is_there()? {
            return Ok(());
        }
        run(sql.delete(), &key)?;
        run(sql.insert(1, "ABORT"), &row)?;
        // An export takes the type off a retyped column once that has a value which it would convert.
        let is_exact: Result<bool> = is_there();
        is_exact?
            .then_some(())
            .ok_or_else(|| failed(format_args!("{} converts a value", table.name)))
    }
}

/// Takes out of an export the counters and views of tables that it lacks.
fn finish(file: &Connection) -> rusqlite::Result<()> {
    // A client notices another copy's schema by this number.
    let cookie = rand::random_range(1..1 << 30);
    file.execute_batch(&format!(
        "PRAGMA synchronous = OFF; PRAGMA secure_delete = ON; PRAGMA schema_version = {cookie}"
    ))?;
    if file.table_exists(None, "sqlite_sequence")? {
        let of_others = "name NOT IN (SELECT name FROM sqlite_schema)";
        file.execute_batch(&format!("DELETE FROM sqlite_sequence WHERE {of_others}"))?;
    }
    let mut views = file.prepare("SELECT name FROM sqlite_schema WHERE type = 'view'")?;
    let views: Vec<String> = views.query_map([], |row| row.get(0))?.collect::<Result<_, _>>()?;
    for view in views.iter().map(|name| quote(name)) {
        if file.prepare(&format!("SELECT * FROM {view}")).is_err() {
            file.execute_batch(&format!("DROP VIEW {view}"))?;
        }
    }
    file.execute_batch("PRAGMA journal_mode = WAL")
}

fn connect(path: &Path) -> rusqlite::Result<Connection> {
    let connection = Connection::open(path)?;
    connection.set_db_config(DbConfig::SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE, true)?;
    connection.execute_batch(
        "PRAGMA locking_mode = EXCLUSIVE; PRAGMA wal_autocheckpoint = 0; PRAGMA synchronous = OFF;
         PRAGMA secure_delete = ON; PRAGMA cache_size = -256",
    )?;
    connection.set_prepared_statement_cache_capacity(48);
    tidewater_sqlite::start_loading(&connection).map(|()| connection)
}

fn columns(schema: &Schema) -> usize {
    schema.tables.iter().map(|it| it.columns.len()).sum()
}

fn digest(schema: &Schema) -> u64 {
    crate::digest(&postcard::to_stdvec(schema).expect("a vector grows"))
}

/// A home counts under each name that a live version has for a table. SQLite would move a copy's counter
/// only as far as the rows that it sees.
fn set_counter(connection: &Connection, change: &RowChange<'_>) -> Result<()> {
    if change.op == Op::Delete {
        return Err(failed("a counter has gone, and the record doesn't say whose"));
    }
    let row = Vec::from_iter(change.values().map(|it| it.1));
    let run = |sql| {
        connection
            .prepare_cached(sql)?
            .execute(params_from_iter(row.iter().copied().map(to_sqlite)))
    };
    let set = || {
        if connection.table_exists(None, "sqlite_sequence")? {
            run("UPDATE sqlite_sequence SET seq = ?2 WHERE name = ?1 AND seq IS NOT ?2")?;
            run("INSERT INTO sqlite_sequence SELECT name, ?2 FROM sqlite_schema
                 WHERE ?1 NOT IN (SELECT name FROM sqlite_sequence) AND type = 'table' AND name = ?1")?;
        }
        rusqlite::Result::Ok(())
    };
    set().map_err(|cause: rusqlite::Error| failed(cause))
}

fn page_count(connection: &Connection) -> Result<u32> {
    connection.pragma_query_value(None, "page_count", |row| row.get(0)).map_err(failed)
}

fn table_sql(table: &Table) -> Result<TableSql> {
    let columns =
        |computed| table.columns.iter().filter(move |it| it.generated.is_some() == computed);
    let place = |id| columns(false).position(|column| column.id == id);
    let key = table.primary_key.iter().copied().filter_map(place).collect();
    let [plain, computed] =
        [false, true].map(|it| Vec::from_iter(columns(it).map(|column| column.name.as_str())));
    TableSql::new(&table.name, &plain, &computed, table.without_rowid.then_some(key))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Older versions of SQLite leave cells behind when they balance rows of uneven size.
    #[test]
    fn no_page_keeps_a_piece_of_a_deleted_row() {
        for size in [90, 500, 1500, 5000] {
            let file = tempfile::NamedTempFile::new().unwrap();
            let script = format!(
                "CREATE TABLE t(id INTEGER PRIMARY KEY, a); CREATE INDEX by_a ON t(id % 97, a);
                 WITH n(i) AS (VALUES (1) UNION ALL SELECT i + 1 FROM n LIMIT 10000)
                 INSERT INTO t SELECT i * 7919 % 20011, iif(i % 3, 'kept', 'bygone')
                     || hex(zeroblob(iif(i % 7, i % 11, i * 31 % {size}))) FROM n;
                 UPDATE t SET a = a || substr(a, 1, id % 40) WHERE id % 5 = 0;
                 DELETE FROM t WHERE a LIKE 'bygone%'"
            );
            connect(file.path()).unwrap().execute_batch(&script).unwrap();
            let bytes = std::fs::read(&file).unwrap();
            let has = |text: &[u8]| bytes.windows(text.len()).any(|it| it == text);
            assert!(has(b"kept") && !has(b"bygone"), "{size}");
        }
    }
}
