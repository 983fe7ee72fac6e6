//! Finds the retyped columns that a migration's statement may look at. SQLite would have converted
//! their values, so an upgrade does too while the file runs. Too many only cost time.

use crate::names::column_mark;
use crate::sql::{Tokens, mentions, type_tests};
use crate::storage::Storage;
use crate::virtual_table::VirtualTable;
use std::collections::HashSet;
use tidewater_model::schema::{Column, ObjectKind, Schema, Table};
use tidewater_model::{ColumnId, TableId};

pub type Columns = HashSet<(TableId, ColumnId)>;

pub fn retyped_in(storage: &Storage) -> Columns {
    let columns = storage.tables.iter().flat_map(|t| t.columns.iter().map(move |c| (t.id, c)));
    columns.filter(|(_, column)| column.retyped).map(|(table, it)| (table, it.id)).collect()
}

/// Those of `among` that the statement, or a trigger or view behind it, may read.
pub fn may_read<'a>(
    sql: &str,
    schema: &'a Schema,
    among: &Columns,
) -> Vec<(&'a Table, &'a Column)> {
    pick(sql, schema, among, |texts, table, column| texts.iter().any(|it| names(it, table, column)))
}

/// As [`may_read`], with those that are read without being named: as the content of a full-text table,
/// or by an expression of a unique index, which decides what a write conflicts with.
pub fn may_use<'a>(
    sql: &str,
    (schema, storage): (&'a Schema, &Storage),
    among: &Columns,
) -> Vec<(&'a Table, &'a Column)> {
    pick(sql, schema, among, |texts, table, column| {
        let is_named = |name: &str| texts.iter().any(|it| mentions(it, name));
        // `fts5vocab` and its like read another virtual table.
        let is_read = |search: &str| {
            let all = schema.objects.iter().filter(|it| it.kind == ObjectKind::VirtualTable);
            all.filter(|it| mentions(&it.sql, search)).any(|it| is_named(&it.name))
        };
        let mark = column_mark(table.id, column.id);
        let mut keys = storage.indexes.iter().filter(|it| it.unique && it.template.contains(&mark));
        texts.iter().any(|it| names(it, table, column))
            || searches_of(schema, (table.id, column.id)).iter().any(|(search, _)| is_read(search))
            || (is_named(&table.name) && keys.any(|it| !type_tests::only_copies(&it.template)))
    })
}

/// The full-text tables that take a column as content, each with its own name for it.
pub fn searches_of(schema: &Schema, column: (TableId, ColumnId)) -> Vec<(String, String)> {
    let mut found = Vec::new();
    for search in VirtualTable::all(schema) {
        let places = search.places.iter().filter(|at| search.source(**at) == Some(column));
        found.extend(places.map(|at| (search.name.to_owned(), search.tokens.name(*at))));
    }
    found
}

/// `is_seen` is given the statement, and each trigger and view that may be behind it.
fn pick<'a>(
    sql: &str,
    schema: &'a Schema,
    among: &Columns,
    is_seen: impl Fn(&[&str], &Table, &Column) -> bool,
) -> Vec<(&'a Table, &'a Column)> {
    let mut seen = Vec::new();
    for table in schema.tables.iter().filter(|_| !among.is_empty()) {
        let columns = table.columns.iter().filter(|it| among.contains(&(table.id, it.id)));
        seen.extend(columns.map(|column| (table, column)));
    }
    if seen.is_empty() {
        return seen;
    }
    let of_kind = |kind| schema.objects.iter().filter(move |object| object.kind == kind);
    // A foreign key's action may fire a trigger on any table.
    let mut texts: Vec<_> = of_kind(ObjectKind::Trigger).map(|it| it.sql.as_str()).collect();
    texts.push(sql);
    if of_kind(ObjectKind::View).any(|view| texts.iter().any(|it| mentions(it, &view.name))) {
        texts.extend(of_kind(ObjectKind::View).map(|it| it.sql.as_str()));
    }
    seen.retain(|(table, column)| is_seen(&texts, table, column));
    seen
}

fn names(sql: &str, table: &Table, column: &Column) -> bool {
    let tokens = Tokens::new(sql);
    let is_star =
        |at| tokens.is(at, "*") && tokens.follows(at, &["SELECT", "DISTINCT", "ALL", ",", "."]);
    tokens.all().any(|at| tokens.names(at, &table.name))
        && tokens.all().any(|at| tokens.names(at, &column.name) || is_star(at))
}
