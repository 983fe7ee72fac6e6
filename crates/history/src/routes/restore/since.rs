//! Reads the changes since a restore's moment for what its two files can't tell: which rows only
//! took another's id, and how far the counters have been.

use super::files::{Files, Source, for_each_changed};
use crate::load::RowStream;
use crate::routes::json;
use crate::{items, tables};
use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::hash::{DefaultHasher, Hasher};
use tidewater_lake::{Database, StoredRow};
use tidewater_model::changes::Op;
use tidewater_model::record::Event;
use tidewater_model::schema::{Column, Table};
use tidewater_model::{Code, Lsn, Result, TableId, ValueRef, Version};
use tidewater_schema::sequence_table;
use tidewater_schema::sql::mentions;
use tidewater_transfer::{Keys, Scope, Since, Summary};

/// How far past an id to look for a row that was there when the id was taken again.
const NEIGHBOURS: i64 = 8;

pub fn since(source: Source<'_>, current: &Database, scope: &Scope) -> Result<Since> {
    let mut since = Since { counters: counters(source, current)?, ..Since::default() };
    if !scope.is_everything() {
        since.renumbered = renumbered(source.shared, source.past, current)?
            .into_iter()
            .map(|it| it.table.name)
            .collect();
        for_each_changed(source, [source.past, current], |table, changes| {
            match table.without_rowid || since.renumbered.contains(&table.name) {
                true => Ok(()),
                false => note_reused(source, table, changes, &mut since.reused),
            }
        })?;
    }
    Ok(since)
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
        for (version, was) in app.renumbering(past.version)? {
            let table = stored.iter().find(|it| it.id == was).cloned();
            found.extend(table.map(|table| Renumbered { table, was, release: Some(version) }));
        }
    }
    Ok(found)
}

/// One change, without its values.
#[derive(Clone, Copy)]
struct Step {
    op: Op,
    at: (Lsn, u32),
    image: u64,
}

fn image(row: &StoredRow, columns: &[Column]) -> u64 {
    let (mut bytes, mut hasher) = (Vec::new(), DefaultHasher::new());
    row.values(columns).iter().for_each(|value| value.encode(&mut bytes));
    hasher.write(&bytes);
    hasher.finish()
}

/// A row that is deleted and inserted again is still the same one if it comes back with values that
/// it has had, as it does in a restore, or if a `REPLACE` did both.
///
/// The log doesn't say which statement made a change. But SQLite gives out only ids above all that
/// are in use, so an insert below a live row named its id. Any other may be a stranger's.
fn note_reused(
    source: Source<'_>,
    table: &Table,
    changes: RowStream,
    reused: &mut Keys,
) -> Result<()> {
    let columns = Vec::from_iter(table.columns.iter().filter(|it| it.generated.is_none()).cloned());
    let mut steps = Vec::<(i64, Step)>::new();
    for change in items(changes) {
        let change = change?;
        let image = if change.op == Op::Delete { 0 } else { image(&change, &columns) };
        steps.push((
            rowid_of(&change),
            Step { op: change.op, at: (change.lsn, change.sequence), image },
        ));
    }
    let is_taken_again = |of_key: &&[(i64, Step)]| {
        of_key[0].1.op != Op::Insert && of_key.iter().any(|(_, step)| step.op == Op::Insert)
    };
    let doubtful = Vec::from_iter(steps.chunk_by(|a, b| a.0 == b.0).filter(is_taken_again));
    if doubtful.is_empty() {
        return Ok(());
    }
    let near = |rowid: i64| (1..=NEIGHBOURS).filter_map(move |step| rowid.checked_add(step));
    let wanted: BTreeSet<_> =
        doubtful.iter().flat_map(|it| near(it[0].0).chain([it[0].0])).collect();
    let rows =
        items(source.shared.lake.rows_at(source.past, table.id, wanted.into_iter().collect()));
    let then: HashMap<_, _> = rows
        .map(|row| row.map(|row| (rowid_of(&row), image(&row, &columns))))
        .collect::<Result<_>>()?;
    let is_live = |rowid: i64, at| {
        let before = steps.partition_point(|(key, step)| (*key, step.at) < (rowid, at));
        let last = steps[..before].last().filter(|(key, _)| *key == rowid);
        last.map_or(then.contains_key(&rowid), |(_, step)| step.op != Op::Delete)
    };
    let (is_by_id, has_counter) =
        (json::is_keyed_by_rowid(table), mentions(&table.sql, "AUTOINCREMENT"));
    for of_key in doubtful {
        let rowid = of_key[0].0;
        let mut images = BTreeSet::from_iter(then.get(&rowid).copied());
        let (mut is_same, mut deleted_at) = (true, (Lsn(0), 0));
        for (_, step) in of_key {
            match step.op {
                Op::Delete => deleted_at = step.at,
                Op::Insert => {
                    let is_next = step.at == (deleted_at.0, deleted_at.1 + 1);
                    let is_named = match is_by_id {
                        true => {
                            (has_counter && is_next) || near(rowid).any(|it| is_live(it, step.at))
                        }
                        // A change of a key that is not the rowid is logged like this.
                        false => is_next && !table.primary_key.is_empty(),
                    };
                    is_same = images.contains(&step.image)
                        || (is_same && deleted_at.0 == step.at.0 && is_named);
                }
                Op::Update => {}
            }
            images.extend((is_same && step.op != Op::Delete).then_some(step.image));
        }
        if !is_same {
            reused.add(&table.name, &[ValueRef::Integer(rowid)]);
        }
    }
    Ok(())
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
            let highest = highest.entry(name).or_insert(count);
            *highest = count.max(*highest);
        }
    }
    Ok(highest)
}

/// Once a table is numbered anew, a row with no key, or a NULL in it, is known only by its values. One
/// that was updated since would pass for deleted, and come back beside itself.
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
        let mut upgrades = BTreeSet::new();
        for record in items(shared.lake.records(Some(past), current)) {
            let record = record?;
            upgrades.extend((record.event == Event::Upgrade).then_some(record.position.lsn));
        }
        let key = json::key_columns(&table);
        for row in BTreeSet::from([was, table.id])
            .into_iter()
            .flat_map(|id| items(shared.lake.changes(past, current, id)))
        {
            let row = row?;
            let has_no_key = key.is_empty()
                || row.table != table.id
                || row.values(&key).contains(&ValueRef::Null);
            if row.op == Op::Update && has_no_key && !upgrades.contains(&row.lsn) {
                let cause = release.map_or("it has been made again".into(), |it| {
                    format!("release {it} numbered its rows anew")
                });
                return Err(Code::Conflict.error(format!(
                    "{name} has rows with no primary key and {cause}, so a row that was updated since \
                     may pass for deleted. Nothing was changed: name another table, restore {name} \
                     without --only-deleted, or take the rows from a copy, made with {}",
                    super::fork_command(past)
                )));
            }
        }
    }
    Ok(())
}

/// For a table that has rowids.
fn rowid_of(row: &StoredRow) -> i64 {
    json::rowid(row).unwrap_or_default()
}
