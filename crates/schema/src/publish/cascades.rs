//! Refuses to drop a table whose triggers keep a search index, or a total, that would then go wrong.
//!
//! Older clients keep the table and its triggers. A newer client's delete of a parent still deletes or
//! detaches the table's rows, but fires none of those triggers.

use super::Mistake;
use crate::App;
use crate::effects::{Access, Triggered, Write, table_of};
use crate::keys::{ForeignKey, OnDelete};
use crate::lens::Captured;
use crate::plan::Plan;
use crate::storage::Storage;
use std::collections::BTreeSet;
use tidewater_model::schema::{Schema, Table};
use tidewater_model::{TableId, Version};

pub fn check(app: &App) -> Result<(), Mistake> {
    let last = Version(app.newest().0 - 1);
    let pair = app.steps(last, app.newest()).next().filter(|_| last >= app.oldest_live());
    let Some([previous, newest]) = pair else { return Ok(()) };
    let (before, after) = (&previous.schema, &newest.schema);
    let triggers = before.objects.iter().filter_map(|it| Some((table_of(before, it)?, it)));
    let triggers = Vec::from_iter(triggers.filter(|it| after.table(it.0.id).is_none()));
    if triggers.is_empty() {
        return Ok(());
    }
    let had = Plan::storage_of(&previous)?;
    let tables = Vec::from_iter(before.tables.iter().map(Captured::from));
    let triggered = Triggered::without_triggers(before, &tables)?;
    for (key, deletes) in acting_keys(&had, after) {
        for (table, trigger) in triggers.iter().filter(|it| it.0.id == key.child) {
            let access = triggered.by_trigger(table, trigger, |id| key.columns.contains(&id))?;
            let is_skipped = match Write::firing(&trigger.sql) {
                Write::Insert => false,
                Write::Update => {
                    !deletes && key.columns.iter().any(|id| access.reads.contains(&(table.id, *id)))
                }
                Write::Delete => deletes,
            };
            let kept = kept_up(&access, after).filter(|it| is_skipped && it.id != key.parent);
            for kept in kept {
                if !is_copy(app, table.id, kept)? {
                    let name = kept
                        .name
                        .rsplit_once('_')
                        .filter(|_| kept.shadow)
                        .map_or(&*kept.name, |it| it.0);
                    return Err(Mistake::new(format!(
                        "version {last} is live and would break: once {0} is dropped, a newer client's \
                         delete from {1} reaches its rows without firing the trigger {2}, which keeps \
                         {name} up to date. Publish with --retire-before {3}, or first publish a version \
                         without that trigger or without the foreign key of {0}",
                        table.name,
                        before.table(key.parent).map_or("", |it| &it.name),
                        trigger.name,
                        last.next()
                    )));
                }
            }
        }
    }
    Ok(())
}

/// The keys of dropped tables that a delete in the newest version can set off, each with whether it
/// then deletes the children. Otherwise it sets their key to NULL.
fn acting_keys(had: &Storage, newest: &Schema) -> Vec<(ForeignKey, bool)> {
    let mut waiting =
        Vec::from_iter(ForeignKey::all(had).filter(|it| newest.table(it.child).is_none()));
    let mut losing_rows = BTreeSet::from_iter(newest.tables.iter().map(|it| it.id));
    let mut acting = Vec::new();
    while let Some(at) = waiting.iter().position(|it| losing_rows.contains(&it.parent)) {
        let key = waiting.remove(at);
        let deletes = key.on_delete() == OnDelete::Cascade
            || had.table(key.child).is_some_and(|it| !key.takes_null(it));
        losing_rows.extend(deletes.then_some(key.child));
        acting.push((key, deletes));
    }
    acting
}

/// The tables that stay, and whose present rows a trigger changes. One that it only adds to is a log.
fn kept_up<'a>(access: &'a Access, newest: &'a Schema) -> impl Iterator<Item = &'a Table> {
    newest.tables.iter().filter(|it| {
        let changes =
            access.deletes.contains(&it.id) || access.updates.iter().any(|set| set.0 == it.id);
        changes || it.shadow && access.writes(it.id)
    })
}

/// Whether a release has copied the dropped table into this one, which newer clients write themselves.
fn is_copy(app: &App, dropped: TableId, kept: &Table) -> Result<bool, Mistake> {
    for version in app.changing_rows(app.first()).filter(|_| !kept.shadow) {
        if app.effects(version)?.fills_from(kept.id, dropped) {
            return Ok(true);
        }
    }
    Ok(false)
}
