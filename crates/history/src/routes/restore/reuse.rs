//! Tells the rows that only took a deleted one's rowid from those that are still the same.
//!
//! A row that is inserted again is the same one if it comes with values that it has had, as it does
//! in a restore or a copy of its table, or if a `REPLACE` both deleted and inserted it.
//!
//! The log doesn't say which statement made a change. But SQLite gives out only ids above all that
//! are in use, so an insert below a live row named its id. Any other may be a stranger's, even
//! under `AUTOINCREMENT`, whose counter can be put back. A reseed logs each row that differs as a
//! delete and an insert, which may stand for an update too.

use super::refills::Refills;
use crate::load::RowStream;
use crate::routes::json;
use crate::{Shared, items, wait};
use futures::TryStreamExt;
use itertools::Itertools;
use std::collections::{BTreeSet, HashMap};
use std::hash::{DefaultHasher, Hasher};
use tidewater_lake::{Database, StoredRow};
use tidewater_model::changes::Op;
use tidewater_model::record::Event;
use tidewater_model::schema::{Column, Table};
use tidewater_model::{Lsn, Result, ValueRef};
use tidewater_transfer::Since;

/// One change, without its values.
#[derive(Clone, Copy)]
struct Step {
    rowid: i64,
    op: Op,
    at: (Lsn, u32),
    image: u64,
}

/// For a table that has rowids.
pub fn rowid_of(row: &StoredRow) -> i64 {
    json::rowid(row).unwrap_or_default()
}

pub fn image(row: &StoredRow, columns: &[Column]) -> u64 {
    let (mut bytes, mut hasher) = (Vec::new(), DefaultHasher::new());
    row.values(columns).iter().for_each(|value| value.encode(&mut bytes));
    hasher.write(&bytes);
    hasher.finish()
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

/// In order of rowid, and then of time.
fn steps(changes: RowStream, columns: &[Column]) -> Result<Vec<Step>> {
    let step = |row: StoredRow| {
        let image = if row.op == Op::Delete { 0 } else { image(&row, columns) };
        Step { rowid: rowid_of(&row), op: row.op, at: (row.lsn, row.sequence), image }
    };
    items(changes).map(|row| row.map(step)).collect()
}

fn of_rowid(steps: &[Step], rowid: i64) -> &[Step] {
    let rest = &steps[steps.partition_point(|it| it.rowid < rowid)..];
    &rest[..rest.partition_point(|it| it.rowid == rowid)]
}

/// Makes a delete and an insert of an update that stands for them.
fn take_apart(step: Step, is_refill: bool) -> impl Iterator<Item = Step> {
    let delete =
        (is_refill && step.op == Op::Update).then_some(Step { op: Op::Delete, image: 0, ..step });
    let op = if delete.is_some() { Op::Insert } else { step.op };
    delete.into_iter().chain([Step { op, ..step }])
}

/// `was` is the table that had `table`'s name at the past moment, and `changes` are `table`'s.
pub fn note_reused(
    (shared, [past, current]): (&Shared, [&Database; 2]),
    [was, table]: [&Table; 2],
    (changes, refills): (RowStream, &Refills),
    since: &mut Since,
) -> Result<()> {
    let is_replaced = was.id != table.id;
    let (old_columns, columns) = shared_columns([was, table]);
    let is_refill = |step: &Step| refills.gave(step.at.0, table.id, step.rowid);
    let later = steps(changes, &columns)?.into_iter();
    let later = Vec::from_iter(later.flat_map(|it| take_apart(it, is_refill(&it))));
    let is_taken_again = |steps: &&[Step]| {
        (is_replaced || steps[0].op != Op::Insert) && steps.iter().any(|step| step.op == Op::Insert)
    };
    let doubtful = Vec::from_iter(later.chunk_by(|a, b| a.rowid == b.rowid).filter(is_taken_again));
    let rowids = Vec::from_iter(doubtful.iter().map(|steps| steps[0].rowid));
    let (Some(&lowest), Some(&highest)) = (rowids.first(), rowids.last()) else { return Ok(()) };
    let rows = items(shared.lake.rows_at(past, was.id, rowids.into()));
    let then = rows.map(|row| row.map(|row| (rowid_of(&row), image(&row, &old_columns))));
    let then = then.collect::<Result<HashMap<_, _>>>()?;

    let is_by_id = json::is_keyed_by_rowid(table);
    let (mut earlier, mut unchanged) = (Vec::new(), None);
    if is_replaced {
        earlier = steps(shared.lake.changes(past, current, was.id), &old_columns)?;
    } else if is_by_id {
        unchanged = highest_unchanged((shared, past), table, &later, [lowest, highest])?;
    }
    let named = below_a_live_row(if is_by_id { &later } else { &[] }, unchanged);
    let reseeds = records_of(shared, [past, current], |event| matches!(event, Event::Reseed(_)))?;
    for steps in doubtful {
        let rowid = steps[0].rowid;
        let mut images = BTreeSet::from_iter(then.get(&rowid).copied());
        let (mut is_same, mut deleted_at) = (true, (Lsn(0), 0));
        let mut is_in_doubt = false;
        for step in of_rowid(&earlier, rowid).iter().chain(steps) {
            match step.op {
                Op::Delete => deleted_at = step.at,
                Op::Insert => {
                    let is_next = step.at == (deleted_at.0, deleted_at.1 + 1);
                    let is_named = match is_by_id {
                        _ if is_refill(step) => false,
                        // A reseed doesn't show whether the table was emptied and filled again.
                        true => !reseeds.contains(&step.at.0) && named.contains(&step.at),
                        // A change of a key that is not the rowid is logged like this.
                        false => is_next && !table.primary_key.is_empty(),
                    };
                    let was_same = is_same;
                    is_same = images.contains(&step.image)
                        || (is_same && deleted_at.0 == step.at.0 && is_named);
                    is_in_doubt = (was_same || is_in_doubt) && reseeds.contains(&step.at.0);
                }
                // The undo of a refill is logged as an update too.
                Op::Update => {
                    is_same =
                        is_same || (images.contains(&step.image) && steps.iter().any(is_refill));
                }
            }
            images.extend((is_same && step.op != Op::Delete).then_some(step.image));
        }
        if !is_same {
            since.reused.add(&table.name, &[ValueRef::Integer(rowid)]);
            if is_in_doubt {
                since.in_doubt.add(&table.name, &[ValueRef::Integer(rowid)]);
            }
        }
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

/// The highest rowid from `lowest` on whose row has not changed, or the first that is above `highest`.
fn highest_unchanged(
    (shared, past): (&Shared, &Database),
    table: &Table,
    steps: &[Step],
    [lowest, highest]: [i64; 2],
) -> Result<Option<i64>> {
    let mut batches = shared.lake.part_of(past, table.id, [lowest..=i64::MAX].into(), &[]);
    let mut found = None;
    while found <= Some(highest)
        && let Some(rows) = wait(batches.try_next())?
    {
        rows.try_for_each(&[], |rowid, _| {
            found = found.max(Some(rowid).filter(|_| of_rowid(steps, rowid).is_empty()));
            Some(())
        });
    }
    Ok(found)
}

/// When each insert was made that had a live row above it.
fn below_a_live_row(steps: &[Step], unchanged: Option<i64>) -> BTreeSet<(Lsn, u32)> {
    let firsts = steps.chunk_by(|a, b| a.rowid == b.rowid).map(|steps| &steps[0]);
    let mut live = BTreeSet::from_iter(
        firsts.filter(|it| it.op != Op::Insert).map(|it| it.rowid).chain(unchanged),
    );
    let (mut in_time, mut found) = (Vec::from_iter(steps), BTreeSet::new());
    in_time.sort_unstable_by_key(|step| (step.at, step.op != Op::Delete));
    for step in in_time {
        match step.op {
            Op::Delete => _ = live.remove(&step.rowid),
            Op::Insert => {
                found.extend((live.last() > Some(&step.rowid)).then_some(step.at));
                live.insert(step.rowid);
            }
            Op::Update => {}
        }
    }
    found
}
