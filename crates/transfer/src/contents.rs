//! What a SQLite file holds: its objects, and its tables' rows.
//!
//! Pragmas are read as `temp.pragma_…`, since a table may have taken the bare name.

use crate::table::is_halved;
use crate::{TableSql, unreadable};
use rusqlite::{Connection, Row, Rows, params_from_iter};
use tidewater_model::{Result, Value};
use tidewater_schema::sql::{Tokens, quote};
use tidewater_schema::{from_sqlite, to_sqlite};

pub const SEQUENCES: &str = tidewater_schema::COUNTERS;
pub const STORED_PRAGMAS: [&str; 2] = ["user_version", "application_id"];

/// The names of all that sync adds to a client's file start with one of these.
pub const SYNC_NOTES: [&str; 2] = ["turso_tw_sync_", "__turso_internal_tw_sync_"];

pub fn is_sync_note(name: &str) -> bool {
    SYNC_NOTES.iter().any(|it| name.starts_with(it))
}

#[derive(Clone, Debug, PartialEq)]
pub struct Object {
    /// `table`, `virtual`, `shadow`, `index`, `view` or `trigger`.
    pub kind: String,
    pub name: String,
    /// The table that it is on, or itself.
    pub table: String,
    pub sql: String,
}

impl Object {
    pub fn has_rows(&self) -> bool {
        matches!(self.kind.as_str(), "table" | "shadow")
    }

    pub fn is_users_table(&self) -> bool {
        matches!(self.kind.as_str(), "table" | "virtual") && self.name != SEQUENCES
    }

    /// Triggers have names of their own.
    pub fn is_named_as(&self, other: &Self) -> bool {
        self.name.eq_ignore_ascii_case(&other.name)
            && (self.kind == "trigger") == (other.kind == "trigger")
    }

    /// Whether it lists an R*Tree's rows. Their values are packed into another shadow table.
    pub fn is_of_tree(&self) -> bool {
        self.kind == "shadow" && self.name.ends_with("_rowid")
    }

    pub fn has_counter(&self) -> bool {
        let tokens = Tokens::new(&self.sql);
        self.kind == "table" && tokens.all().any(|at| tokens.is(at, "AUTOINCREMENT"))
    }

    /// The value of a full-text table's option.
    pub fn option(&self, name: &str) -> Option<String> {
        let tokens = Tokens::new(Some(&self.sql).filter(|_| self.kind == "virtual")?);
        let option = tokens.all().find(|at| tokens.is(*at, name) && tokens.is(at + 1, "="));
        option.map(|at| tokens.name(at + 2))
    }

    /// Whether it has a row for each that users see in its table, and is the one to count them by.
    pub fn lists_rows(&self, all: &[Self]) -> bool {
        if self.kind != "shadow" {
            return self.kind == "table" && self.name != SEQUENCES;
        }
        let owner = all.iter().find(|it| it.name == self.owner());
        match self.name.rsplit_once('_').map(|(_, part)| part) {
            Some("content" | "rowid") => true,
            Some("docsize") => {
                owner.and_then(|it| it.option("content")).is_some_and(|it| it.is_empty())
            }
            _ => false,
        }
    }

    /// Whether it is a full-text table's `content`, which SQLite takes for a part of that by its name.
    pub fn is_false_shadow(&self, all: &[Self]) -> bool {
        let owner = all.iter().find(|it| it.name.eq_ignore_ascii_case(self.owner()));
        let content = owner.filter(|_| self.kind == "shadow").and_then(|it| it.option("content"));
        content.is_some_and(|it| it.eq_ignore_ascii_case(&self.name))
    }

    /// The table that it belongs to, or itself.
    pub fn owner(&self) -> &str {
        match self.kind.as_str() {
            "shadow" => self.name.rsplit_once('_').map_or(&self.name, |(owner, _)| owner),
            _ => &self.table,
        }
    }

    /// `None` if it comes into being by itself.
    pub fn create(&self) -> Option<String> {
        match self.kind.as_str() {
            _ if self.name == SEQUENCES => None,
            // It outlasts a virtual table that couldn't be opened, or that didn't make it.
            "shadow" => Some(self.sql.replacen("CREATE TABLE", "CREATE TABLE IF NOT EXISTS", 1)),
            _ => Some(self.sql.clone()),
        }
    }

    /// `None` if it goes by itself, or never.
    pub fn drop(&self) -> Option<String> {
        let kind = match self.kind.as_str() {
            "shadow" => return None,
            _ if self.name == SEQUENCES => return None,
            "virtual" => "table",
            kind => kind,
        };
        Some(format!("DROP {kind} IF EXISTS {}", quote(&self.name)))
    }
}

/// In an order in which they can be created and filled. SQLite's statistics are left out.
pub fn objects(file: &Connection) -> Result<Vec<Object>> {
    let sql = "
        SELECT iif(s.type = 'table', t.type, s.type) AS kind, s.name, s.tbl_name, s.sql
        FROM sqlite_schema s LEFT JOIN temp.pragma_table_list t ON t.name = s.name AND t.schema = 'main'
        WHERE s.sql NOTNULL AND s.name NOT GLOB 'sqlite_stat*'
        ORDER BY s.name = 'sqlite_sequence',
            s.tbl_name COLLATE NOCASE IN (SELECT name FROM temp.pragma_table_list WHERE type = 'shadow'), s.rowid";
    let read = || {
        let object = |row: &Row| {
            let (kind, name, table, sql) = row.try_into()?;
            Ok(Object { kind, name, table, sql })
        };
        file.prepare(sql)?.query_map([], object)?.collect::<Result<_, _>>()
    };
    read().map_err(unreadable)
}

/// The columns that hold values of their own, and then the generated ones.
pub fn columns(file: &Connection, table: &str) -> Result<(Vec<String>, Vec<String>)> {
    let names = |filter| {
        let sql =
            format!("SELECT name FROM temp.pragma_table_xinfo(?) WHERE {filter} ORDER BY cid");
        file.prepare(&sql)?.query_map([table], |row| row.get(0))?.collect::<Result<_, _>>()
    };
    Ok((names("hidden < 2").map_err(unreadable)?, names("hidden >= 2").map_err(unreadable)?))
}

pub fn stored_generated_columns(file: &Connection, table: &str) -> Result<Vec<String>> {
    let sql = "SELECT name FROM temp.pragma_table_xinfo(?) WHERE hidden = 3";
    let read =
        || file.prepare(sql)?.query_map([table], |row| row.get(0))?.collect::<Result<_, _>>();
    read().map_err(unreadable)
}

/// Those that `SELECT *` gives.
pub fn declared_columns(file: &Connection, table: &str) -> Result<Vec<String>> {
    let sql = "SELECT name FROM temp.pragma_table_info(?)";
    let read =
        || file.prepare(sql)?.query_map([table], |row| row.get(0))?.collect::<Result<_, _>>();
    read().map_err(unreadable)
}

/// It may be a hidden one.
pub fn last_column(file: &Connection, table: &str) -> Result<String> {
    let sql = "SELECT name FROM temp.pragma_table_xinfo(?) ORDER BY cid DESC";
    file.query_row(sql, [table], |row| row.get(0)).map_err(unreadable)
}

/// Its rows end with the values of the `given` generated columns.
pub fn table_sql_with(file: &Connection, table: &str, given: &[String]) -> Result<TableSql> {
    let (mut stored, generated) = columns(file, table)?;
    stored.extend_from_slice(given);
    let sql = "SELECT c.name FROM temp.pragma_table_list(?1) t, temp.pragma_table_xinfo(?1) c
               WHERE t.wr AND c.pk ORDER BY c.pk";
    let key = || file.prepare(sql)?.query_map([table], |row| row.get(0))?.collect();
    let key: rusqlite::Result<Vec<String>> = key();
    let place = |name: String| stored.iter().position(|column| *column == name);
    let key: Vec<_> = key.map_err(unreadable)?.into_iter().filter_map(place).collect();
    let [stored, generated] =
        [&stored, &generated].map(|names| names.iter().map(String::as_str).collect::<Vec<_>>());
    TableSql::new(table, &stored, &generated, Some(key).filter(|key| !key.is_empty()))
}

/// The first row that `sql` gives.
pub fn first_row(file: &Connection, sql: &str, by: &[Value]) -> Result<Option<Vec<Value>>> {
    let by = params_from_iter(by.iter().map(|value| to_sqlite(value.as_ref())));
    let mut select = file.prepare_cached(sql).map_err(unreadable)?;
    select.query(by).and_then(|mut rows| next_row(&mut rows, is_halved(sql))).map_err(unreadable)
}

pub fn pragma(file: &Connection, name: &str) -> Result<i32> {
    file.pragma_query_value(None, name, |row| row.get(0)).map_err(unreadable)
}

pub fn each_row(
    file: &Connection,
    select: &str,
    mut take: impl FnMut(Vec<Value>) -> Result<()>,
) -> Result<()> {
    let is_halved = is_halved(select);
    let mut select = file.prepare(select).map_err(unreadable)?;
    let mut rows = select.raw_query();
    while let Some(row) = next_row(&mut rows, is_halved).map_err(unreadable)? {
        take(row)?;
    }
    Ok(())
}

fn next_row(rows: &mut Rows<'_>, is_halved: bool) -> rusqlite::Result<Option<Vec<Value>>> {
    let Some(row) = rows.next()? else { return Ok(None) };
    let mut whole = values(row);
    if is_halved {
        let width: u32 = row.get(0)?;
        whole.remove(0);
        whole.extend(rows.next()?.into_iter().flat_map(values).skip(1));
        whole.truncate(width as usize);
    }
    Ok(Some(whole))
}

fn values(row: &Row<'_>) -> Vec<Value> {
    let places = 0..row.as_ref().column_count();
    places.map(|place| from_sqlite(row.get_ref_unwrap(place)).to_value()).collect()
}
