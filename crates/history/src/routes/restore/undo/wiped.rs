//! A column or table that a release made anew under its old name, and didn't copy, has another id. To
//! a user the release has emptied it, so an undo takes the old one's values for its earlier ones.

use crate::namesakes::Namesake;
use crate::releases::Stop;
use tidewater_engine::App;
use tidewater_model::schema::{Column, Table};
use tidewater_model::{Result, Version};

pub fn by(app: &App, version: Version) -> Result<Vec<Namesake>> {
    let mut all = Namesake::all_in(app, Version(version.0 - 1), version)?;
    let Some(new) = app.version(version).filter(|_| !all.is_empty()) else { return Ok(all) };
    let effects = app.effects(version)?;
    all.retain_mut(|Namesake { tables: [was, table], columns, .. }| {
        columns
            .retain(|it| !effects.copies_from(*was, (was == table).then_some(it[0]), &new.schema));
        !columns.is_empty()
    });
    Ok(all)
}

/// Lets what the upgrade `found` be read by the new ids too.
pub fn pair(namesake: &Namesake, found: &mut Stop, left: &Stop) -> Option<()> {
    let old = found.tables.iter_mut().find(|it| it.id == namesake.tables[0])?;
    let new = left.tables.iter().find(|it| it.id == namesake.tables[1])?;
    let columns = Vec::from_iter(namesake.columns.iter().filter_map(|&[was, id]| {
        Some(Column { id, ..old.columns.iter().find(|it| it.id == was)?.clone() })
    }));
    if old.id == new.id {
        old.columns.extend(columns);
        return Some(());
    }
    let key = old.primary_key.iter();
    let key = key.map(|id| Some(namesake.columns.iter().find(|it| it[0] == *id)?[1]));
    // With another key, it is a table of other things.
    let primary_key = key.collect::<Option<Vec<_>>>().filter(|key| new.primary_key == *key)?;
    let table = Table { id: new.id, columns, primary_key, ..old.clone() };
    found.tables.push(table);
    Some(())
}
