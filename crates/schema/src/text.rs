//! The rows of `sqlite_schema` that describe an app's b-trees, and how they are exchanged for
//! others without touching the b-trees.

use rusqlite::{Connection, params};
use std::collections::HashMap;
use tidewater_model::TableId;

/// One row of `sqlite_schema`, without its root page.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Entry {
    pub kind: &'static str,
    pub name: String,
    pub table_name: String,
    pub sql: String,
    /// Set for a table, whose name differs between versions.
    pub table: Option<TableId>,
}

#[derive(Clone)]
pub struct Row {
    rowid: Option<i64>,
    kind: String,
    pub name: String,
    table_name: String,
    root_page: i64,
    sql: Option<String>,
}

pub fn read(connection: &Connection) -> rusqlite::Result<Vec<Row>> {
    let select = "SELECT rowid, type, name, tbl_name, rootpage, sql FROM main.sqlite_schema";
    let mut select = connection.prepare(select)?;
    let rows = select.query_map([], |row| {
        let (rowid, kind, name, table_name, root_page, sql) = row.try_into()?;
        Ok(Row { rowid, kind, name, table_name, root_page, sql })
    });
    rows?.collect()
}

/// Makes `rows` the whole of `sqlite_schema`. The connection keeps the schema that it has loaded.
pub fn write(connection: &Connection, rows: &[Row]) -> rusqlite::Result<()> {
    connection.execute_batch("PRAGMA writable_schema = ON")?;
    let write = || {
        let mut insert = connection.prepare(
            "INSERT INTO main.sqlite_schema(rowid, type, name, tbl_name, rootpage, sql) \
             VALUES (?, ?, ?, ?, ?, ?)",
        )?;
        connection.execute("DELETE FROM main.sqlite_schema", [])?;
        rows.iter().try_for_each(|Row { rowid, kind, name, table_name, root_page, sql }| {
            insert.execute(params![rowid, kind, name, table_name, root_page, sql]).map(drop)
        })
    };
    let written = write();
    connection.execute_batch("PRAGMA writable_schema = OFF").and(written)
}

/// Makes the connection forget its schema and load what `sqlite_schema` says now.
pub fn reload(connection: &Connection) -> rusqlite::Result<()> {
    connection.execute_batch("PRAGMA writable_schema = RESET; SELECT 1 FROM sqlite_schema LIMIT 0")
}

/// `rows` with the entries `old` taken out and `new` put in, over the same b-trees. A new index
/// that has no b-tree yet is left out.
pub fn exchange(mut rows: Vec<Row>, old: &[Entry], new: &[Entry]) -> Vec<Row> {
    let leaving: HashMap<_, _> =
        old.iter().map(|entry| ((entry.kind == "trigger", &*entry.name), entry.table)).collect();
    // A table's own b-tree, then those of its constraints.
    let mut tables: HashMap<TableId, Vec<Row>> = HashMap::new();
    let mut indexes = HashMap::new();
    rows.retain(|row| {
        let name = if row.sql.is_none() { &row.table_name } else { &row.name };
        let Some(table) = leaving.get(&(row.kind == "trigger", name)) else { return true };
        if let Some(table) = table {
            tables.entry(*table).or_default().push(row.clone());
        } else if row.kind == "index" {
            indexes.insert(row.name.clone(), row.root_page);
        }
        false
    });
    rows.iter_mut().for_each(|row| row.rowid = None);
    for entry in new {
        let trees = entry.table.and_then(|table| tables.remove(&table)).unwrap_or_default();
        let root_page = match (entry.kind, indexes.get(&entry.name)) {
            ("index", Some(root_page)) => *root_page,
            ("index", None) => continue,
            _ => trees.first().map_or(0, |table| table.root_page),
        };
        let Entry { kind, name, table_name, sql, .. } = entry.clone();
        rows.push(Row {
            rowid: None,
            kind: kind.into(),
            name,
            table_name,
            root_page,
            sql: Some(sql),
        });
        rows.extend(trees.into_iter().skip(1).map(|index| {
            let number = index.name.rsplit('_').next().unwrap_or_default();
            let name = format!("sqlite_autoindex_{}_{number}", entry.name);
            Row { rowid: None, name, table_name: entry.name.clone(), ..index }
        }));
    }
    rows
}
