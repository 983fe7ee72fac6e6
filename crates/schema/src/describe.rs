//! Follows a SQLite schema through DDL, giving its tables and columns ids that last.

use crate::PutAside;
use crate::sql::affinity::Affinity;
use crate::sql::definition::{TableDefinition, is_constant};
use crate::sql::{Tokens, quote};
use rusqlite::types::ValueRef as SqliteValue;
use rusqlite::{Connection, ErrorCode};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, HashMap, HashSet};
use std::sync::Arc;
use tidewater_model::schema::{Column, Generated, Object, ObjectKind, Schema, Table};
use tidewater_model::{ColumnId, TableId, Value, ValueRef, Version};

/// The ids given out so far, none of which is given again.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Ids {
    last_table: TableId,
    last_column: BTreeMap<TableId, ColumnId>,
}

impl Ids {
    fn new_table(&mut self) -> TableId {
        self.last_table = self.last_table.next();
        self.last_table
    }

    pub fn new_column(&mut self, table: TableId) -> ColumnId {
        let last = self.last_column.entry(table).or_default();
        *last = last.next();
        *last
    }

    /// Counts those of `other` as given out too.
    pub fn add(&mut self, other: &Self) {
        self.last_table = self.last_table.max(other.last_table);
        for (table, column) in &other.last_column {
            let last = self.last_column.entry(*table).or_default();
            *last = *column.max(last);
        }
    }

    /// Forgets the tables that are gone, which will never get another column.
    pub fn trim(&mut self, schema: &Schema) {
        self.last_column.retain(|table, _| schema.table(*table).is_some());
    }
}

/// A database's own tables and objects, with ids that follow them through its clients' DDL.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct OwnSchema {
    pub schema: Arc<Schema>,
    ids: Ids,
}

impl Default for OwnSchema {
    fn default() -> Self {
        Self {
            schema: Arc::default(),
            ids: Ids { last_table: TableId::SEQUENCE, ..Ids::default() },
        }
    }
}

pub const COUNTERS: &str = "sqlite_sequence";

/// The statements that leave just `sqlite_sequence` behind. No table may have the name.
pub fn making_counters(name: &str) -> [String; 2] {
    let name = quote(name);
    [
        format!("CREATE TABLE {name}(id INTEGER PRIMARY KEY AUTOINCREMENT)"),
        format!("DROP TABLE {name}"),
    ]
}

impl OwnSchema {
    /// For a database that is rebuilt from its rows, which don't say what ids were dropped. New ids
    /// start past the first `used`.
    pub fn rebuilt(mut schema: Schema, used: u32) -> Self {
        schema.objects.retain(|object| {
            object.kind != ObjectKind::Pragma
                || object.name == COUNTERS
                || PutAside::is_note(object)
        });
        let tables = schema.tables.iter().map(|table| table.id);
        let last_table = tables.fold(TableId::SEQUENCE, Ord::max);
        let last_column = |table: &Table| {
            (table.id, table.columns.iter().map(|column| column.id).fold(ColumnId(0), Ord::max))
        };
        let ids = Ids { last_table, last_column: schema.tables.iter().map(last_column).collect() };
        Self { schema: Arc::new(schema), ids }.past_ids(used)
    }

    /// Has new ids start past the first `used`, which a history that was lost may have given out.
    pub fn past_ids(mut self, used: u32) -> Self {
        let Ids { last_table, last_column } = &mut self.ids;
        *last_table = TableId(TableId::SEQUENCE.0 + used).max(*last_table);
        last_column.values_mut().for_each(|last| *last = ColumnId(used).max(*last));
        self
    }

    /// The schema after the one statement `ddl` has run on `connection`. `is_own` is asked about
    /// the name of each object in `sqlite_schema`.
    pub fn follow(
        &self,
        connection: &Connection,
        ddl: &str,
        is_own: &dyn Fn(&str) -> bool,
    ) -> rusqlite::Result<Self> {
        let mut ids = self.ids.clone();
        let mut schema = follow(connection, &self.schema, ddl, &mut ids, Version(0), is_own)?;
        PutAside::follow(&self.schema, &mut schema);
        ids.trim(&schema);
        let mut own = Self { schema: Arc::new(schema), ids };
        own.note_counters(connection).map(|()| own)
    }

    /// SQLite keeps `sqlite_sequence` after the last table with a counter is gone. No definition then
    /// says that it is there, so this adds one that makes it.
    pub fn note_counters(&mut self, connection: &Connection) -> rusqlite::Result<()> {
        if !connection.table_exists(Some("main"), COUNTERS)? {
            return Ok(());
        }
        let select = "SELECT sql FROM main.sqlite_schema
                      WHERE type = 'table' AND instr(upper(sql), 'AUTOINCREMENT')";
        for sql in connection.prepare(select)?.query_map([], |row| row.get::<_, String>(0))? {
            let sql = sql?;
            let tokens = Tokens::new(&sql);
            if tokens.all().any(|at| tokens.is(at, "AUTOINCREMENT")) {
                return Ok(());
            }
        }
        let sql = making_counters(crate::HIDDEN).join("; ");
        let object = Object { kind: ObjectKind::Pragma, name: COUNTERS.into(), sql };
        Arc::make_mut(&mut self.schema).objects.push(object);
        Ok(())
    }
}

/// The schema of `connection`, which was `before` until the one statement `ddl` ran.
pub(crate) fn follow(
    connection: &Connection,
    before: &Schema,
    ddl: &str,
    ids: &mut Ids,
    version: Version,
    wanted: &dyn Fn(&str) -> bool,
) -> rusqlite::Result<Schema> {
    let mut listed: Vec<(String, String, String)> = connection
        .prepare("SELECT type, name, sql FROM main.sqlite_schema WHERE sql NOTNULL ORDER BY rowid")?
        .query_map([], |row| row.try_into())?
        .collect::<Result<_, _>>()?;
    listed.retain(|(_, name, _)| !name.starts_with("sqlite_") && wanted(name));
    let is_alter = Tokens::new(ddl).is(0, "ALTER");
    // An ALTER drops no table, so those whose names are gone were renamed. Only those behind a
    // virtual table go together, and they keep their order even where the database was rebuilt.
    let tables = listed.iter().filter(|(kind, ..)| kind == "table");
    let names: HashSet<_> = tables.map(|(_, name, _)| name.to_ascii_lowercase()).collect();
    let mut renamed = before
        .tables
        .iter()
        .filter(|it| is_alter && !names.contains(&it.name.to_ascii_lowercase()));
    let mut schema = Schema::default();
    let by_name: HashMap<_, _> =
        before.tables.iter().map(|table| (table.name.to_ascii_lowercase(), table)).collect();
    for (kind, name, sql) in listed {
        let kind = match kind.as_str() {
            "index" => ObjectKind::Index,
            "view" => ObjectKind::View,
            "trigger" => ObjectKind::Trigger,
            _ if sql.starts_with("CREATE VIRTUAL") => ObjectKind::VirtualTable,
            _ => {
                schema.tables.push(
                    match by_name
                        .get(&name.to_ascii_lowercase())
                        .copied()
                        .or_else(|| renamed.next())
                    {
                        Some(old) if old.sql == sql => old.clone(),
                        old => describe(connection, name, sql, old, ids, version)?,
                    },
                );
                continue;
            }
        };
        schema.objects.push(Object { kind, name, sql });
    }
    Ok(schema)
}

fn describe(
    connection: &Connection,
    name: String,
    sql: String,
    old: Option<&Table>,
    ids: &mut Ids,
    version: Version,
) -> rusqlite::Result<Table> {
    let id = old.map_or_else(|| ids.new_table(), |old| old.id);
    let (shadow, without_rowid) =
        connection.query_row(&format!("PRAGMA main.table_list({})", quote(&name)), [], |row| {
            Ok((row.get::<_, String>(2)? == "shadow", row.get(4)?))
        })?;
    // SQLite goes by the name alone, and a virtual table may have come since this one was made.
    let shadow = old.map_or(shadow, |old| old.shadow);
    let found: Vec<(String, String, u32, u32)> = connection
        .prepare(&format!("PRAGMA main.table_xinfo({})", quote(&name)))?
        .query_map([], |row| Ok((row.get(1)?, row.get(2)?, row.get(5)?, row.get(6)?)))?
        .collect::<Result<_, _>>()?;
    let tokens = Tokens::new(&sql);
    let definition = TableDefinition::new(&tokens);
    let old = old.map_or(&[][..], |old| &old.columns);
    let (mut columns, mut key) = (Vec::new(), BTreeMap::new());
    for (at, (name, declared_type, place_in_key, hidden)) in found.iter().cloned().enumerate() {
        let same = match old.len() == found.len() {
            true => old.get(at),
            false => old.iter().find(|column| column.name == name),
        };
        let (id, added_in, added_default) = match same {
            Some(same) => (same.id, same.added_in, same.added_default.clone()),
            None => {
                let default = definition.columns.get(at).and_then(|column| column.default(&tokens));
                let affinity = Affinity::of(&declared_type, definition.strict);
                // An app's upgrade writes out any default that isn't a plain value.
                let is_implied = |default: &String| match version {
                    Version(0) => !old.is_empty(),
                    _ => is_constant(default),
                };
                let implied = default.filter(is_implied).map(|it| implied_value(&it, affinity));
                (ids.new_column(id), version, implied.unwrap_or(Ok(Value::Null))?)
            }
        };
        let generated = match hidden {
            2 => Some(Generated::Virtual),
            3 => Some(Generated::Stored),
            _ => None,
        };
        if place_in_key > 0 {
            key.insert(place_in_key, id);
        }
        columns.push(Column { id, name, declared_type, added_in, added_default, generated });
    }
    let primary_key = key.into_values().collect();
    Ok(Table { id, name, sql, columns, primary_key, without_rowid, shadow })
}

/// What rows from before a column show. SQLite works that out by other rules than an insert's, so
/// it is asked. It refuses a default that it can't work out, unless there are no such rows.
pub(crate) fn implied_value(default: &str, affinity: Affinity) -> rusqlite::Result<Value> {
    let scratch = Connection::open_in_memory()?;
    scratch.execute_batch("CREATE TABLE t(a); INSERT INTO t VALUES (0)")?;
    let declared = affinity.declared();
    match scratch.execute(&format!("ALTER TABLE t ADD b {declared} DEFAULT {default}"), []) {
        Err(error) if error.sqlite_error_code() != Some(ErrorCode::OutOfMemory) => Ok(Value::Null),
        added => added.and_then(|_| only_value(&scratch)),
    }
}

/// What an insert stores for a column that it leaves out.
pub(crate) fn inserted_default(default: &str, affinity: Affinity) -> rusqlite::Result<Value> {
    let (scratch, declared) = (Connection::open_in_memory()?, affinity.declared());
    scratch.execute(&format!("CREATE TABLE t(b {declared} DEFAULT {default})"), [])?;
    scratch.execute("INSERT INTO t DEFAULT VALUES", [])?;
    only_value(&scratch)
}

fn only_value(scratch: &Connection) -> rusqlite::Result<Value> {
    scratch.query_row("SELECT b FROM t", [], |row| Ok(from_sqlite(row.get_ref(0)?).to_value()))
}

#[inline]
pub fn from_sqlite(value: SqliteValue<'_>) -> ValueRef<'_> {
    match value {
        SqliteValue::Null => ValueRef::Null,
        SqliteValue::Integer(n) => ValueRef::Integer(n),
        SqliteValue::Real(x) => ValueRef::Real(x),
        SqliteValue::Text(bytes) => ValueRef::Text(bytes),
        SqliteValue::Blob(bytes) => ValueRef::Blob(bytes),
    }
}

pub fn to_sqlite(value: ValueRef<'_>) -> SqliteValue<'_> {
    match value {
        ValueRef::Null => SqliteValue::Null,
        ValueRef::Integer(n) => SqliteValue::Integer(n),
        ValueRef::Real(x) => SqliteValue::Real(x),
        ValueRef::Text(bytes) => SqliteValue::Text(bytes),
        ValueRef::Blob(bytes) => SqliteValue::Blob(bytes),
    }
}

/// `sqlite_sequence`, where SQLite keeps the counters of `AUTOINCREMENT`.
pub fn sequence_table() -> Table {
    let column = |id, name: &str| Column {
        id: ColumnId(id),
        name: name.into(),
        declared_type: String::new(),
        added_in: Version(0),
        added_default: Value::Null,
        generated: None,
    };
    Table {
        id: TableId::SEQUENCE,
        name: "sqlite_sequence".into(),
        sql: "CREATE TABLE sqlite_sequence(name,seq)".into(),
        columns: vec![column(1, "name"), column(2, "seq")],
        primary_key: Vec::new(),
        without_rowid: false,
        shadow: false,
    }
}
