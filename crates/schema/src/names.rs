//! Templates: SQL in which tables and columns go by their ids, until a version's names are put in.
//!
//! What a version doesn't know gets a name that starts with `__hidden__`, which SQLite leaves out
//! of `*`, of `PRAGMA table_info` and of inserts that list no columns.

use crate::sql::quote;
use std::collections::HashMap;
use tidewater_model::schema::Schema;
use tidewater_model::{ColumnId, TableId};

pub use tidewater_sqlite::clients::HIDDEN;

/// Put before a name at the end of an insert's list, it has a `REPLACE` keep that column's value.
pub const KEEP: &str = "__hidden__keep_";
/// Begins a table's name in a `FROM`, and goes on with the order in which `*` gives its columns.
pub const ORDERED: &str = "__hidden__order_";
/// Begins the marks in templates, and other names that Tidewater makes up.
pub const INTERNAL: &str = "__tw_";
const MARK: &str = "\"__tw_t";

pub fn table_mark(table: TableId) -> String {
    format!("{MARK}{table}\"")
}

pub fn column_mark(table: TableId, column: ColumnId) -> String {
    format!("{MARK}{table}_c{column}\"")
}

#[derive(Clone, Debug, Default)]
pub struct Names(HashMap<(TableId, Option<ColumnId>), String>);

impl Names {
    pub fn of(schema: &Schema) -> Self {
        let mut names = HashMap::new();
        for table in &schema.tables {
            names.insert((table.id, None), table.name.clone());
            for column in &table.columns {
                names.insert((table.id, Some(column.id)), column.name.clone());
            }
        }
        Self(names)
    }

    pub fn table(&self, table: TableId) -> String {
        self.0.get(&(table, None)).cloned().unwrap_or_else(|| format!("{HIDDEN}t{table}"))
    }

    pub fn column(&self, table: TableId, column: ColumnId) -> String {
        let name = self.0.get(&(table, Some(column))).cloned();
        name.unwrap_or_else(|| format!("{HIDDEN}t{table}_c{column}"))
    }

    pub fn render(&self, template: &str) -> String {
        self.render_moved(template, None)
    }

    /// Renders with one table under another name.
    pub fn render_moved(&self, template: &str, moved: Option<(TableId, &str)>) -> String {
        let mut pieces = template.split(MARK);
        let mut sql = pieces.next().unwrap_or_default().to_owned();
        for piece in pieces {
            let (mark, rest) = piece.split_once('"').expect("a mark is quoted");
            let number = |text: &str| text.parse().expect("a mark holds ids");
            sql += &quote(&match (mark.split_once("_c"), moved) {
                (Some((table, column)), _) => {
                    self.column(TableId(number(table)), ColumnId(number(column)))
                }
                (None, Some((table, name))) if table.0 == number(mark) => name.to_owned(),
                (None, _) => self.table(TableId(number(mark))),
            });
            sql += rest;
        }
        sql
    }
}
