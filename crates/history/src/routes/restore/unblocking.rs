//! Asks before a restore takes away the rows that keep a database from upgrading.
//!
//! The upgrade would then run, and those rows would fit no more, so the restore couldn't be undone.

use super::files::Source;
use crate::releases::{Carried, within_reach};
use crate::{tables, wait};
use tidewater_lake::Database;
use tidewater_model::{Code, Result, Version};

/// Naming the failed upgrade's version in `with_releases` is consent, and this takes it out.
pub fn check(
    source: Source<'_>,
    current: &Database,
    with_releases: &mut Vec<Version>,
) -> Result<()> {
    let Source { shared, past, without_releases, .. } = source;
    // Neither of these takes away a later write.
    if source.scope.only_deleted || source.undo.is_some() || current.app.is_none() {
        return Ok(());
    }
    let failed = wait(shared.control.describe(&current.name))?.failed_upgrade;
    let Some(version) =
        failed.map(|it| it.to_version).filter(|it| *it > current.version.max(past.version))
    else {
        return Ok(());
    };
    if with_releases.extract_if(.., |it| *it == version).count() > 0 {
        return Ok(());
    }
    if !source.scope.is_everything() && !bears_on_upgrade(source, current, version)? {
        return Ok(());
    }
    let misfit = |state, without| {
        Carried::for_home(shared, state, version, without, None, &|_| true).map(|it| it.misfit)
    };
    let Some((_, cause)) = misfit(current, &[])? else { return Ok(()) };
    if source.scope.is_everything() && misfit(past, without_releases)?.is_some() {
        return Ok(());
    }
    Err(Code::Conflict.error(format!(
        "this restore might not be undone, so nothing was changed: today's rows of {} don't fit \
         release {version} ({cause}), which runs once they are gone. Mend them first, or restore \
         with --with-release {version}",
        current.name
    )))
}

fn bears_on_upgrade(source: Source<'_>, current: &Database, to: Version) -> Result<bool> {
    let Some(app) = &source.shared.release(current.app, to)?.app else { return Ok(false) };
    let pending = app.pending(current.version)?;
    let mut used = pending.tables;
    if !(pending.inserts.is_empty() && pending.updates.is_empty() && pending.removes.is_empty()) {
        used.extend(within_reach(current));
    }
    let stored =
        tables::stored(source.shared.release(current.app, current.version)?.app.as_ref(), current)?;
    Ok(stored.iter().any(|it| source.scope.has(&it.name) && used.contains(&it.id)))
}
