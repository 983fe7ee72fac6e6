//! Rewrites a schema so that a phone's SQLite takes it, and computes from it what the home does.

use crate::older::lenient;
use crate::retyped::{Retyped, Untyped};
use rusqlite::Connection;
use std::collections::HashMap;
use tidewater_model::Result;
use tidewater_model::schema::{AppVersion, Generated, ObjectKind, Schema, Table};
use tidewater_schema::sql::definition::{ClauseKind, TableDefinition};
use tidewater_schema::sql::{Edits, Tokens};

/// `schemas` are the app's, as it is shown, and the database's own. `kept` is the app's as the database
/// has it at the version `newest`. This gives the columns that a phone's own statements must convert.
pub fn convert_retyped(
    schemas: &mut [Schema; 2],
    newest: &AppVersion,
    kept: &Schema,
) -> Result<Vec<Untyped>> {
    // A view compares by its reader's type, and a formula or a check by the newest.
    let in_views = Retyped::in_schema(newest, &schemas[0])?;
    let in_tables = Retyped::in_schema(newest, kept)?;
    schemas.iter_mut().for_each(|it| it.objects.retain(|it| it.kind != ObjectKind::Trigger));
    let untyped = in_views.untyped(&schemas.each_ref())?;
    let converted = in_views.portable(&in_views, &schemas.each_ref())?;
    schemas.iter_mut().zip(converted).for_each(|(it, converted)| it.objects = converted.objects);
    for table in schemas[0].tables.iter_mut().filter(|it| in_tables.has_any(it)) {
        table.sql = in_tables.table(table);
    }
    Ok(untyped)
}

/// Adding a virtual column computes nothing, so the home may have rows on which that fails. They fail only
/// the queries that read it there, but a phone's SQLite computes it for each row that it inserts.
pub fn forgive_added_formulas(table: &mut Table) {
    let tokens = Tokens::new(&table.sql);
    let (made_in, mut edits) =
        (table.columns.iter().map(|it| it.added_in).min(), Edits::new(&tokens));
    for (column, declared) in table.columns.iter().zip(TableDefinition::new(&tokens).columns) {
        let may_be_added = Some(column.added_in) > made_in || !table.id.belongs_to_app();
        if let Some(clause) = declared.clause(ClauseKind::Generated)
            && may_be_added
            && column.generated == Some(Generated::Virtual)
        {
            edits.replace(clause.clone(), lenient(table, tokens.text(clause)));
        }
    }
    table.sql = edits.apply(tokens.all());
}

/// Puts each string that stands in double quotes in single ones, since most builds of SQLite refuse it.
///
/// Only SQLite can tell such a string from a name. It requotes a whole schema whenever it renames a column.
pub fn requote_strings(schemas: &mut [Schema; 2]) -> rusqlite::Result<()> {
    let mut definitions = Vec::new();
    for Schema { tables, objects } in schemas {
        definitions
            .extend(tables.iter_mut().filter(|it| !it.shadow).map(|it| (&it.name, &mut it.sql)));
        let sent =
            objects.iter_mut().filter(|it| matches!(it.kind, ObjectKind::Index | ObjectKind::View));
        definitions.extend(sent.map(|it| (&it.name, &mut it.sql)));
    }
    if !definitions.iter().any(|it| it.1.contains('"')) {
        return Ok(());
    }
    let scratch = Connection::open_in_memory()?;
    // What can't be made here stays as it is, and so does a view that can't be read.
    definitions.iter().for_each(|it| _ = scratch.execute_batch(it.1));
    scratch.execute_batch(
        "PRAGMA writable_schema = ON; CREATE TABLE tidewater_requoting(a);
         ALTER TABLE tidewater_requoting RENAME a TO b",
    )?;
    let mut select = scratch.prepare("SELECT name, sql FROM sqlite_schema WHERE sql NOT NULL")?;
    let requoted = select.query_map([], |row| row.try_into())?;
    let mut requoted: HashMap<String, String> = requoted.collect::<rusqlite::Result<_>>()?;
    for (name, sql) in definitions.into_iter().filter(|it| it.1.contains('"')) {
        *sql = requoted.remove(name).unwrap_or_else(|| sql.clone());
    }
    Ok(())
}
