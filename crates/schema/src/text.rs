//! The rows of `sqlite_schema` that describe an app's b-trees, and how they are exchanged for
//! others without touching the b-trees.

use crate::sql::writes::TableMappings;
use rusqlite::{Connection, Statement, params};
use std::borrow::Cow;
use std::collections::{HashMap, HashSet};
use tidewater_model::{ColumnId, TableId};
use tidewater_sqlite::clients::{FORMER_TRIGGER, HIDDEN};

/// One row of `sqlite_schema`, without its root page.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Entry {
    pub kind: &'static str,
    pub name: String,
    pub table_name: String,
    pub sql: String,
    /// Set for a table, whose name differs between versions.
    pub table: Option<TableId>,
    pub columns: Vec<(ColumnId, String)>,
}

impl Entry {
    /// Whether it is a trigger on this table that some version declared.
    pub fn is_declared_trigger_on(&self, table: &str) -> bool {
        self.kind == "trigger"
            && self.table_name.eq_ignore_ascii_case(table)
            && (self.name.starts_with(FORMER_TRIGGER) || !self.name.starts_with(HIDDEN))
    }
}

#[derive(Clone, PartialEq)]
pub struct Row {
    pub rowid: Option<i64>,
    pub kind: String,
    pub name: String,
    pub table_name: String,
    pub root_page: i64,
    pub sql: Option<String>,
}

const ROOM: i64 = 8;
const ROOM_FOR_A_KIND: i64 = 4096;

pub const PUT: &str = "REPLACE INTO main.sqlite_schema(rowid, type, name, tbl_name, rootpage, sql) \
                       VALUES (?, ?, ?, ?, ?, ?)";

impl Row {
    /// Whether it is an index that no constraint of a table makes.
    pub fn is_declared_index(&self) -> bool {
        self.kind == "index" && self.sql.is_some()
    }

    /// The entry that it would belong to: whether that is a trigger, and its name.
    fn entry(&self) -> (bool, &str) {
        (self.kind == "trigger", if self.sql.is_none() { &self.table_name } else { &self.name })
    }

    pub fn bytes(&self) -> usize {
        size_of::<Self>() + 2 * self.name.len() + self.sql.as_ref().map_or(0, String::len)
    }

    /// `statement` is [`PUT`].
    pub fn put(&self, statement: &mut Statement) -> rusqlite::Result<()> {
        let Self { rowid, kind, name, table_name, root_page, sql } = self;
        statement.execute(params![rowid, kind, name, table_name, root_page, sql]).map(drop)
    }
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
        let mut put = connection.prepare(PUT)?;
        connection.execute("DELETE FROM main.sqlite_schema", [])?;
        rows.iter().try_for_each(|row| row.put(&mut put))
    };
    let written = write();
    connection.execute_batch("PRAGMA writable_schema = OFF").and(written)
}

/// Numbers rows in order, with room between them, and more where a kind ends. So a later upgrade can
/// add one in its place, and leave the others' pages alone.
pub fn spread(rows: &mut [Row]) {
    let (mut rowid, mut last) = (0, None);
    for row in rows {
        let kind = Some((row.root_page > 0, row.is_declared_index()));
        rowid += if std::mem::replace(&mut last, kind) == kind { ROOM } else { ROOM_FOR_A_KIND };
        row.rowid = Some(rowid);
    }
}

/// As [`spread`], for the rows that SQLite has added after this rowid.
pub fn spread_after(connection: &Connection, last: i64) -> rusqlite::Result<()> {
    let renumber = "UPDATE main.sqlite_schema SET rowid = ?2 + ?3 * (rowid - ?1) WHERE rowid > ?1";
    let highest = "SELECT ifnull(max(rowid), 0) FROM main.sqlite_schema";
    let highest: i64 = connection.query_row(highest, [], |row| row.get(0))?;
    connection.execute_batch("PRAGMA writable_schema = ON")?;
    let moved = connection.execute(renumber, [last, highest + ROOM_FOR_A_KIND, ROOM]);
    connection.execute_batch("PRAGMA writable_schema = OFF").and(moved.map(drop))
}

/// Makes the connection forget its schema and load what `sqlite_schema` says now.
pub fn reload(connection: &Connection) -> rusqlite::Result<()> {
    connection.execute_batch("PRAGMA writable_schema = RESET; SELECT 1 FROM sqlite_schema LIMIT 0")
}

/// The rows that belong to none of these entries.
pub fn others<'a>(rows: &'a [Row], entries: &'a [Entry]) -> impl Iterator<Item = &'a Row> {
    let entries: HashSet<_> = entries.iter().map(|it| (it.kind == "trigger", &*it.name)).collect();
    rows.iter().filter(move |row| !entries.contains(&row.entry()))
}

/// `rows` with the entries `old` taken out and `new` put in, over the same b-trees. A new index
/// that has no b-tree yet is left out, and a virtual table takes the place of its namesake.
pub fn exchange<'a>(
    had: Vec<Row>,
    old: impl IntoIterator<Item = &'a Entry>,
    new: &'a [Entry],
) -> Vec<Row> {
    let redefined = new.iter().filter(|entry| entry.kind == "table" && entry.table.is_none());
    let leaving: HashMap<_, _> = old
        .into_iter()
        .chain(redefined)
        .map(|entry| ((entry.kind == "trigger", &*entry.name), entry.table))
        .collect();
    // A table's own b-tree, then those of its constraints.
    let mut tables: HashMap<TableId, Vec<Row>> = HashMap::new();
    let (mut rows, mut indexes) =
        (Vec::with_capacity(had.len()), HashMap::with_capacity(had.len()));
    for row in had {
        match leaving.get(&row.entry()).copied() {
            None => rows.push(Row { rowid: None, ..row }),
            Some(Some(table)) => tables.entry(table).or_default().push(row),
            Some(None) if row.kind == "index" => _ = indexes.insert(row.name, row.root_page),
            Some(None) => {}
        }
    }
    for entry in new {
        let trees = entry.table.and_then(|table| tables.remove(&table)).unwrap_or_default();
        let root_page = match (entry.kind, indexes.get(&entry.name)) {
            ("index", Some(root_page)) => *root_page,
            ("index", None) => continue,
            _ => trees.first().map_or(0, |table| table.root_page),
        };
        rows.push(Row {
            rowid: None,
            kind: entry.kind.into(),
            name: entry.name.clone(),
            table_name: entry.table_name.clone(),
            root_page,
            sql: Some(entry.sql.clone()),
        });
        rows.extend(trees.into_iter().skip(1).map(|index| {
            let number = index.name.rsplit('_').next().unwrap_or_default();
            let name = format!("sqlite_autoindex_{}_{number}", entry.name);
            Row { rowid: None, name, table_name: entry.name.clone(), ..index }
        }));
    }
    rows
}

/// A table, or one of its columns, that has another name in other entries.
pub struct Rename {
    pub table: String,
    pub from: String,
    pub to: String,
    pub is_column: bool,
}

/// Each table's columns come before the table itself.
pub fn renames(old: &[Entry], new: &[Entry]) -> Vec<Rename> {
    let mut renames = Vec::new();
    for old in old.iter().filter(|entry| entry.table.is_some()) {
        let Some(new) = new.iter().find(|new| new.table == old.table) else { continue };
        let columns = old.columns.iter().filter_map(|(id, from)| {
            Some((from, &new.columns.iter().find(|(same, _)| same == id)?.1, true))
        });
        for (from, to, is_column) in columns.chain([(&old.name, &new.name, false)]) {
            if from != to {
                let (table, from, to) = (old.name.clone(), from.clone(), to.clone());
                renames.push(Rename { table, from, to, is_column });
            }
        }
    }
    renames
}

/// Tells whether a row is one of these entries.
pub fn listed(entries: &[Entry]) -> impl Fn(&Row) -> bool {
    let listed: HashSet<_> = entries.iter().map(|entry| (entry.kind, &*entry.name)).collect();
    move |row| listed.contains(&(&*row.kind, &*row.name))
}

/// Whether one of the app's triggers or views is stored in other words than it has today, as an
/// earlier version of Tidewater may have left it.
pub fn is_outdated(rows: &[Row], of_app: &[Entry]) -> bool {
    let code = of_app.iter().filter(|entry| matches!(entry.kind, "trigger" | "view"));
    let texts: HashMap<_, _> = code.map(|entry| ((entry.kind, &*entry.name), &entry.sql)).collect();
    rows.iter().any(|row| {
        texts.get(&(&*row.kind, &*row.name)).is_some_and(|sql| Some(*sql) != row.sql.as_ref())
    })
}

/// Makes a database's own triggers and views treat the app's tables as the client's statements do.
/// Returns whether any changed.
pub fn rewrite_own(rows: &mut [Row], of_app: &[Entry], differences: &TableMappings) -> bool {
    let (mut changed, is_listed) = (false, listed(of_app));
    for row in rows.iter_mut().filter(|row| matches!(&*row.kind, "trigger" | "view")) {
        if !is_listed(row)
            && let Some(Cow::Owned(sql)) = row.sql.as_deref().map(|sql| differences.rewrite(sql))
        {
            (row.sql, changed) = (Some(sql), true);
        }
    }
    changed
}

/// The text of a database's own triggers, with that of the views which they may read.
pub fn own_triggers(rows: &[Row], of_app: &[Entry]) -> Option<String> {
    let is_listed = listed(of_app);
    let own = rows.iter().filter(|row| matches!(&*row.kind, "trigger" | "view") && !is_listed(row));
    let has_trigger = own.clone().any(|row| row.kind == "trigger");
    has_trigger.then(|| Vec::from_iter(own.filter_map(|row| row.sql.as_deref())).join("\n;"))
}
