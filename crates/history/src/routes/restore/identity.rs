//! Tells from the log whether a key still stands for the row that it stood for at an earlier state.
//!
//! One rule serves every kind of key, in restores and undos. A key keeps its row until a record deletes
//! it. An insert brings that row back only if it has all the values that the row once had, as in a
//! restore or a copy of the table, or if it is the second half of a `REPLACE`. Any other is a stranger.
//!
//! The log shows both a `REPLACE` and a change of key as a delete that an insert follows at once.

use super::refills::Refills;
use crate::load::RowStream;
use crate::routes::json;
use crate::{Shared, items, wait};
use futures::TryStreamExt;
use itertools::Itertools;
use std::collections::{BTreeSet, HashMap, HashSet};
use tidewater_lake::{Database, StoredRow};
use tidewater_model::changes::Op;
use tidewater_model::planted::planted;
use tidewater_model::record::{Cause, Event};
use tidewater_model::schema::{Column, Table};
use tidewater_model::{Lsn, Result, ValueRef};
use tidewater_transfer::{RowId, Since, digest};

/// One change, without its values.
#[derive(Clone, Copy)]
pub struct Step {
    pub id: RowId,
    pub rowid: i64,
    pub op: Op,
    pub turn: Turn,
    pub cause: Option<Cause>,
    image: u64,
}

/// When a change was made.
pub type Turn = (Lsn, u32);

/// Only a client's record lists its changes in their order. In any other, deletes come first.
pub fn turn(row: &StoredRow) -> Turn {
    (row.lsn, if is_by_client(row.cause) { row.sequence } else { (row.op != Op::Delete).into() })
}

pub fn is_by_client(cause: Option<Cause>) -> bool {
    cause.is_none_or(|it| it == Cause::Write)
}

/// For a table that has rowids.
pub fn rowid_of(row: &StoredRow) -> i64 {
    json::rowid(row).unwrap_or_default()
}

pub fn image(row: &StoredRow, columns: &[Column]) -> u64 {
    digest(row.values(columns))
}

/// The columns that hold values of their own under one name in both tables.
pub fn shared_columns([was, table]: [&Table; 2]) -> (Vec<Column>, Vec<Column>) {
    let in_both = |column: &Column| {
        let old = was.columns.iter().find(|it| it.name.eq_ignore_ascii_case(&column.name))?;
        (column.generated.is_none() && old.generated.is_none())
            .then(|| (old.clone(), column.clone()))
    };
    table.columns.iter().filter_map(in_both).unzip()
}

/// In order of time. The rows get their ids under the table's `name`, and their images from `columns`.
pub fn steps(
    rows: RowStream,
    (table, name): (&Table, &str),
    columns: &[Column],
) -> Result<Vec<Step>> {
    let (key, is_by_id) = (json::key_columns(table), json::is_keyed_by_rowid(table));
    let step = |row: StoredRow| {
        let rowid = ValueRef::Integer(rowid_of(&row));
        let id = RowId::new(name, rowid, &if is_by_id { vec![rowid] } else { row.values(&key) });
        let StoredRow { op, cause, .. } = row;
        Step { id, rowid: rowid_of(&row), op, turn: turn(&row), cause, image: image(&row, columns) }
    };
    let mut all = items(rows).map_ok(step).collect::<Result<Vec<_>>>()?;
    all.sort_by_key(|it| it.turn);
    Ok(all)
}

/// Notes which keys have passed to strangers, and which rows may have other keys now. `was` is the
/// table that had `table`'s name at the past moment, and `changes` are `table`'s.
pub fn follow(
    (shared, [past, current]): (&Shared, [&Database; 2]),
    [was, table]: [&Table; 2],
    (changes, refills): (RowStream, &Refills),
    since: &mut Since,
) -> Result<()> {
    let (is_remade, is_by_id) = (was.id != table.id, json::is_keyed_by_rowid(table));
    let (old_columns, columns) = shared_columns([was, table]);
    let is_refill = |step: &Step| refills.gave(step.turn.0, table.id, step.rowid);
    let of_old = |rows| steps(rows, (was, &table.name), &old_columns);
    let later = steps(changes, (table, &table.name), &columns)?;
    let starts = |step: &Step| step.op == Op::Insert || is_refill(step);
    if !later.iter().any(starts) || !(is_remade || later.iter().any(|it| it.op != Op::Insert)) {
        return Ok(());
    }
    let taken = HashSet::<_>::from_iter(later.iter().filter(|it| starts(it)).map(|it| it.id));
    let rowids = later.iter().filter(|it| taken.contains(&it.id) && it.op != Op::Insert);
    let rowids = BTreeSet::from_iter(rowids.map(|it| it.rowid));
    let then = match is_remade || was.without_rowid {
        true => of_old(shared.lake.rows(past, was.id))?,
        false if rowids.is_empty() => Vec::new(),
        false => of_old(shared.lake.rows_at(past, was.id, rowids.into_iter().collect()))?,
    };
    let earlier =
        if is_remade { of_old(shared.lake.changes(past, current, was.id))? } else { Vec::new() };
    let mut live = match is_by_id && !is_remade {
        true => rowids_from_the_first_replaced((shared, past), table, &later)?,
        false => BTreeSet::new(),
    };
    let reseeds = records_of(shared, [past, current], |event| matches!(event, Event::Reseed(_)))?;

    // A row goes by the key that it first had. A stranger that took another's key goes by `None`.
    let mut holders = HashMap::<RowId, Option<RowId>>::new();
    let mut by_image =
        HashMap::<_, _>::from_iter(then.iter().map(|it| ((it.id, it.image), Some(it.id))));
    let (mut deletes, mut last_delete) = (HashMap::new(), None::<Step>);
    for (is_copy, step) in
        earlier.iter().map(|it| (false, it)).chain(later.iter().map(|it| (is_remade, it)))
    {
        let (held, lsn) = (holders.get(&step.id).copied(), step.turn.0);
        let known = by_image.get(&(step.id, step.image)).copied();
        let holder = match step.op {
            Op::Delete => {
                live.remove(&step.rowid);
                deletes.insert(step.id, lsn);
                last_delete = Some(*step);
                holders.entry(step.id).or_insert(Some(step.id));
                continue;
            }
            Op::Update if is_refill(step) => known.flatten(),
            Op::Update if step.cause == Some(Cause::Restore) && known.is_some() => known.flatten(),
            Op::Update => held.unwrap_or(Some(step.id)),
            Op::Insert => {
                let is_in_order = is_by_client(step.cause) && !reseeds.contains(&lsn);
                let source = last_delete.take().filter(|it| is_in_order && it.turn.0 == lsn);
                let is_rekeyed = |it: &Step| {
                    let keeps_rowid =
                        it.rowid == step.rowid || is_by_id || table.primary_key.is_empty();
                    it.id != step.id && it.turn.1 + 1 == step.turn.1 && keeps_rowid
                };
                // SQLite gives out only ids above all that are in use, so an insert below a live row named its id.
                let is_named = if is_by_id {
                    live.last() > Some(&step.rowid)
                } else {
                    !table.primary_key.is_empty()
                };
                let is_replaced = match is_in_order {
                    true => source.is_some_and(|it| it.id == step.id),
                    false => deletes.get(&step.id) == Some(&lsn) && !reseeds.contains(&lsn),
                };
                live.insert(step.rowid);
                if reseeds.contains(&lsn) && held == Some(Some(step.id)) {
                    since.in_doubt.insert(step.id);
                }
                match source.filter(is_rekeyed) {
                    Some(source) => holders[&source.id],
                    None if known.is_some() => known.flatten(),
                    None if is_replaced && is_named && !is_refill(step) => held.flatten(),
                    None => (held.is_none() && !is_copy).then_some(step.id),
                }
            }
        };
        deletes.remove(&step.id);
        holders.insert(step.id, holder);
        by_image.insert((step.id, step.image), holder);
    }
    holders.retain(|id, holder| *holder != Some(*id) && !deletes.contains_key(id));
    for (id, holder) in holders.into_iter().filter(|_| !planted("trust-an-equal-key")) {
        since.reused.insert(id);
        since.moved.extend(holder.map(|holder| (holder, id)));
    }
    Ok(())
}

/// Those of the records between two states that are of some kinds.
pub fn records_of(
    shared: &Shared,
    [past, current]: [&Database; 2],
    is_wanted: impl Fn(&Event) -> bool,
) -> Result<BTreeSet<Lsn>> {
    let records = items(shared.lake.records(Some(past), current));
    records.filter_map_ok(|it| is_wanted(&it.event).then_some(it.position.lsn)).collect()
}

/// Enough of the moment's rowids to tell whether a row was alive above each one that was replaced.
fn rowids_from_the_first_replaced(
    (shared, past): (&Shared, &Database),
    table: &Table,
    steps: &[Step],
) -> Result<BTreeSet<i64>> {
    let of = |op| steps.iter().filter(move |it| it.op == op).map(|it| it.rowid);
    let (deleted, mut found) = (HashSet::<_>::from_iter(of(Op::Delete)), BTreeSet::new());
    let replaced = of(Op::Insert).filter(|it| deleted.contains(it)).minmax();
    let Some((lowest, highest)) = replaced.into_option() else { return Ok(found) };
    let mut batches = shared.lake.part_of(past, table.id, [lowest..=i64::MAX].into(), &[]);
    while found.last().is_none_or(|it| *it <= highest || deleted.contains(it))
        && let Some(rows) = wait(batches.try_next())?
    {
        rows.try_for_each(&[], |rowid, _| Some(_ = found.insert(rowid)));
    }
    Ok(found)
}
