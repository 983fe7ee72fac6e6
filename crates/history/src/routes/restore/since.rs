//! Reads the changes since a restore's moment for what its two files can't tell: which rows only
//! took another's key, and how far the counters have been.

use super::copies::may_have_changed_rows;
use super::files::{Files, Source, for_each_changed};
use super::identity::{follow, records_of, rowid_of};
use super::rekeyed::at_the_home;
use crate::rehearsals::Rows;
use crate::releases::{Carried, TableReport};
use crate::replays::Upgrades;
use crate::routes::former_names::FormerNames;
use crate::routes::json;
use crate::{items, tables, taken};
use std::collections::{BTreeMap, BTreeSet, HashMap};
use tidewater_lake::{Database, StoredRow};
use tidewater_model::changes::Op;
use tidewater_model::record::Event;
use tidewater_model::schema::Table;
use tidewater_model::{Code, Lsn, Result, TableId, ValueRef, Version};
use tidewater_schema::sequence_table;
use tidewater_transfer::{Since, Summary};

pub fn since(source: Source<'_>, files: &Files) -> Result<Since> {
    // Both of an undo's files are of today's rows and schema.
    if files.undone.is_some() {
        return Ok(Since::default());
    }
    let (Source { shared, past, scope, .. }, current) = (source, &files.state);
    let mut since = Since { counters: counters(source, current)?, ..Since::default() };
    since.renamed = renamed_columns(source, current)?;
    if scope.is_everything() {
        return Ok(since);
    }
    if let Some(app) = &shared.release(current.app, current.version)?.app {
        since.dropped_keys = app.dropped_keys(current.version)?;
    }
    since.followers =
        files.links.all().filter(|it| it.is_virtual).map(|it| it.follower.clone()).collect();
    let own = |id| past.own_schema.as_ref().and_then(|own| own.table(id));
    let mut replaced = HashMap::new();
    for Renumbered { table, was, .. } in renumbered(shared, past, current)? {
        // A copy of a table keeps its keys, so those can be followed into the new one.
        let copied = own(was).filter(|_| own(table.id).is_none());
        replaced.extend(copied.map(|was| (table.id, was)));
        if !copied.is_some_and(|was| [was, &table].into_iter().all(json::is_keyed_by_rowid)) {
            since.renumbered.insert(table.name, copied.is_some() || was == table.id);
        }
    }
    for_each_changed(source, [past, current], |table, changes| {
        let was = replaced.get(&table.id).copied().unwrap_or(table);
        follow((shared, [past, current]), [was, table], (changes, &files.refills), &mut since)
    })?;
    Ok(since)
}

/// Of the own tables that have the same name at both moments.
fn renamed_columns(
    Source { shared, past, .. }: Source<'_>,
    current: &Database,
) -> Result<BTreeMap<String, Vec<[String; 2]>>> {
    let both = past.own_schema.as_ref().zip(current.own_schema.as_ref());
    let Some((then, now)) = both.filter(|(then, now)| then != now) else {
        return Ok(BTreeMap::new());
    };
    let former = FormerNames::up_to(shared, current)?;
    let renamed = |table: &Table| {
        let old = then.table_named(&table.name)?;
        let names = old.columns.iter().filter_map(|was| {
            let is = match old.id == table.id {
                true => table.columns.iter().find(|it| it.id == was.id),
                false => former.counterpart((&table.name, &old.columns), was, &table.columns),
            };
            is.filter(|it| it.name != was.name).map(|it| [was.name.clone(), it.name.clone()])
        });
        Some((table.name.clone(), names.collect()))
    };
    Ok(now.tables.iter().filter_map(renamed).collect())
}

struct Renumbered {
    table: Table,
    /// The id that its name had at the moment.
    was: TableId,
    /// `None` for an own table that was made again.
    release: Option<Version>,
}

fn renumbered(
    shared: &crate::Shared,
    past: &Database,
    current: &Database,
) -> Result<Vec<Renumbered>> {
    let mut found = Vec::new();
    for table in current.own_schema.iter().flat_map(|own| &own.tables) {
        let was = past.own_schema.as_ref().and_then(|own| own.table_named(&table.name));
        let was = was.map(|it| it.id).filter(|was| *was != table.id);
        found.extend(was.map(|was| Renumbered { table: table.clone(), was, release: None }));
    }
    let release = shared.release(current.app, current.version)?;
    if let Some(app) = release.app.as_ref().filter(|_| past.version != current.version) {
        let stored = tables::stored(Some(app), current)?;
        let taken = taken::changing_rows(shared, app, [past, current])?;
        for (version, was) in
            [app.renumbered_by(taken.iter().copied())?, app.copied_back(&taken)?].concat()
        {
            let table = stored.iter().find(|it| it.id == was).cloned();
            found.extend(table.map(|table| Renumbered { table, was, release: Some(version) }));
        }
    }
    Ok(found)
}

/// A counter is followed by its name, by its row through a rename, and by its table's id.
fn counters(
    Source { shared, past, .. }: Source<'_>,
    current: &Database,
) -> Result<BTreeMap<String, i64>> {
    let mut highest = BTreeMap::new();
    // Otherwise the restore drops no table, and so no counter.
    if past.own_schema == current.own_schema {
        return Ok(highest);
    }
    let columns = sequence_table().columns;
    let read = |row: &StoredRow| match row.values(&columns)[..] {
        [ValueRef::Text(name), ValueRef::Integer(count)] => {
            Some((String::from_utf8_lossy(name).into_owned(), count))
        }
        _ => None,
    };
    let mut by_row = HashMap::new();
    for row in items(shared.lake.rows(past, TableId::SEQUENCE)) {
        let row = row?;
        by_row.extend(read(&row).map(|(name, _)| (rowid_of(&row), name)));
    }
    let by_id = |name: &str| {
        let id = current.own_schema.as_ref()?.table_named(name)?.id;
        Some(past.own_schema.as_ref()?.table(id)?.name.clone())
    };
    for row in items(shared.lake.changes(past, current, TableId::SEQUENCE)) {
        let row = row?;
        let Some((name, count)) = read(&row).filter(|_| row.op != Op::Delete) else {
            by_row.remove(&rowid_of(&row));
            continue;
        };
        for name in
            [by_row.get(&rowid_of(&row)).cloned(), by_id(&name), Some(name)].into_iter().flatten()
        {
            let highest = highest.entry(name.to_ascii_lowercase()).or_insert(count);
            *highest = count.max(*highest);
        }
    }
    Ok(highest)
}

/// Whether the releases that are left out would have turned some of the moment's rows into others.
fn misses_changes(source: Source<'_>, files: &Files, table: &Table) -> Result<bool> {
    let Source { shared, past, without_releases, .. } = source;
    let release = shared.release(past.app, files.state.version)?;
    let Some(app) = &release.app else { return Ok(false) };
    for version in files.left_out.iter().filter(|it| app.is_withdrawn(**it)) {
        let effects = app.effects(*version)?;
        if !effects.writes(table.id) {
            continue;
        }
        let reports = at_the_home(source, &files.state, *version)?;
        let is_set = table.columns.iter().any(|it| effects.sets(table.id, it.id));
        let changes = |it: &TableReport| it.overwrites || (is_set && it.updated > 0);
        if reports.is_none_or(|all| all.iter().any(|it| it.id == table.id && changes(it)))
            && !left_rows_alike(source, &files.state, *version, table)?
        {
            return Ok(true);
        }
    }
    if without_releases.is_empty() {
        return Ok(false);
    }
    let whole = Carried::toward(shared, past, files.state.version, &[], None)?;
    if whole.misfit.is_some() {
        return Ok(true);
    }
    let rows = Rows::beyond([&files.wanted.connection, &whole.file.connection], table)?;
    Ok(rows.has_surplus() && rows.has_shortfall())
}

/// Whether a withdrawn release is known to have turned none of the home's rows into others. Its report
/// can't tell, as that pairs rows with no key by their rowids.
fn left_rows_alike(
    Source { shared, past, scope, .. }: Source<'_>,
    current: &Database,
    version: Version,
    table: &Table,
) -> Result<bool> {
    let upgrades = Upgrades::between(shared, [past, current], scope)?;
    let Some(record) = upgrades.reaching(version) else { return Ok(false) };
    let carry = |lsn| match upgrades.state(lsn) {
        Err(error) if error.code == Code::NotFound => Ok(None),
        state => Carried::toward(shared, &state?, current.version, &[], None)
            .map(|it| it.misfit.is_none().then_some(it.file)),
    };
    let lsn = record.position.lsn;
    let Some((before, after)) = carry(Lsn(lsn.0 - 1))?.zip(carry(lsn)?) else { return Ok(false) };
    let rows = Rows::beyond([&before.connection, &after.connection], table)?;
    Ok(!(rows.has_surplus() && rows.has_shortfall()))
}

/// Once a table is numbered anew, a row with no key, or a NULL in it, is known only by its values. One
/// that was updated since, or that a copy changed, would pass for deleted, and come back beside itself.
pub fn check_rows_can_be_paired(
    source: Source<'_>,
    files: &Files,
    summary: &Summary,
) -> Result<()> {
    let (Source { shared, past, .. }, current) = (source, &files.state);
    for Renumbered { table, was, release } in renumbered(shared, past, current)? {
        let name = &table.name;
        if summary.tables.iter().all(|it| it.table != *name || it.inserted == 0)
            || !files.wants_keyless_rows(&table)?
        {
            continue;
        }
        let refusal = |cause: String| {
            Code::Conflict.error(format!(
                "{name} has rows with no primary key and {cause} may pass for deleted. Nothing was \
                 changed: name another table, restore {name} without --only-deleted, or take the \
                 rows from a copy, made with {}",
                super::fork_command(past)
            ))
        };
        let upgrades = records_of(shared, [past, current], |event| *event == Event::Upgrade)?;
        let reseeds = records_of(shared, [past, current], |it| matches!(it, Event::Reseed(_)))?;
        let key = json::key_columns(&table);
        for row in BTreeSet::from([was, table.id])
            .into_iter()
            .flat_map(|id| items(shared.lake.changes(past, current, id)))
        {
            let row = row?;
            let has_no_key = key.is_empty()
                || row.table != table.id
                || row.values(&key).contains(&ValueRef::Null);
            let may_be_update = match row.op {
                Op::Update => !upgrades.contains(&row.lsn),
                Op::Insert => reseeds.contains(&row.lsn),
                Op::Delete => false,
            };
            if may_be_update && has_no_key {
                let cause = release.map_or("it has been made again".into(), |it| {
                    format!("release {it} numbered its rows anew")
                });
                return Err(refusal(format!("{cause}, so a row that was updated since")));
            }
        }
        if release.is_some() && misses_changes(source, files, &table)? {
            return Err(refusal(
                "was numbered anew, so a row that a left-out release changed".into(),
            ));
        }
        if let Some(was) = past.own_schema.as_ref().and_then(|own| own.table(was))
            && may_have_changed_rows((shared, [past, current]), [was, &table])?
        {
            return Err(refusal("it has been made again, so a row that the copy changed".into()));
        }
    }
    Ok(())
}
