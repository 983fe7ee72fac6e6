//! Lists the old values of a column or table that a release made anew under its name, where an undo
//! doesn't take them for the new one's. The release may have read them, or defined it otherwise.

use super::left::Left;
use super::table::{Change, Part, Row, UpgradedTable, digest};
use super::upgrade::Sides;
use crate::namesakes::Namesake;
use crate::releases::Stop;
use std::collections::HashMap;
use tidewater_engine::App;
use tidewater_model::{ColumnId, Result, TableId, Value, Version};

/// Those whose forerunners the version doesn't keep under another name.
pub fn by(app: &App, version: Version) -> Result<Vec<Namesake>> {
    let mut all = Namesake::all_in(app, Version(version.0 - 1), version)?;
    let Some(new) = app.version(version) else { return Ok(all) };
    all.retain_mut(|Namesake { tables: [was, _], columns, .. }| {
        let kept = new.schema.table(*was).map_or(&[][..], |it| &it.columns);
        columns.retain(|[old, _]| kept.iter().all(|it| it.id != *old));
        !columns.is_empty()
    });
    Ok(all)
}

fn rows_in(stop: &Stop, table: TableId) -> Result<Option<UpgradedTable<'_>>> {
    let (file, table) = (&stop.file.connection, stop.tables.iter().find(|it| it.id == table));
    table.map(|table| UpgradedTable::new([(file, table); 2], table, file)).transpose()
}

/// The rows whose values the upgrade didn't leave in the new one just as they were.
pub fn lost(namesake: &Namesake, sides: &Sides, listed: usize) -> Result<Left> {
    let ([was, table], mut left) = (namesake.tables, Left::default());
    let paired = sides.found.tables.iter().filter(|it| it.id == table).flat_map(|it| &it.columns);
    let is_unpaired = |ids: &&[ColumnId; 2]| paired.clone().all(|it| it.id != ids[1]);
    let Some((old, new)) = rows_in(&sides.found, was)?.zip(rows_in(&sides.left, table)?) else {
        return Ok(left);
    };
    let places = |ids: &[ColumnId; 2]| Some([old.place_of(ids[0])?, new.place_of(ids[1])?]);
    let columns = Vec::from_iter(namesake.columns.iter().filter(is_unpaired).filter_map(places));
    if columns.is_empty() {
        return Ok(left);
    }
    let key = old.table.primary_key.iter().filter(|_| was == table);
    let compared = Vec::from_iter(key.filter_map(|id| places(&[*id; 2])).chain(columns.clone()));
    let values = |row: &Row, side: usize| {
        digest(&Vec::from_iter(compared.iter().map(|places| row[places[side]].clone())))
    };
    let mut arrived = HashMap::<u64, u64>::new();
    new.each_old(|row| {
        *arrived.entry(values(&row, 1)).or_default() += 1;
        Ok(())
    })?;
    old.each_old(|row| {
        if let Some(count) = arrived.get_mut(&values(&row, 0)).filter(|it| **it > 0) {
            *count -= 1;
            return Ok(());
        }
        let cells = columns.iter().map(|it| it[0]).filter(|at| row[*at] != Value::Null);
        let (parts, why) = match was == table {
            true => (cells.map(Part::Cell).collect(), "the column has been made anew"),
            false => (vec![Part::Row], "the table has been made anew"),
        };
        if !parts.is_empty() {
            let change = Change { id: old.id_of(&row), old: Some(row), new: None };
            left.add((&old, listed), (&change, None), &parts, why);
        }
        Ok(())
    })?;
    Ok(left)
}
