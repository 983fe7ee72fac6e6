//! An undo leaves the schema as it is, so nothing can go back to a table or column that has been dropped.
//! What the upgrade did to one is listed, and what it took from one stays where it is.

use super::left::Left;
use super::table::{Part, UpgradedTable};
use rusqlite::Connection;
use tidewater_engine::App;
use tidewater_model::schema::Table;
use tidewater_model::{ColumnId, Result, Value, Version};
use tidewater_schema::{Effects, Flow, Lineage};

fn has(table: Option<&Table>, column: ColumnId) -> bool {
    table.is_some_and(|table| table.columns.iter().any(|it| it.id == column))
}

/// Where an upgrade may have taken one table's values that have no other place now.
pub struct Outflow {
    flow: Flow,
    lineage: Lineage,
    dropped: Vec<ColumnId>,
}

impl Outflow {
    pub fn all(app: &App, [version, today]: [Version; 2]) -> Result<Vec<Self>> {
        let (effects, mut all) = (app.effects(version)?, Vec::new());
        let both = [Version(version.0 - 1), today].map(|it| app.version(it));
        let [Some(before), Some(today)] = both else { return Ok(all) };
        for table in before.schema.tables.iter().filter(|it| !it.shadow) {
            let (now, columns) = (today.schema.table(table.id), table.columns.iter());
            let stored = columns.filter(|it| it.generated.is_none()).map(|it| it.id);
            let dropped = Vec::from_iter(stored.filter(|id| !has(now, *id)));
            if !dropped.is_empty() {
                let lineage = Lineage::of(&app.up_to(version), table.id, [version; 2])?;
                let columns = now.map(|_| dropped.clone());
                let mut flow = Flow { table: table.id, columns, ..Flow::default() };
                flow.follow(&effects, &before.schema, &lineage);
                all.push(Self { flow, lineage, dropped });
            }
        }
        Ok(all)
    }

    /// The cells of a table that may hold them. [`Part::Row`] stands for the rows that were inserted.
    pub fn parts(&self, rows: &UpgradedTable<'_>, effects: &Effects) -> Vec<Part> {
        let (Self { flow, lineage, dropped }, table) = (self, rows.table.id);
        let is_filled = flow.inserts.contains(&table);
        let is_rebuilt = is_filled && table == flow.table && effects.copies(table);
        let holds = |place: &usize| {
            let column = rows.column(*place).id;
            let inputs = lineage.inputs(table, column);
            (flow.updates.contains(&(table, column))
                || (is_rebuilt && !effects.sets(table, column)))
                && !(table == flow.table && dropped.contains(&column))
                && inputs.is_none_or(|inputs| dropped.iter().any(|it| inputs.contains(it)))
        };
        let cells = (1..=rows.columns.len()).filter(holds).map(Part::Cell);
        cells.chain((is_filled && !is_rebuilt).then_some(Part::Row)).collect()
    }
}

/// What the upgrade did to a table that is gone, or to the columns that it lacks `today`.
pub fn changes(
    sides @ [old, new]: [(&Connection, &Table); 2],
    today: Option<&Table>,
    effects: &Effects,
    listed: usize,
) -> Result<Left> {
    let mut left = Left::default();
    // A column that was wiped is there under two ids.
    let is_kept = |name: &str| old.1.columns.iter().any(|it| it.name == name && has(today, it.id));
    let gone = Vec::from_iter(old.1.columns.iter().filter(|it| !is_kept(&it.name)).map(|it| it.id));
    if gone.is_empty() {
        return Ok(left);
    }
    let mut rows = UpgradedTable::new(sides, new.1, new.0)?;
    if !rows.is_rekeyed(effects)? {
        rows = UpgradedTable::new(sides, old.1, old.0)?;
    } else if rows.has_same_rows()? {
        return Ok(left);
    }
    rows.each_change(|change| {
        let is_lost = |at: &usize| match (&change.old, &change.new) {
            _ if !gone.contains(&rows.column(*at).id) => false,
            (None, _) => false,
            (Some(row), None) => row[*at] != Value::Null,
            (Some(was), row) => {
                has(Some(new.1), rows.column(*at).id)
                    && !Part::Cell(*at).is_alike(Some(was), row.as_ref())
            }
        };
        let cells = (1..=rows.columns.len()).filter(is_lost).map(Part::Cell);
        let (parts, why) = match today {
            Some(_) => (cells.collect(), "the column has been dropped"),
            None => (vec![Part::Row], "the table has been dropped or made anew"),
        };
        if !parts.is_empty() {
            left.add((&rows, listed), (&change, None), &parts, why);
        }
        Ok(())
    })?;
    Ok(left)
}
