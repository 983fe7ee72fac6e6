//! Refuses to drop a child table if a newer client's delete of a parent would take rows from it that were meant
//! to stay.
//!
//! A key with no action is let through, though it loses its children in the same way. It is SQL's default, so
//! nearly every release that drops a table would be refused.

use super::Fault;
use crate::App;
use crate::departures::column_at;
use crate::keys::{ForeignKey, OnDelete};
use crate::lens::FormerTriggers;
use crate::plan::{KEEPS_IN_STEP, Plan, published_under};
use tidewater_model::Result;
use tidewater_model::schema::AppVersion;

/// Those of a live `client`'s tables that the step between these versions drops.
pub(super) fn faults(
    app: &App,
    [previous, newest]: [&AppVersion; 2],
    client: &AppVersion,
) -> Result<Vec<Fault>> {
    let is_dropped = |id| client.schema.table(id).is_some() && newest.schema.table(id).is_none();
    let drops_any = previous.schema.tables.iter().any(|it| is_dropped(it.id));
    if !drops_any || published_under(newest)? < KEEPS_IN_STEP {
        return Ok(Vec::new());
    }
    let (had, has) = (Plan::storage_of(previous)?, Plan::storage_of(newest)?);
    let (moves, mut faults) = (app.departures([client, newest])?, Vec::new());
    for key in ForeignKey::all(&had).filter(|it| is_dropped(it.child) && it.acts_on_delete()) {
        let Some((child, _)) = column_at(&client.schema, (key.child, key.columns[0])) else {
            continue;
        };
        let (name, from) = (&child.name, (key.child, key.columns[0]));
        let heirs = moves.iter().filter(|it| it.from == from).flat_map(|it| it.heirs.keys());
        let is_copy =
            |it: &ForeignKey| heirs.clone().any(|heir| *heir == (it.child, it.columns[0]));
        let detaching =
            ForeignKey::all(&has).find(|it| is_copy(it) && it.on_delete() == OnDelete::Detach);
        // The rows of a moved table go with those of its copy, which has keys of its own.
        let is_moved = || -> Result<bool> {
            let formers = FormerTriggers::all(app, [newest; 2])?;
            let mut back = formers.iter().flat_map(FormerTriggers::passing_back);
            Ok(back.any(|it| it.access.inserts.contains(&key.child)))
        };
        let (parent, effect, remedy) = match (key.on_delete(), detaching) {
            (OnDelete::Cascade, Some(copy)) if is_moved()? => (
                copy.parent,
                "which stay in the copy",
                "Give the copy's foreign key ON DELETE CASCADE until then",
            ),
            (OnDelete::Refuse, _) if !is_moved()? => {
                (key.parent, "though their foreign key says RESTRICT", "Keep the table until then")
            }
            _ => continue,
        };
        let Some(parent) = newest.schema.table(parent) else { continue };
        let cause = format!(
            "a newer client's delete from {} would take that row's children in {name} from version {}, \
             {effect}. That can happen until the version is retired. {remedy}, or publish with \
             --retire-before {}",
            parent.name,
            client.version,
            client.version.next()
        );
        faults.push(Fault { from, with_table: true, cause });
    }
    Ok(faults)
}
