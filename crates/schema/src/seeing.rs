//! Finds the retyped columns that a migration's statement may look at. SQLite would have converted
//! their values, so an upgrade does too while the file runs. Too many only cost time.

use crate::sql::{Tokens, mentions};
use crate::storage::Storage;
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
    let mut behind: Vec<_> = of_kind(ObjectKind::Trigger).map(|it| it.sql.as_str()).collect();
    let is_named = |name: &str| mentions(sql, name) || behind.iter().any(|it| mentions(it, name));
    if of_kind(ObjectKind::View).any(|view| is_named(&view.name)) {
        behind.extend(of_kind(ObjectKind::View).map(|it| it.sql.as_str()));
    }
    seen.retain(|(table, column)| behind.iter().chain([&sql]).any(|it| names(it, table, column)));
    seen
}

fn names(sql: &str, table: &Table, column: &Column) -> bool {
    let tokens = Tokens::new(sql);
    let is_star =
        |at| tokens.is(at, "*") && tokens.follows(at, &["SELECT", "DISTINCT", "ALL", ",", "."]);
    tokens.all().any(|at| tokens.names(at, &table.name))
        && tokens.all().any(|at| tokens.names(at, &column.name) || is_star(at))
}
