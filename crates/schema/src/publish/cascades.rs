//! Refuses a release that would outdate a search index or a total which a dropped table's triggers keep.

use super::Mistake;
use crate::App;
use crate::keys::Upkeep;
use crate::storage::Storage;
use tidewater_model::planted::planted;
use tidewater_model::{TableId, Version};

/// `storage` is that of the app's newest version.
pub fn check(app: &App, storage: &Storage) -> Result<(), Mistake> {
    let last = Version(app.newest().0 - 1);
    let is_checked = last >= app.oldest_live() && !planted("drop-kept-up-tables");
    let Some([previous, newest]) = app.steps(last, app.newest()).next().filter(|_| is_checked)
    else {
        return Ok(());
    };
    if let Some(Upkeep { table, parent, trigger, kept, .. }) =
        app.skipped_upkeep([&previous, &newest])?.first()
    {
        return Err(Mistake::new(format!(
            "version {last} is live and would break: once {table} is dropped, a newer client's \
             delete from {parent} reaches its rows without firing the trigger {trigger}, which keeps \
             {kept} up to date. Publish with --retire-before {}, or first publish a version \
             without that trigger or without the foreign key of {table}",
            last.next()
        )));
    }
    if !newest.changes_rows() {
        return Ok(());
    }
    // An earlier version of Tidewater may have published such a drop.
    let (effects, dropped) =
        (app.effects(newest.version)?, app.dropped_since(app.oldest_live(), &newest, storage)?);
    let mut losing =
        Vec::<TableId>::from_iter(effects.changes().flat_map(|it| it.removes.iter().copied()));
    for _ in &dropped {
        let reached = dropped.iter().map(|it| &it.key).filter(|it| losing.contains(&it.parent));
        let reached = Vec::from_iter(reached.map(|it| it.child).filter(|it| !losing.contains(it)));
        losing.extend(reached);
    }
    let all = app.unattended_upkeep(&dropped, &newest.schema)?;
    match all.iter().find(|it| losing.contains(&it.key.parent)) {
        None => Ok(()),
        Some(Upkeep { last, table, parent, trigger, kept, .. }) => Err(Mistake::new(format!(
            "version {last} is live and would break: deleting from {parent} reaches its {table} without \
             firing the trigger {trigger}, which keeps {kept} up to date. Publish with --retire-before {}",
            last.next()
        ))),
    }
}
