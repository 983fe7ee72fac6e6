//! The updates that no file holds.
//!
//! A release that adds a column with a default or a formula gives older rows a value, and writes none
//! of them. A consumer of the feed must still learn of it. So the record that takes a database past
//! such a version *restates* the table: it has an update of each live row that it didn't change
//! itself. These are made as they are read, from the log and from the rows before that record.

use super::database::{STORED_ROW, stored_rows};
use super::merge::merge_in_order;
use super::plan::Target;
use super::scan::read;
use super::source::{Batches, Values, Want};
use super::{Cut, Rows, Scan, StoredRow};
use crate::Lake;
use crate::files::{Columns, conform, log, shred};
use crate::layout::{Envelope, op_number};
use crate::manifest::{Lane, Span};
use crate::objects::{Fault, Outcome};
use arrow::array::{
    Array, ArrayRef, Int32Array, Int64Array, RecordBatch, TimestampMicrosecondArray, UInt32Array,
};
use arrow::compute::{concat_batches, take_record_batch};
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use std::collections::BTreeMap;
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;
use tidewater_model::changes::Op;
use tidewater_model::record::Event;
use tidewater_model::schema::Column;
use tidewater_model::{AppId, Code, DbId, Lsn, Result, SnapshotId, TableId, Timestamp, Version};

/// These updates follow all of the record's stored changes.
const FIRST_SEQUENCE: i32 = 3 << 29;
/// Each range of databases opens the shard's small files again.
const MOST_RANGES: usize = 16;

impl StoredRow {
    /// Whether it is an update that leaves its row as it was.
    pub fn is_restated(&self) -> bool {
        self.sequence >= FIRST_SEQUENCE as u32
    }
}

/// A record that restates the table.
#[derive(Clone, Copy)]
pub(super) struct Restatement {
    pub lsn: Lsn,
    pub time: Timestamp,
    pub snapshot: SnapshotId,
    pub version: Version,
    pub cause: Option<i32>,
    pub next_sequence: i32,
}

impl Restatement {
    pub const ENVELOPE: [Envelope; 5] =
        [Envelope::Lsn, Envelope::Time, Envelope::Snapshot, Envelope::Version, Envelope::Cause];

    /// One for each record in a batch of the log.
    pub fn all_in(batch: &RecordBatch) -> impl Iterator<Item = (DbId, Self)> {
        let [lsns, snapshots] = [Envelope::Lsn, Envelope::Snapshot].map(|it| batch.longs(it));
        let (times, reached, causes) =
            (batch.times(), batch.ints(Envelope::Version), batch.causes());
        batch.databases().iter().enumerate().map(move |(row, db)| {
            let record = Self {
                lsn: Lsn(lsns[row] as u64),
                time: Timestamp(times[row]),
                snapshot: SnapshotId(snapshots[row] as u64),
                version: Version(reached[row] as u32),
                cause: causes.is_valid(row).then(|| causes.value(row)),
                next_sequence: FIRST_SEQUENCE,
            };
            (DbId(*db), record)
        })
    }

    /// The record, with the place in it of one more update.
    pub fn take_next(&mut self) -> Self {
        std::mem::replace(
            self,
            Self { next_sequence: self.next_sequence.saturating_add(1), ..*self },
        )
    }
}

/// Some neighbouring databases, none of which was restated in the scan's bounds by `before`.
pub(super) struct Stretch {
    pub databases: RangeInclusive<DbId>,
    before: SnapshotId,
}

impl Lake {
    /// The changes of a scan that [`Lake::scan`] and [`Lake::pick`] lack, in the scan's schema.
    pub fn restated(&self, scan: Scan) -> BoxStream<'static, Result<RecordBatch>> {
        self.restated_by_upgrades(scan.clone()).chain(self.revealed(scan).err_into()).boxed()
    }

    /// Whether a column gave older rows a value with no update, as versions from before 0.4.0 did.
    pub async fn is_filled_unseen(&self, app: AppId, table: TableId, new: &Column) -> Result<bool> {
        Ok(new.fills_older_rows()
            && !self.version(app, new.added_in).await?.restated.contains(&table))
    }

    pub(super) fn restated_by_upgrades(
        &self,
        scan: Scan,
    ) -> BoxStream<'static, Result<RecordBatch>> {
        let (lake, schema) = (self.clone(), scan.schema());
        let batches = stream::once(async move {
            let versions = lake.restating_versions(&scan).await?;
            let upgraded = lake.upgraded_with_rows(&scan, &versions).await?;
            let of_stretch = move |stretch| {
                let (lake, scan, versions) = (lake.clone(), scan.clone(), versions.clone());
                async move { lake.updates(&scan, &versions, &stretch).await }
            };
            Outcome::Ok(stream::iter(stretches(&upgraded)).then(of_stretch).try_flatten())
        });
        batches.try_flatten().map_ok(move |batch| conform(&batch, &schema)).err_into().boxed()
    }

    /// Each with the snapshot that brought it, before which no record can have reached it.
    async fn restating_versions(&self, scan: &Scan) -> Outcome<BTreeMap<Version, SnapshotId>> {
        if scan.rows == Rows::Live {
            return Ok(BTreeMap::new());
        }
        let apps = self.app_index(scan.cut.snapshot).await?;
        let all = apps.0.get(&scan.app).into_iter().flat_map(|index| index.restating(scan.table));
        Ok(all.filter(|(_, snapshot)| *snapshot <= scan.cut.snapshot).collect())
    }

    /// As [`Lake::upgraded`], but it does without the expired records if the table was still empty.
    async fn upgraded_with_rows(
        &self,
        scan: &Scan,
        versions: &BTreeMap<Version, SnapshotId>,
    ) -> Outcome<BTreeMap<DbId, SnapshotId>> {
        let (mut empty_to, mut found) =
            (SnapshotId(0), self.upgraded(scan, versions, SnapshotId(0)).await);
        // The horizon may move during either read.
        while matches!(&found, Err(Fault::Failed(error)) if error.code == Code::PastRetention) {
            let horizon = self.objects.latest().horizon;
            if horizon.snapshot <= empty_to {
                break;
            }
            empty_to = horizon.snapshot;
            found = match self.has_changes_by(scan, empty_to).await {
                Ok(false) => self.upgraded(scan, versions, empty_to).await,
                Ok(true) => return Err(horizon.refusal_of_changes().into()),
                Err(fault) => Err(fault),
            };
        }
        found
    }

    /// Whether the scan's table had ever had a row, up to a snapshot.
    pub(super) async fn has_changes_by(&self, scan: &Scan, snapshot: SnapshotId) -> Outcome<bool> {
        let target = Target { cut: Cut::at(snapshot), rows: Rows::ALL, ..scan.want().target };
        let batches = read(self.objects.clone(), Want::new(target, &[], Values::NONE));
        batches.try_any(async |batch| batch.num_rows() > 0).await
    }

    /// The databases whose version may have risen within the scan's bounds, and the first snapshot
    /// in which it may have.
    async fn upgraded(
        &self,
        scan: &Scan,
        versions: &BTreeMap<Version, SnapshotId>,
        empty_to: SnapshotId,
    ) -> Outcome<BTreeMap<DbId, SnapshotId>> {
        let mut found = BTreeMap::new();
        let (Some((first, arrival)), Rows::Changes { after_snapshot, after_time }) =
            (versions.first_key_value(), scan.rows)
        else {
            return Ok(found);
        };
        let after_snapshot = after_snapshot.max(Some(SnapshotId(arrival.0 - 1).max(empty_to)));
        let rows = Rows::Changes { after_snapshot, after_time };
        let target = Target { lane: Lane::Log, rows, ..scan.want().target };
        let log = Want::new(target, &STORED_ROW, Values::Encoded);
        let (columns, focus) = (Some(log::EVENT_COLUMNS.into()), scan.want().focus);
        let mut batches =
            read(self.objects.clone(), Want { app: Some(scan.app), columns, focus, ..log });
        while let Some(batch) = batches.try_next().await? {
            for row in log::events_in(&batch) {
                let record = stored_rows(&batch.slice(row, 1))[0].logged_record()?;
                let may_rise = match &record.event {
                    Event::Reseed(reseed) => !reseed.is_first,
                    event => *event == Event::Upgrade,
                };
                let span = Span::at(record.snapshot, record.time);
                let is_wanted = scan.focus.changes_until.is_none_or(|until| span.touches(until))
                    && scan.focus.wants(record.cause);
                if may_rise && is_wanted && record.version >= *first {
                    found.entry(DbId(batch.databases()[row])).or_insert(record.snapshot);
                }
            }
        }
        // The rows before an older record are gone.
        let horizon = self.objects.latest().horizon;
        if found.values().any(|snapshot| *snapshot <= horizon.snapshot) {
            return Err(horizon.refusal_of_changes().into());
        }
        Ok(found)
    }

    async fn updates(
        &self,
        scan: &Scan,
        versions: &BTreeMap<Version, SnapshotId>,
        stretch: &Stretch,
    ) -> Outcome<Batches> {
        let records = self.restatements(scan, versions, stretch).await?;
        let Some(((first, _), (last, _))) = records.first_key_value().zip(records.last_key_value())
        else {
            return Ok(stream::empty().boxed());
        };
        let stretch = Stretch { databases: *first..=*last, before: stretch.before };
        let rows = self.rows_since(scan.want(), &stretch, &[Envelope::Lsn]);
        let restating = Restating { records, held_back: None, taken: None };
        let rows = rows.map_ok(Some).chain(stream::iter([Ok(None)]));
        let updates =
            stream::try_unfold((rows, restating), |(mut rows, mut restating)| async move {
                loop {
                    if let Some(updates) = restating.next_updates() {
                        return Outcome::Ok(Some((updates, (rows, restating))));
                    }
                    let Some(batch) = rows.try_next().await? else { return Ok(None) };
                    restating.take(batch);
                }
            });
        Ok(updates.boxed())
    }

    /// The records within the scan's bounds that took a database past one of `versions`.
    async fn restatements(
        &self,
        scan: &Scan,
        versions: &BTreeMap<Version, SnapshotId>,
        stretch: &Stretch,
    ) -> Outcome<BTreeMap<DbId, Vec<Restatement>>> {
        let log = Want::new(Target { lane: Lane::Log, ..scan.want().target }, &[], Values::NONE);
        let rowids = Some([log::POSITION_ROW..=log::POSITION_ROW].into());
        let log = Want { app: Some(scan.app), rowids, focus: scan.want().focus, ..log };
        let mut batches = self.rows_since(log, stretch, &Restatement::ENVELOPE);
        let (after_snapshot, after_time) = scan.rows.bounds();
        let apps = self.app_index(scan.cut.snapshot).await?;
        let withdrawn = apps.0.get(&scan.app).map(|it| it.withdrawn.clone()).unwrap_or_default();
        let (mut found, mut previous) = (BTreeMap::<_, Vec<_>>::new(), None);
        while let Some(batch) = batches.try_next().await? {
            for (db, record) in Restatement::all_in(&batch) {
                let is_taken = |it: &Version| *it == record.version || !withdrawn.contains(it);
                let passes_one = |(of, was): (DbId, Version)| {
                    of == db
                        && was < record.version
                        && versions.range(was.next()..=record.version).any(|(it, _)| is_taken(it))
                };
                if previous.replace((db, record.version)).is_some_and(passes_one)
                    && record.snapshot > after_snapshot
                    && record.time > after_time
                {
                    found.entry(db).or_default().push(record);
                }
            }
        }
        Ok(found)
    }

    /// The rows that were live before a stretch, each followed by its changes up to the cut.
    fn rows_since(&self, mut want: Want, stretch: &Stretch, more: &[Envelope]) -> Batches {
        for column in [Envelope::Rowid, Envelope::Key, Envelope::Op].iter().chain(more) {
            if !want.envelope.contains(column) {
                want.envelope.push(*column);
            }
        }
        want.target.databases = stretch.databases.clone();
        want.target.rows = Rows::Changes { after_snapshot: Some(stretch.before), after_time: None };
        let then = Target { cut: Cut::at(stretch.before), rows: Rows::Live, ..want.target.clone() };
        let live = Want { target: then, all_alive: true, ..want.clone() };
        let parts = [live, want.clone()].map(|want| read(self.objects.clone(), want));
        merge_in_order(want, parts.into(), None)
    }
}

/// Covers the databases with a few ranges, which part at the widest gaps.
pub(super) fn stretches(upgraded: &BTreeMap<DbId, SnapshotId>) -> Vec<Stretch> {
    let all = Vec::from_iter(upgraded);
    let mut gaps = Vec::from_iter(all.windows(2).map(|pair| pair[1].0.0 - pair[0].0.0));
    gaps.sort_unstable_by(|a, b| b.cmp(a));
    let widest_bridged = gaps.get(MOST_RANGES - 1).map_or(1, |gap| *gap);
    let stretch = |part: &[(&DbId, &SnapshotId)]| Stretch {
        databases: *part[0].0..=*part[part.len() - 1].0,
        before: SnapshotId(part.iter().map(|it| it.1.0 - 1).min().expect("no chunk is empty")),
    };
    all.chunk_by(|a, b| b.0.0 - a.0.0 <= widest_bridged).map(stretch).collect()
}

/// Turns [`Lake::rows_since`] into updates.
struct Restating {
    records: BTreeMap<DbId, Vec<Restatement>>,
    /// The last row so far, which the next batch may change.
    held_back: Option<RecordBatch>,
    /// The last batch, and those of its rows whose updates are still to come.
    taken: Option<(RecordBatch, Range<usize>)>,
}

impl Restating {
    /// Takes the next batch, or `None` after the last.
    fn take(&mut self, next: Option<RecordBatch>) {
        let parts = Vec::from_iter(self.held_back.take().into_iter().chain(next.clone()));
        let Some(first) = parts.first() else { return };
        let batch = concat_batches(first.schema_ref(), &parts).expect("they share a schema");
        let settled = batch.num_rows() - usize::from(next.is_some());
        self.held_back = next.map(|next| next.slice(next.num_rows() - 1, 1));
        self.taken = Some((batch, 0..settled));
    }

    /// A batch has an update of each row for each record, so they are made only as they are wanted.
    fn next_updates(&mut self) -> Option<RecordBatch> {
        let (batch, mut rows) = self.taken.take()?;
        let picked = self.pick(&batch, &mut rows);
        let updates = (!picked.is_empty()).then(|| as_updates(&batch, &picked))?;
        self.taken = Some((batch, rows));
        Some(updates)
    }

    /// The next of these rows, each for every record that found it and left it as it was. It stops once it
    /// has as many as the batch.
    fn pick(&mut self, batch: &RecordBatch, rows: &mut Range<usize>) -> Vec<(u32, Restatement)> {
        let [rowids, lsns] = [Envelope::Rowid, Envelope::Lsn].map(|column| batch.longs(column));
        let (databases, keys) = (batch.databases(), batch.binaries(Envelope::Key));
        let key =
            |row: usize| (databases[row], rowids[row], keys.is_valid(row).then(|| keys.value(row)));
        let (ops, mut picked) = (batch.ints(Envelope::Op), Vec::new());
        for row in rows.filter(|row| ops[*row] != op_number(Op::Delete)) {
            let is_changed = row + 1 < batch.num_rows() && key(row + 1) == key(row);
            let lasts = lsns[row] + 1..if is_changed { lsns[row + 1] } else { i64::MAX };
            let records = self.records.get_mut(&DbId(databases[row])).into_iter().flatten();
            for record in records.filter(|record| lasts.contains(&(record.lsn.0 as i64))) {
                picked.push((row as u32, record.take_next()));
            }
            if picked.len() >= batch.num_rows() {
                break;
            }
        }
        picked
    }
}

pub(super) fn as_updates(batch: &RecordBatch, picked: &[(u32, Restatement)]) -> RecordBatch {
    let rows = UInt32Array::from_iter_values(picked.iter().map(|it| it.0));
    let batch = take_record_batch(batch, &rows).expect("they are rows of the batch");
    let records = || picked.iter().map(|it| &it.1);
    let longs = |get: fn(&Restatement) -> u64| -> ArrayRef {
        Arc::new(Int64Array::from_iter_values(records().map(|it| get(it) as i64)))
    };
    let ints = |get: fn(&Restatement) -> i32| -> ArrayRef {
        Arc::new(Int32Array::from_iter_values(records().map(get)))
    };
    let times = TimestampMicrosecondArray::from_iter_values(records().map(|it| it.time.0));
    let envelope = [
        (Envelope::Lsn, longs(|it| it.lsn.0)),
        (Envelope::Sequence, ints(|it| it.next_sequence)),
        (Envelope::Time, Arc::new(times.with_timezone("UTC"))),
        (Envelope::Snapshot, longs(|it| it.snapshot.0)),
        (Envelope::Version, ints(|it| it.version.0 as i32)),
        (Envelope::Writer, ints(|it| it.version.0 as i32)),
        (Envelope::Op, ints(|_| op_number(Op::Update))),
        (Envelope::Cause, Arc::new(Int32Array::from_iter(records().map(|it| it.cause)))),
    ];
    shred::replace(&batch, envelope.map(|(column, values)| (column.field().into(), values)))
}
