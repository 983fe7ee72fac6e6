//! Turns the newest triggers into templates, so that they fire under every live version's names.
//!
//! Only SQLite knows what a name in a trigger refers to. So each name that some version spells
//! otherwise is renamed to its mark in a scratch database, and the triggers are read back.

use super::Mistake;
use super::script::scratch;
use crate::names::{column_mark, table_mark};
use crate::sql::writes::{TableMapping, TableMappings};
use crate::sql::{cause, mentioned, quote};
use crate::storage::Storage;
use tidewater_model::schema::{Object, ObjectKind, Schema, Table};

pub fn mark(storage: &mut Storage, newest: &Schema, live: &[&Schema]) -> Result<(), Mistake> {
    if storage.triggers.is_empty() {
        return Ok(());
    }
    let spelled_out = spelled_out(newest, live);
    let triggers = storage.triggers.iter().map(|trigger| Object {
        kind: ObjectKind::Trigger,
        name: trigger.name.clone(),
        sql: spelled_out.rewrite(&trigger.template).into_owned(),
    });
    let triggers: Vec<_> = triggers.collect();
    let words = mentioned(triggers.iter().map(|trigger| &trigger.sql));
    let is_used = |name: &str| words.contains(&name.to_ascii_lowercase());
    let renames = renames(newest, live, &is_used);
    if renames.is_empty() {
        for (stored, trigger) in storage.triggers.iter_mut().zip(triggers) {
            stored.template = trigger.sql;
        }
        return Ok(());
    }
    let is_view = |object: &&Object| object.kind == ObjectKind::View;
    let uses_views = newest.objects.iter().filter(is_view).any(|view| is_used(&view.name));
    let needed = newest.objects.iter().filter(|object| match object.kind {
        ObjectKind::Trigger => uses_views && !triggers.iter().any(|t| t.name == object.name),
        ObjectKind::View => uses_views,
        ObjectKind::Index => is_used(&object.name),
        _ => true,
    });
    let objects = needed.chain(&triggers).cloned().collect();
    let connection = scratch(&Schema { tables: newest.tables.clone(), objects })?;
    for rename in renames {
        connection.execute(&rename, []).map_err(|error| {
            Mistake::new(format!(
                "a trigger can't be put in the names of older versions ({}): give the columns of \
                 its subqueries and views names with AS, or retire those versions",
                cause(&error)
            ))
        })?;
    }
    let read = "SELECT sql FROM sqlite_schema WHERE type = 'trigger' AND name = ?";
    for trigger in &mut storage.triggers {
        trigger.template = connection.query_row(read, [&trigger.name], |row| row.get(0))?;
    }
    Ok(())
}

/// Lists the columns of each table for which `*`, or an insert with no list, means something else
/// in an older version.
pub fn spelled_out(newest: &Schema, live: &[&Schema]) -> TableMappings {
    let mut differences = TableMappings::default();
    let ids = |table: &Table| table.columns.iter().map(|column| column.id).collect::<Vec<_>>();
    for table in newest.tables.iter().filter(|table| !table.shadow) {
        if live.iter().any(|schema| schema.table(table.id).map(ids) != Some(ids(table))) {
            let ordinary = table.columns.iter().filter(|column| column.generated.is_none());
            let difference = TableMapping {
                columns: table.columns.iter().map(|column| column.name.clone()).collect(),
                insertable: ordinary.map(|column| column.name.clone()).collect(),
                reordered: true,
                ..TableMapping::default()
            };
            differences.add(&table.name, difference);
        }
    }
    differences
}

/// The statements that give a mark to each name that `is_used`, if some version has another.
pub fn renames(newest: &Schema, live: &[&Schema], is_used: &dyn Fn(&str) -> bool) -> Vec<String> {
    let mut renames = Vec::new();
    for table in newest.tables.iter().filter(|table| !table.shadow && is_used(&table.name)) {
        let live = Vec::from_iter(live.iter().map(|schema| schema.table(table.id)));
        let alter = format!("ALTER TABLE {} RENAME", quote(&table.name));
        for column in table.columns.iter().filter(|column| is_used(&column.name)) {
            let has = |it: &Table| {
                it.columns.iter().any(|it| (it.id, &it.name) == (column.id, &column.name))
            };
            if !live.iter().all(|known| known.is_some_and(has)) {
                let (name, mark) = (quote(&column.name), column_mark(table.id, column.id));
                renames.push(format!("{alter} COLUMN {name} TO {mark}"));
            }
        }
        if live.iter().any(|known| known.is_none_or(|it| it.name != table.name)) {
            renames.push(format!("{alter} TO {}", table_mark(table.id)));
        }
    }
    renames
}
