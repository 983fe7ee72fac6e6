//! Turns a run of records into the lines that bring a file from the first to the last.

use super::lines::{Lines, List};
use super::pull::Pulling;
use super::schema::{FileTable, ROWID};
use super::values::write_array;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;
use tidewater_live::{RowChange, Wanted};
use tidewater_model::changes::{Key, Op};
use tidewater_model::record::{Cause, Record};
use tidewater_model::schema::Schema;
use tidewater_model::{Code, Lsn, Result, TableId, ValueRef, Version};
use tokio::time::timeout;

/// Past either of these, a snapshot takes the place of a file's changes.
const MOST_BYTES: usize = 16 << 20;
const MOST_RECORDS: u64 = 100_000;
/// A record that takes longer is in a lake that is away, and a snapshot needs none.
const RECORD_TIME: Duration = Duration::from_secs(3);
/// About what a map spends on each of its entries.
const ENTRY_BYTES: usize = 96;

/// What the file has before the changes.
#[derive(Clone, Copy, PartialEq)]
pub enum Base {
    /// Exactly the rows of the first LSN.
    Exact,
    /// Each row as it was at some LSN of the run.
    Snapshot,
}

/// The last change to each row, by its table and its key in JSON.
#[derive(Default)]
pub struct Net {
    rows: BTreeMap<(TableId, Vec<u8>), Fate>,
    bytes: usize,
}

struct Fate {
    may_be_in_file: bool,
    /// In JSON. It is empty if the row is gone.
    row: Vec<u8>,
}

impl Net {
    /// `None` if no key tells which row has changed.
    fn add(&mut self, table: &FileTable, change: &RowChange<'_>, base: Base) -> Option<()> {
        let rowid = match change.key {
            Key::Rowid(rowid) => ValueRef::Integer(rowid),
            Key::Primary(_) => ValueRef::Null,
        };
        let sent = change.values().filter(|it| it.0.generated.is_none()).map(|it| it.1);
        let values =
            Vec::from_iter((table.columns[0].0 == ROWID).then_some(rowid).into_iter().chain(sent));
        let of_key = table.key.iter().map(|place| values[*place]);
        of_key.clone().all(|it| it != ValueRef::Null).then_some(())?;
        let (mut key, mut row) = (Vec::new(), Vec::new());
        write_array(&mut key, of_key);
        if change.op != Op::Delete {
            write_array(&mut row, values);
        }
        let entry_bytes = key.len() + ENTRY_BYTES;
        let fate = self.rows.entry((table.table.id, key)).or_insert_with(|| {
            self.bytes += entry_bytes;
            Fate {
                may_be_in_file: base == Base::Snapshot || change.op != Op::Insert,
                row: Vec::new(),
            }
        });
        self.bytes = self.bytes + row.len() - fate.row.len();
        fate.row = row;
        Some(())
    }

    /// The key of each row of a table that has changed, and whether the file may have had that row.
    pub fn changes_to(&self, table: TableId) -> impl Iterator<Item = (&[u8], bool)> {
        let rows = self.rows.range((table, Vec::new())..).take_while(move |it| it.0.0 == table);
        rows.map(|((_, key), fate)| (&**key, fate.may_be_in_file))
    }

    /// `sides` is given what [`Net::changes_to`] gives, in its order. It says whether the file has had that
    /// row, and whether it is to have it.
    pub fn narrow(&mut self, table: TableId, mut sides: impl FnMut(&[u8], bool) -> [bool; 2]) {
        let rows = self.rows.range_mut((table, Vec::new())..).take_while(|it| it.0.0 == table);
        for ((_, key), fate) in rows {
            let [was_in_file, is_in_file] = sides(key, fate.may_be_in_file);
            fate.may_be_in_file = was_in_file;
            if !is_in_file {
                fate.row.clear();
            }
        }
    }

    /// All deletes come first, so that no two rows meet in a unique index.
    pub async fn write(self, lines: &mut Lines) -> Result<()> {
        for ((table, key), _) in self.rows.iter().filter(|it| it.1.may_be_in_file) {
            lines.item(List::Deletes(*table), |out| out.extend(key)).await?;
        }
        for ((table, _), fate) in self.rows.iter().filter(|it| !it.1.row.is_empty()) {
            lines.item(List::Rows(*table), |out| out.extend(&fate.row)).await?;
        }
        Ok(())
    }
}

impl Pulling<'_> {
    /// The changes of the records after `from`, up to `to`, if they can be told so. After a snapshot, those
    /// to a user's own rows are left out, and the others are written as they pile up.
    pub async fn changes(
        &self,
        lines: &mut Lines,
        [from, to]: [Lsn; 2],
        base: Base,
    ) -> Result<Option<Net>> {
        if from >= to || (base == Base::Exact && to.0 - from.0 > MOST_RECORDS) {
            return Ok((from == to).then(Net::default));
        }
        let wanted = Wanted { after: Some(from), ..self.caller.wanted(None) };
        let mut follower = match self.phones.0.live.follow(wanted).await {
            Err(error) if error.code == Code::PastRetention => return Ok(None),
            follower => follower?,
        };
        let (mut net, mut state) = (Net::default(), (None, self.own.clone()));
        while follower.cursor() < to {
            let transaction = match timeout(RECORD_TIME, follower.next()).await {
                Ok(Ok(transaction)) => transaction,
                _ => return Ok(None),
            };
            let record = transaction.record();
            if !self.keeps_schema(record, &mut state) {
                return Ok(None);
            }
            for change in record.changes.iter() {
                let Some(table) = self.schema.tables.get(&change.table) else { continue };
                if base == Base::Snapshot && table.owner.is_some() {
                    continue;
                }
                let change = RowChange::new(&table.table, change, record.version);
                let is_plain = matches!(record.cause, Some(Cause::Write | Cause::Restore));
                if !is_plain || net.add(table, &change, base).is_none() {
                    return Ok(None);
                }
                if net.bytes > MOST_BYTES {
                    if base == Base::Exact {
                        return Ok(None);
                    }
                    std::mem::take(&mut net).write(lines).await?;
                }
            }
            lines.hold(net.bytes)?;
        }
        Ok(Some(net))
    }

    /// Whether the file's schema is the same after the record. `state` has the database's version and its
    /// own schema, as they were when that was last found to be so.
    fn keeps_schema(&self, record: &Record, state: &mut (Option<Version>, Arc<Schema>)) -> bool {
        if self.schema.is_preview {
            return false;
        }
        if state.0 == Some(record.version) && record.own_schema.is_none() {
            return true;
        }
        *state = (Some(record.version), record.own_schema.clone().unwrap_or(state.1.clone()));
        let versions = (self.caller.version, record.version);
        let schema =
            self.phones.file_schema(&self.app, versions, (&state.1, self.caller.user.is_some()));
        schema.is_ok_and(|it| it.digest == self.schema.digest)
    }
}
