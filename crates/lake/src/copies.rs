//! Brings a fork's or an import's rows to analysts all at once.
//!
//! While a copy is filled its records name no app, so its rows wait in the lane of own tables, which
//! analysts never read and which decides no column's type. At the end they are read from there, as
//! the inserts of the one record that completes the copy.

use crate::{Database, Lake};
use futures::{StreamExt, TryStreamExt, stream};
use tidewater_model::changes::{Change, Changes, Op, Row};
use tidewater_model::home::WholeCopy;
use tidewater_model::record::{Cause, Event, Record};
use tidewater_model::shipping::Part;
use tidewater_model::{AppId, Result, TableId};

/// A copy that has no more than this needs no parts.
const RECORD_BYTES: usize = 64 << 10;
const PART_BYTES: usize = 16 << 20;
/// Each table has parts of its own, so small ones wait for each other, and are stored side by side.
const WAITING_BYTES: usize = 4 << 20;
const PARTS_AT_ONCE: usize = 128;

/// Some of one table's rows, and how many rows come before them.
struct TableRows {
    table: TableId,
    first: u32,
    changes: Vec<u8>,
}

impl Lake {
    /// `copy` is its newest state. Parts that no record comes to name are swept.
    pub async fn whole_copy(&self, copy: &Database, app: AppId) -> Result<WholeCopy> {
        let mut whole =
            WholeCopy { as_of: copy.position(), changes: Changes::default(), parts: Vec::new() };
        let (mut waiting, mut count, mut bytes) = (Vec::<TableRows>::new(), 0, 0);
        let mut batches = self.rows_without_app(copy);
        while let Some(rows) = batches.try_next().await? {
            for row in rows.iter().filter(|row| row.table.belongs_to_app()) {
                let table = row.table;
                if waiting
                    .last()
                    .is_none_or(|it| it.table != table || it.changes.len() >= PART_BYTES)
                {
                    if waiting.iter().map(|it| it.changes.len()).sum::<usize>() > WAITING_BYTES {
                        self.store_batches(copy, app, &mut waiting, &mut whole).await?;
                    }
                    waiting.push(TableRows { table, first: count, changes: Vec::new() });
                }
                let changes = &mut waiting.last_mut().expect("it has just been made").changes;
                let before = changes.len();
                Change { table, op: Op::Insert, key: row.key(), row: Row(&row.fields) }
                    .encode(changes);
                (count, bytes) = (count + 1, bytes + changes.len() - before);
            }
        }
        if bytes > RECORD_BYTES {
            self.store_batches(copy, app, &mut waiting, &mut whole).await?;
        }
        whole.changes = Changes(waiting.into_iter().flat_map(|batch| batch.changes).collect());
        Ok(whole)
    }

    async fn store_batches(
        &self,
        copy: &Database,
        app: AppId,
        batches: &mut Vec<TableRows>,
        whole: &mut WholeCopy,
    ) -> Result<()> {
        let store = |TableRows { first, changes, .. }| {
            self.store_copied_rows(copy, Some(app), first, Changes(changes.into()))
        };
        let stores = Vec::from_iter(batches.drain(..).map(store));
        let mut receipts = stream::iter(stores).buffered(PARTS_AT_ONCE);
        while let Some(part) = receipts.try_next().await? {
            whole.parts.extend(part);
        }
        Ok(())
    }

    /// Stores a part of the record that is to follow this state of a copy. It has one table's rows, in
    /// order of key, and `first` rows come before them.
    pub async fn store_copied_rows(
        &self,
        copy: &Database,
        app: Option<AppId>,
        first: u32,
        changes: Changes,
    ) -> Result<Option<bytes::Bytes>> {
        let next = self.record_after(copy, copy.position().epoch, Event::Write);
        let record = Record { app, changes, cause: Some(Cause::Copy), ..next };
        let part = Part { record, name: copy.name.clone(), first_sequence: first };
        Ok(self.store_part(part).await?.part)
    }
}
