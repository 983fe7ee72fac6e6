//! Tables and columns that releases copy elsewhere, and then drop.
//!
//! No id or name ties the copy to the original, so the releases' recorded effects say where the values
//! may have gone.

use crate::{App, Flow, Lineage};
use tidewater_model::schema::{Schema, Table};
use tidewater_model::{ColumnId, Result, TableId, Version};

pub struct Move {
    /// The first release that copies the values, and the one that drops them.
    pub copied_in: Version,
    pub dropped_in: Version,
    /// Where they may be, as `dropped_in` has those tables.
    pub heirs: Vec<Table>,
    pub flow: Flow,
    pub lineage: Lineage,
}

impl Move {
    /// The moves that the versions after `from`, up to `to`, complete. It leaves out each table, and
    /// each column of one, that the caller says `is_left_out`.
    pub fn all_between(
        app: &App,
        [from, to]: [Version; 2],
        is_left_out: &dyn Fn(TableId, Option<ColumnId>) -> bool,
    ) -> Result<Vec<Self>> {
        let mut moves = Vec::new();
        for [last, new] in app.steps(from, to) {
            let (dropped_in, last, new) = (new.version, &last.schema, &new.schema);
            let visible = last.tables.iter().filter(|it| it.is_visible());
            for mut flow in visible.filter_map(|it| dropped_part(it, new, is_left_out)) {
                let mut copied_in = None;
                for version in app.changing_rows(from).filter(|it| *it <= dropped_in) {
                    let before = app.version(Version(version.0 - 1));
                    let before = before.filter(|it| it.schema.table(flow.table).is_some());
                    let Some(before) = before else { continue };
                    let lineage = Lineage::of(app, flow.table, [version; 2])?;
                    flow.follow(&*app.effects(version)?, &before.schema, &lineage);
                    let has_begun = !(flow.inserts.is_empty() && flow.updates.is_empty());
                    copied_in = copied_in.or(has_begun.then_some(version));
                }
                let is_heir = |it: &&Table| it.is_visible() && flow.reaches(it.id);
                let heirs = Vec::from_iter(new.tables.iter().filter(is_heir).cloned());
                if let Some(copied_in) = copied_in.filter(|_| !heirs.is_empty()) {
                    let lineage = Lineage::of(app, flow.table, [copied_in, dropped_in])?;
                    moves.push(Self { copied_in, dropped_in, heirs, flow, lineage });
                }
            }
        }
        Ok(moves)
    }
}

/// The table, or those of its columns, that `new` lacks.
fn dropped_part(
    table: &Table,
    new: &Schema,
    is_left_out: &dyn Fn(TableId, Option<ColumnId>) -> bool,
) -> Option<Flow> {
    let kept = new.table(table.id);
    if kept.is_none() && !is_left_out(table.id, None) {
        return Some(Flow { table: table.id, ..Flow::default() });
    }
    let mut columns = Vec::from_iter(table.columns.iter().map(|it| it.id));
    columns.retain(|id| {
        !kept.is_some_and(|kept| kept.columns.iter().any(|it| it.id == *id))
            && !is_left_out(table.id, Some(*id))
    });
    (!columns.is_empty()).then(|| Flow {
        table: table.id,
        columns: Some(columns),
        ..Flow::default()
    })
}
