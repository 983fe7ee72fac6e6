//! Doubts a restore that brings back only some rows past a left-out release that gave rows other keys. A living row
//! would pass for deleted under its old key, and a child could go to another parent.

use super::doubts::Doubt;
use super::files::{Files, Source};
use crate::rehearsals::Rows;
use crate::releases::{Carried, TableReport};
use crate::replays::Upgrades;
use crate::{failed, tables};
use tidewater_lake::Database;
use tidewater_model::schema::Table;
use tidewater_model::{Code, Lsn, Result, Version};
use tidewater_schema::DroppedKey;
use tidewater_transfer::Summary;

pub fn doubts(source: Source<'_>, files: &Files, summary: &Summary) -> Result<Vec<Doubt>> {
    let Source { shared, scope, .. } = source;
    let release = shared.release(files.state.app, files.state.version)?;
    let Some(app) = release.app.as_ref().filter(|_| !files.left_out.is_empty()) else {
        return Ok(Vec::new());
    };
    let mut doubts = Vec::new();
    let stored = tables::stored(Some(app), &files.state)?;
    let dropped = app.dropped_keys(files.state.version)?;
    let filled = Vec::from_iter(
        summary.tables.iter().filter(|it| it.inserted + it.updated > 0).map(|it| &it.table),
    );
    let is_at_stake = |table: &Table| match scope.has(&table.name) {
        true if scope.only_deleted && filled.contains(&&table.name) => Ok(true),
        // It goes back whole, so only the children that stay can be harmed.
        true if !scope.only_deleted => {
            let others = stored.iter().map(|it| &it.name).filter(|it| !scope.has(it));
            refer_to((files, &dropped), others, table)
        }
        _ => refer_to((files, &dropped), filled.iter().copied(), table),
    };
    for &version in &files.left_out {
        let (effects, mut doubtful) = (app.effects(version)?, Vec::new());
        for table in stored.iter().filter(|it| !it.shadow && !it.primary_key.is_empty()) {
            if (effects.sets_key(table) || effects.copies(table.id))
                && is_at_stake(table)?
                && (scope.only_deleted || differs(files, table)?)
            {
                doubtful.push(table);
            }
        }
        if doubtful.is_empty() {
            continue;
        }
        let reports = at_the_home(source, &files.state, version)?;
        let is_rekeyed = |table: &&Table| {
            let Some(reports) = &reports else { return true };
            reports.iter().filter(|it| it.id == table.id).any(|it| {
                // Rows that trade keys read as overwritten.
                (it.deleted > 0 && it.inserted > 0) || (it.overwrites && effects.sets_key(table))
            })
        };
        for Table { name, .. } in doubtful.into_iter().filter(is_rekeyed) {
            let reason = format!(
                "Release {version} may have given rows of {name} other primary keys, so a living row \
                 may pass for deleted, or get another's children. A restore of the whole database \
                 is exact"
            );
            doubts.push(Doubt::new(format!("rekeyed:{name}"), name, reason));
        }
    }
    Ok(doubts)
}

/// A parent that has been put back already has its old keys.
fn differs(files: &Files, table: &Table) -> Result<bool> {
    let rows = Rows::beyond([&files.wanted.connection, &files.current.connection], table)?;
    Ok(rows.has_surplus() && rows.has_shortfall())
}

/// Whether any of some tables refers to this one, in any live version.
fn refer_to<'a>(
    (files, dropped): (&Files, &[DroppedKey]),
    children: impl Iterator<Item = &'a String>,
    table: &Table,
) -> Result<bool> {
    let select =
        "SELECT 1 FROM temp.pragma_foreign_key_list(?1) WHERE \"table\" = ?2 COLLATE NOCASE";
    let mut refers = files.current.connection.prepare(select).map_err(failed)?;
    for child in children {
        let names = [child, &table.name];
        if dropped.iter().any(|it| [&it.child, &it.parent] == names)
            || refers.exists(names).map_err(failed)?
        {
            return Ok(true);
        }
    }
    Ok(false)
}

/// What a release did to the rows that the home had by then, if that can be told.
pub fn at_the_home(
    Source { shared, past, scope, .. }: Source<'_>,
    current: &Database,
    version: Version,
) -> Result<Option<Vec<TableReport>>> {
    let upgrades = Upgrades::between(shared, [past, current], scope)?;
    let Some(record) = upgrades.reaching(version) else { return Ok(None) };
    let before = match upgrades.state(Lsn(record.position.lsn.0 - 1)) {
        Err(error) if error.code == Code::NotFound => return Ok(None),
        before => before?,
    };
    let Carried { releases, misfit, .. } = Carried::toward(shared, &before, version, &[], None)?;
    let reports = releases.into_iter().filter(|it| it.version == version).flat_map(|it| it.tables);
    Ok(misfit.is_none().then(|| reports.collect()))
}
