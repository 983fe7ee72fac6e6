//! A table that only older versions have is stored under a name that nobody knows. A restore calls it
//! `NAME (dropped)`, both in what it says and in what it is told.

use super::doubts::Doubt;
use crate::{Shared, tables};
use tidewater_lake::Database;
use tidewater_model::Result;
use tidewater_model::schema::Table;
use tidewater_schema::HIDDEN;
use tidewater_transfer::TableSummary;

const DROPPED: &str = " (dropped)";

/// Each such table as it is stored, and under its last names.
fn all(shared: &Shared, state: &Database) -> Result<Vec<[Table; 2]>> {
    let Some(app) = &shared.release(state.app, state.version)?.app else { return Ok(Vec::new()) };
    let named = tables::as_last_named(Some(app), state.version)?;
    let stored =
        tables::stored(Some(app), state)?.into_iter().filter(|it| it.name.starts_with(HIDDEN));
    let both = |stored: Table| {
        named.iter().find(|it| it.id == stored.id).map(|last| [stored, last.clone()])
    };
    Ok(stored.filter_map(both).collect())
}

fn label(last: &Table) -> String {
    format!("{}{DROPPED}", last.name)
}

pub fn name_tables(shared: &Shared, state: &Database, changed: &mut [TableSummary]) -> Result<()> {
    for table in changed.iter_mut().filter(|it| it.table.starts_with(HIDDEN)) {
        let both = all(shared, state)?.into_iter().find(|it| it[0].name == table.table);
        table.table = both.as_ref().map_or(format!("a table{DROPPED}"), |it| label(&it[1]));
        for (stored, last) in both.iter().flat_map(|it| it[0].columns.iter().zip(&it[1].columns)) {
            let column = table.columns.iter_mut().find(|it| **it == stored.name);
            column.into_iter().for_each(|it| it.clone_from(&last.name));
        }
    }
    Ok(())
}

pub fn name_doubts(shared: &Shared, state: &Database, doubts: &mut [Doubt]) -> Result<()> {
    for doubt in doubts.iter_mut().filter(|it| it.name.contains(HIDDEN)) {
        let Some((kind, table)) = doubt.name.split_once(':') else { continue };
        if let Some([_, last]) = all(shared, state)?.iter().find(|it| it[0].name == table) {
            doubt.name = format!("{kind}:{}", label(last));
        }
    }
    Ok(())
}

/// The stored names of the tables that a request names. `state` is asked for only if one may be dropped.
pub fn stored_names(
    shared: &Shared,
    state: impl FnOnce() -> Result<Database>,
    mut names: Vec<String>,
) -> Result<Vec<String>> {
    if names.iter().any(|it| it.ends_with(DROPPED)) {
        let mut dropped = all(shared, &state()?)?;
        dropped.retain(|[_, last]| names.iter().any(|it| it.eq_ignore_ascii_case(&label(last))));
        names.retain(|it| !dropped.iter().any(|[_, last]| it.eq_ignore_ascii_case(&label(last))));
        names.extend(dropped.into_iter().map(|[stored, _]| stored.name));
    }
    Ok(names)
}
