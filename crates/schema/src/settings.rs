//! Settings that an app's migrations state with pragmas of our own. Stock SQLite ignores a pragma that
//! it doesn't know, so the same file still runs there.

use crate::Mistake;
use crate::sql::Tokens;
use tidewater_model::schema::{Column, Schema, Table};
use tidewater_model::updates::{ClusterVersion, Since};

/// Has `set` add each value of the pragma `name` in a migration to the `earlier` setting.
pub(crate) fn after<T: Default>(
    earlier: Option<Since<4, T>>,
    (name, sql, in_force): (&str, &str, ClusterVersion),
    set: impl Fn(&mut T, &Tokens<'_>) -> Result<(), String>,
) -> Result<Option<Since<4, T>>, Mistake> {
    let (tokens, mut all) = (Tokens::new(sql), earlier);
    for statement in tokens.statements() {
        let mut at = statement.start + 1;
        if !tokens.is(statement.start, "PRAGMA")
            || !tokens.eat_name(&mut at).eq_ignore_ascii_case(name)
        {
            continue;
        }
        let before = &sql[..tokens.bytes(statement.clone()).start];
        let mistake =
            |cause| Mistake { line: Some(before.matches('\n').count() as u32 + 1), cause };
        let mut setting = all.map(Since::into_inner).unwrap_or_default();
        let value = if at + 1 < statement.end { tokens.name(at + 1) } else { String::new() };
        set(&mut setting, &Tokens::new(&value)).map_err(mistake)?;
        all = Some(Since::new(in_force, setting).ok_or_else(|| {
            mistake(format!("PRAGMA {name} needs cluster version 4: finalize first"))
        })?);
    }
    Ok(all)
}

/// `schema` is the one that the migration ends with.
pub(crate) fn column_named<'a>(
    schema: &'a Schema,
    table: &str,
    name: &str,
) -> Result<(&'a Table, &'a Column), String> {
    let found = schema.table_named(table).and_then(|table| {
        Some((table, table.columns.iter().find(|it| it.name.eq_ignore_ascii_case(name))?))
    });
    found.ok_or_else(|| format!("there is no column {table}.{name} at the end of this migration"))
}
