//! The app's statements, as Drizzle writes them: every name quoted, and every column listed.

use super::{FIRST_VERSION, LAST_VERSION, PAGE_ROWS, growing_table};
use crate::orm::Dialect;
use crate::rows::{Kind, LISTED_COLUMNS};
use crate::table::Table;

pub use crate::orm::Shape;

/// Every text. Those that clients send before the first release come first, and then those of the
/// table that each release changes.
pub fn all(tables: &[Table], dialect: Dialect) -> Vec<String> {
    let first = (0..tables.len()).map(|table| (table, FIRST_VERSION - 1));
    let later = (FIRST_VERSION..=LAST_VERSION).map(|version| (growing_table(version), version));
    let texts = first.chain(later).flat_map(|(table, version)| {
        let text = Text { tables, table: &tables[table], version, dialect };
        Shape::all().map(move |shape| text.of(shape))
    });
    texts.collect()
}

/// How many of [`all`] are in use before the first release.
pub fn first_count(tables: &[Table]) -> usize {
    (tables.len() + 1) * Shape::all().count()
}

/// A statement's place in [`all`].
pub fn number(tables: &[Table], table: usize, shape: Shape, version: u32) -> usize {
    let changes = tables[table].extras.iter().map(|extra| extra.since);
    let last = changes.take_while(|since| *since <= version).last();
    let later = last.and_then(|since| since.checked_sub(FIRST_VERSION));
    let set = later.map_or(table, |later| tables.len() + later as usize);
    set * Shape::all().count() + shape.number()
}

#[derive(Clone, Copy)]
struct Text<'a> {
    tables: &'a [Table],
    table: &'a Table,
    version: u32,
    dialect: Dialect,
}

impl Text<'_> {
    fn of(self, shape: Shape) -> String {
        let (table, order) = (format!("\"{}\"", self.table.name), self.column(self.table.order()));
        let (all, listed) = (self.selected(usize::MAX), self.selected(LISTED_COLUMNS));
        let by_id = |parameters| self.filter(&format!("{} = ?1", self.column("id")), parameters);
        let in_range = self.filter(&format!("{order} >= ?1 and {order} < ?2"), 2);
        let revision = self.column("revision");
        let set = format!(
            "update {table} set \"revision\" = {revision} + 1, \"status\" = ?2, \"updated\" = ?3"
        );
        let sql = match (shape, self.table.parent) {
            (Shape::Plain(Kind::Get), _) => {
                format!("select {all} from {table} {} limit 1", by_id(1))
            }
            (Shape::Plain(Kind::Insert), _) => self.insert(),
            (Shape::Plain(Kind::SetStatus), _) => format!("{set} {}", by_id(3)),
            (Shape::Plain(Kind::SetStatusAndNote), _) => {
                format!("{set}, \"note\" = ?4 {}", by_id(4))
            }
            (Shape::Page, _) => {
                format!("select {all} from {table} {in_range} order by {order} limit {PAGE_ROWS}")
            }
            (Shape::Join, Some(parent)) => {
                let parent = Self { table: &self.tables[parent], ..self };
                let on = format!("{} = {}", parent.column("id"), self.column("parent_id"));
                let on = parent.filter(&on, 2).replacen("where", "on", 1);
                let (more, name) = (parent.selected(LISTED_COLUMNS), &parent.table.name);
                let from = format!("{table} left join \"{name}\" {on}");
                format!("select {listed}, {more} from {from} {in_range} order by {order}")
            }
            (Shape::Plain(Kind::List) | Shape::Join, _) => {
                let filter = self.filter(&format!("{} = ?1", self.column("customer")), 1);
                format!("select {listed} from {table} {filter} order by {order}")
            }
        };
        self.dialect.spell(sql)
    }

    fn column(self, name: &str) -> String {
        format!("\"{}\".\"{name}\"", self.table.name)
    }

    fn selected(self, count: usize) -> String {
        let names = self.table.columns_at(self.version).take(count);
        names.map(|name| self.column(name)).collect::<Vec<_>>().join(", ")
    }

    fn filter(self, condition: &str, parameters: usize) -> String {
        match self.dialect {
            Dialect::Sqlite => format!("where {condition}"),
            Dialect::Postgres => {
                format!("where {} = ?{} and {condition}", self.column("workspace"), parameters + 1)
            }
        }
    }

    fn insert(self) -> String {
        let table = format!("\"{}\"", self.table.name);
        self.dialect.insert(&table, self.table.written_columns())
    }
}
