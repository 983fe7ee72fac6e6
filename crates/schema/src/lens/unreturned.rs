//! The newest clients' writes to a copy that no trigger passes back to its dropped original.

use super::former_rules::FormerRules;
use super::kept_up::{captured, triggered};
use super::{FormerTriggers, Stray};
use crate::App;
use crate::departures::{Departure, Place, column_at, has};
use crate::effects::{Access, Write};
use crate::plan::Plan;
use tidewater_model::Result;
use tidewater_model::schema::AppVersion;

/// Each kind of write that comes back from none of an original's copies. One is enough, since the others may be
/// mere results of it.
pub fn unreturned(app: &App, newest: &AppVersion, moves: &[Departure]) -> Result<Vec<Stray>> {
    let moves = Vec::from_iter(moves.iter().filter(|it| !has(&newest.schema, it.from)));
    if moves.is_empty() {
        return Ok(Vec::new());
    }
    let (storage, schemas) = (Plan::storage_of(newest)?, [&newest.schema; 2]);
    let entries = FormerRules::of(app, &storage, [newest; 2])?.entries(schemas);
    let tables = captured(&storage, schemas);
    let triggered = triggered(&entries, &newest.schema, &tables)?;
    let formers = FormerTriggers::all(app, [newest; 2])?;
    // Where older clients clear a value by deleting its row in the copy, newer ones do so too.
    let is_cleared_by_delete = |from: Place, copy: Place| {
        let mut forward = formers.iter().flat_map(FormerTriggers::linking);
        forward.any(|it| {
            it.fired_by == Write::Update
                && it.reads.contains(&from)
                && it.access.deletes.contains(&copy.0)
        })
    };

    let mut found = Vec::new();
    for &&Departure { from, with_table, ref heirs } in &moves {
        let is_key = storage.table(from.0).is_some_and(|it| it.primary_key.contains(&from.1));
        for write in [Write::Insert, Write::Update, Write::Delete] {
            let access = |place: &Place| -> Option<(Place, Access)> {
                let (table, column) = column_at(&newest.schema, *place)?;
                let matters = match write {
                    Write::Insert => true,
                    Write::Update => !is_key && !table.primary_key.contains(&column.id),
                    Write::Delete => {
                        heirs[place].has_rows && (with_table || is_cleared_by_delete(from, *place))
                    }
                };
                let by = || triggered.by(table, write, |id| id == column.id).unwrap_or_default();
                (matters && !table.shadow).then(|| (*place, by()))
            };
            let comes_back = |it: &Access| match write {
                Write::Delete => it.writes(from.0),
                _ if with_table && is_key => it.writes(from.0),
                _ => it.inserts.contains(&from.0) || it.updates.contains(&from),
            };
            let all = Vec::from_iter(heirs.keys().filter_map(access));
            if let Some(&(heir, _)) =
                all.first().filter(|_| !all.iter().any(|it| comes_back(&it.1)))
            {
                found.push(Stray {
                    from,
                    write,
                    with_table,
                    heir,
                    has_rows: heirs[&heir].has_rows,
                });
            }
        }
    }
    Ok(found)
}
