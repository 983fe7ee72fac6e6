//! Finds the columns that an earlier rebuild retyped and a statement may look at. SQLite would have
//! converted their values, so an upgrade does too while the file runs. Too many only cost time.

use super::rebuilds::Rebuilding;
use crate::App;
use crate::sql::copy::Source;
use crate::sql::{Tokens, mentions};
use crate::storage::Storage;
use std::collections::HashSet;
use std::sync::Arc;
use tidewater_model::schema::{AppVersion, Column, ObjectKind, Schema, Table};
use tidewater_model::{ColumnId, TableId, Version};

pub type Columns = HashSet<(TableId, ColumnId)>;

/// Those whose type changed in a file that drops a table. `ALTER COLUMN` converts nothing in libSQL.
pub fn retyped_by_rebuilds(earlier: &[Arc<AppVersion>], storage: &Storage) -> Columns {
    let columns = storage.tables.iter().flat_map(|t| t.columns.iter().map(move |c| (t, c)));
    let retyped: Vec<_> = columns.filter(|(_, column)| column.retyped).collect();
    if retyped.is_empty() {
        return Columns::new();
    }
    let (app, mut found) = (App::from_iter(earlier.iter().cloned()), Columns::new());
    for pair in app.unpacked_from(Version(1)).versions().windows(2) {
        let tokens = Tokens::new(&pair[1].sql);
        if !tokens.all().any(|mut at| tokens.eat(&mut at, &["DROP", "TABLE"])) {
            continue;
        }
        for (table, column) in &retyped {
            let affinity = |version: &AppVersion| {
                let known = version.schema.table(table.id)?;
                known.columns.iter().find(|it| it.id == column.id)?;
                Some(table.affinity(column, Some(known)))
            };
            if affinity(&pair[0]).zip(affinity(&pair[1])).is_some_and(|(old, new)| old != new) {
                found.insert((table.id, column.id));
            }
        }
    }
    found
}

/// `copy` is the rebuild whose copy the statement is, if any.
pub fn retyped_columns<'a>(
    sql: &str,
    copy: Option<&Rebuilding>,
    schema: &'a Schema,
    retyped: &Columns,
) -> Vec<(&'a Table, &'a Column)> {
    let mut seen = Vec::new();
    for table in schema.tables.iter().filter(|_| !retyped.is_empty()) {
        let columns = table.columns.iter().filter(|it| retyped.contains(&(table.id, it.id)));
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
    seen.retain(|(table, column)| match copy {
        Some(copy) if only_carries(copy, table, column) => false,
        _ => behind.iter().chain([&sql]).any(|sql| may_read(sql, table, column)),
    });
    seen
}

/// Whether a copy just takes the column along, which converts it anyway.
fn only_carries(copy: &Rebuilding, table: &Table, column: &Column) -> bool {
    let uses = copy.read.sources.iter().filter(|(_, source)| match source {
        Source::Plain(id) | Source::Filled(id) | Source::Cast(id) => *id == column.id,
        Source::Computed(ids) => ids.contains(&column.id),
        Source::Unknown => true,
    });
    copy.merge.table == table.id
        && copy.merge.unchanged.contains(&column.id)
        && copy.read.filter.is_none()
        && uses.count() == 1
}

fn may_read(sql: &str, table: &Table, column: &Column) -> bool {
    let tokens = Tokens::new(sql);
    let is_star =
        |at| tokens.is(at, "*") && tokens.follows(at, &["SELECT", "DISTINCT", "ALL", ",", "."]);
    tokens.all().any(|at| tokens.names(at, &table.name))
        && tokens.all().any(|at| tokens.names(at, &column.name) || is_star(at))
}
