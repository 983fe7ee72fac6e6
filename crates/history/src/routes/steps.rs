//! A table's rows just before and just after each record that wrote them.

use super::json;
use crate::{Shared, items, wait};
use futures::TryStreamExt;
use futures::future::join_all;
use std::iter::Peekable;
use tidewater_lake::{Database, StoredRow};
use tidewater_model::changes::{Key, Op};
use tidewater_model::{Lsn, Result, TableId};

type Rows = Peekable<Box<dyn Iterator<Item = Result<StoredRow>>>>;

/// For each place where a row is stored, and each record after `from` that wrote there.
pub fn each_step(
    shared: &Shared,
    [from, to]: [&Database; 2],
    table: TableId,
    mut take: impl FnMut(Lsn, [Option<&StoredRow>; 2]) -> Result<()>,
) -> Result<()> {
    let open = |rows| -> Rows { (Box::new(items(rows)) as Box<dyn Iterator<Item = _>>).peekable() };
    let live = |row: &StoredRow| row.op != Op::Delete;
    // Nothing is read of it until it is asked for a row.
    let mut earlier = open(shared.lake.rows(from, table));
    let (mut before, mut last) = (None::<StoredRow>, None::<StoredRow>);
    let mut batches = shared.lake.changes(from, to, table);
    while let Some(rows) = wait(batches.try_next())? {
        let mut rowids = Vec::from_iter(rows.iter().filter_map(json::rowid));
        rowids.dedup();
        if !rowids.is_empty() {
            earlier = open(shared.lake.rows_at(from, table, rowids.into()));
        }
        for row in rows {
            let is_same_row = last.as_ref().is_some_and(|last| last.key() == row.key());
            if let Some(last) = last.take().filter(|last| !is_same_row || last.lsn != row.lsn) {
                let (lsn, after) = (last.lsn, Some(last).filter(live));
                take(lsn, [before.as_ref(), after.as_ref()])?;
                before = after;
            }
            if !is_same_row {
                // Finding a row that has no rowid takes a scan, which an insert can do without.
                let is_new = row.op == Op::Insert && json::rowid(&row).is_none();
                before = if is_new { None } else { find(&mut earlier, row.key())? };
            }
            last = Some(row);
        }
    }
    last.map_or(Ok(()), |last| take(last.lsn, [before.as_ref(), Some(&last).filter(|it| live(it))]))
}

/// Keys are asked for in order.
fn find(rows: &mut Rows, key: Key<'_>) -> Result<Option<StoredRow>> {
    while let Some(row) = rows.next_if(|row| row.as_ref().map_or(true, |row| row.key() <= key)) {
        let row = row?;
        if row.key() == key {
            return Ok(Some(row));
        }
    }
    Ok(None)
}

/// Those of the tables that may differ between two states. Their rows at both are fetched ahead.
pub async fn fetch_written(
    shared: &Shared,
    mut span: [&Database; 2],
    tables: &[TableId],
) -> Vec<TableId> {
    span.sort_by_key(|state| state.position());
    shared.fetch_ahead(span[1], Some(span[0]), tables).await;
    let mut written = Vec::new();
    for table in tables {
        // If its changes have expired, only its rows can tell.
        written.extend(is_written(shared, span, *table).await.unwrap_or(true).then_some(*table));
    }
    join_all(span.map(|state| shared.fetch_ahead(state, None, &written))).await;
    written
}

/// Whether any record between two states wrote to a table, which is much cheaper to ask than to read it.
pub async fn is_written(shared: &Shared, mut span: [&Database; 2], table: TableId) -> Result<bool> {
    span.sort_by_key(|state| state.position());
    let _turn = shared.room.for_groups(&span[0].name, 1).await;
    let changes = shared.lake.changes(span[0], span[1], table);
    changes.try_any(|rows| std::future::ready(!rows.is_empty())).await
}
