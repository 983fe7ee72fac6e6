//! Templates: SQL in which tables and columns go by their ids, until a version's names are put in.
//!
//! What a version doesn't know gets a name that starts with `__hidden__`, which SQLite leaves out
//! of `*`, of `PRAGMA table_info` and of inserts that list no columns.

use crate::sql::quote;
use rustc_hash::FxHashMap;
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

/// A table, or one of its columns.
type Place = (TableId, Option<ColumnId>);

#[derive(Clone, Debug, Default)]
pub struct Names(FxHashMap<Place, String>);

impl Names {
    pub fn of(schema: &Schema) -> Self {
        let mut names = FxHashMap::default();
        names.reserve(schema.tables.iter().map(|table| 1 + table.columns.len()).sum());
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
        let mut sql = String::with_capacity(template.len());
        sql += template.split(MARK).next().unwrap_or_default();
        for (place, rest) in marks(template) {
            sql += &quote(&match (place, moved) {
                ((table, Some(column)), _) => self.column(table, column),
                ((table, None), Some((moved, name))) if table == moved => name.to_owned(),
                ((table, None), _) => self.table(table),
            });
            sql += rest;
        }
        sql
    }

    /// Whether both have one name for a table or a column.
    pub fn agree_on(&self, other: &Self, place: Place) -> bool {
        self.0.get(&place) == other.0.get(&place)
    }

    /// Whether both would render a template alike.
    pub fn agree_in(&self, other: &Self, template: &str) -> bool {
        marks(template).all(|(place, _)| self.agree_on(other, place))
    }
}

/// What each of a template's marks stands for, with the text after it.
fn marks(template: &str) -> impl Iterator<Item = (Place, &str)> {
    template.split(MARK).skip(1).map(|piece| {
        let (mark, rest) = piece.split_once('"').expect("a mark is quoted");
        let number = |text: &str| text.parse().expect("a mark holds ids");
        let (table, column) =
            mark.split_once('_').map_or((mark, None), |it| (it.0, Some(&it.1[1..])));
        ((TableId(number(table)), column.map(|it| ColumnId(number(it)))), rest)
    })
}
