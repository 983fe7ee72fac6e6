//! A round's records for one shard, as one fresh file.
//!
//! Rows go into the residual as the edge encoded them, so one small file takes every table. Its
//! snapshot isn't known yet: readers take that from the manifest.

use super::{FileWriter, batch_of, log};
use crate::layout::{self, Envelope, Shred};
use crate::manifest::{Held, Lane, Mixed, ObjectId, Span};
use crate::protocol::{Taken, Written};
use arrow::array::{
    ArrayRef, BinaryViewArray, Int32Array, Int64Array, RecordBatch, StringViewArray,
    TimestampMicrosecondArray, UInt32Array, UInt64Array,
};
use bytes::Bytes;
use rustc_hash::FxHashMap;
use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;
use tidewater_model::changes::{Key, Op, Row};
use tidewater_model::planted::planted;
use tidewater_model::record::Event;
use tidewater_model::shipping::Part;
use tidewater_model::{AppId, SnapshotId, TableId, Timestamp, ValueRef};

const BATCH_ROWS: usize = 8192;
const LARGE_BYTES: usize = 1 << 20;
/// A reseed's changes and an upgrade's parts are in order of rowid, but a primary key that has passed
/// from one rowid to another must be deleted before it is inserted. So their writes are numbered from
/// here.
const AFTER_DELETES: u32 = 1 << 30;

struct FreshRow<'a> {
    of: &'a Taken,
    table: TableId,
    rowid: i64,
    key: Option<&'a [u8]>,
    sequence: u32,
    op: Op,
    fields: Fields<'a>,
}

enum Fields<'a> {
    Shipped(Row<'a>),
    /// A place in the bytes made for the lake's own tables.
    Made(Range<usize>),
}

/// `records` is not empty, and is in order of database and LSN.
pub(crate) fn encode_fresh(id: ObjectId, records: &[Taken]) -> (Written, Bytes) {
    let mut made = Vec::new();
    let rows = sorted_rows(records, &mut made);
    encode(id, records, &rows, &made)
}

/// Lays several shards' files end to end, so that they take one put. Each is still read by itself.
pub(crate) fn bundle(mut files: Vec<(Written, Bytes)>) -> (Vec<Written>, Bytes) {
    if files.len() == 1 {
        let (written, bytes) = files.remove(0);
        return (vec![written], bytes);
    }
    let mut all = Vec::with_capacity(files.iter().map(|(_, bytes)| bytes.len()).sum());
    let append = |(mut written, bytes): (Written, Bytes)| {
        written.fresh.file.id.offset = Some(all.len().try_into().expect("a bundle is small"));
        all.extend_from_slice(&bytes);
        written
    };
    (files.into_iter().map(append).collect(), all.into())
}

/// A part has no rows of the log, and no time yet.
pub(crate) fn encode_part(id: ObjectId, part: Part) -> (Written, Bytes) {
    let taken = [Taken { record: part.record, name: part.name.into() }];
    let is_by_key = matches!(taken[0].record.event, Event::Upgrade | Event::Reseed(_));
    let rows: Vec<_> = changed_rows(&taken[0], part.first_sequence, is_by_key).collect();
    encode(id, &taken, &rows, &[])
}

fn encode(id: ObjectId, records: &[Taken], rows: &[FreshRow<'_>], made: &[u8]) -> (Written, Bytes) {
    let mut writer = FileWriter::mixed(id);
    rows.chunks(BATCH_ROWS).for_each(|rows| writer.write(&to_batch(rows, made)));
    let raw_bytes = writer.raw_bytes();
    let (file, bytes) = writer.finish();

    let spans = records.iter().map(|taken| Span::at(SnapshotId(0), taken.record.time));
    let span = spans.reduce(Span::join).expect("a fresh file has records");
    let mut lanes = BTreeSet::new();
    lanes.extend(rows.iter().map(|row| Lane::of(row.of.record.app, row.table)));
    let fresh = Mixed::new(file, span, lanes, raw_bytes);
    (Written { fresh, held: held(rows) }, bytes)
}

fn changed_rows(
    of: &Taken,
    first_sequence: u32,
    is_by_key: bool,
) -> impl Iterator<Item = FreshRow<'_>> {
    (first_sequence..).zip(of.record.changes.iter()).map(move |(sequence, change)| {
        let (rowid, key) = match change.key {
            Key::Rowid(rowid) => (rowid, None),
            Key::Primary(key) => (0, Some(key)),
        };
        let sequence = sequence + AFTER_DELETES * u32::from(is_by_key && change.op != Op::Delete);
        let fields = Fields::Shipped(change.row);
        FreshRow { of, table: change.table, rowid, key, sequence, op: change.op, fields }
    })
}

fn sorted_rows<'a>(records: &'a [Taken], made: &mut Vec<u8>) -> Vec<FreshRow<'a>> {
    // One transaction may have millions of rows, which then get no spare room and no second copy.
    let large = records.iter().map(|it| &it.record.changes).filter(|it| it.0.len() > LARGE_BYTES);
    let room = 4 * records.len() + large.map(|changes| changes.iter().count()).sum::<usize>();
    let (mut rows, mut scratch) = (Vec::with_capacity(room), Vec::new());
    for database in records.chunk_by(|a, b| a.record.db == b.record.db) {
        let first = rows.len();
        for of in database {
            rows.extend(changed_rows(of, 0, matches!(of.record.event, Event::Reseed(_))));
            log::rows_of(&of.record, &mut scratch, |table, rowid, bytes| {
                let fields = Fields::Made(made.len()..made.len() + bytes.len());
                made.extend_from_slice(bytes);
                let op = if of.record.lsn.0 == 1 { Op::Insert } else { Op::Update };
                rows.push(FreshRow { of, table, rowid, key: None, sequence: 0, op, fields });
            });
        }
        rows[first..].sort_unstable_by_key(|row| {
            (row.table, row.rowid, row.key, row.of.record.lsn, row.sequence)
        });
    }
    rows
}

fn to_batch(rows: &[FreshRow<'_>], made: &[u8]) -> RecordBatch {
    let records = || rows.iter().map(|row| &row.of.record);
    let longs = |get: fn(&FreshRow) -> i64| Int64Array::from_iter_values(rows.iter().map(get));
    let ints = |get: fn(&FreshRow) -> u32| {
        Int32Array::from_iter_values(rows.iter().map(|row| get(row) as i32))
    };
    let column = |column| -> ArrayRef {
        match column {
            Envelope::DbId => Arc::new(UInt64Array::from_iter_values(records().map(|r| r.db.0))),
            Envelope::DbName => {
                Arc::new(StringViewArray::from_iter_values(rows.iter().map(|row| &row.of.name)))
            }
            Envelope::App => {
                Arc::new(UInt32Array::from_iter(records().map(|r| r.app.map(|app| app.0))))
            }
            Envelope::Table => {
                Arc::new(UInt32Array::from_iter_values(rows.iter().map(|row| row.table.0)))
            }
            Envelope::Rowid => Arc::new(longs(|row| row.rowid)),
            Envelope::Key => Arc::new(BinaryViewArray::from_iter(rows.iter().map(|row| row.key))),
            Envelope::Lsn => Arc::new(longs(|row| row.of.record.lsn.0 as i64)),
            Envelope::Sequence => Arc::new(ints(|row| row.sequence)),
            Envelope::Time => Arc::new(
                TimestampMicrosecondArray::from_iter_values(records().map(|r| r.time.0))
                    .with_timezone("UTC"),
            ),
            Envelope::Snapshot => Arc::new(longs(|_| 0)),
            Envelope::Version => Arc::new(ints(|row| row.of.record.version.0)),
            Envelope::Writer => Arc::new(ints(|row| row.of.record.writer.0)),
            Envelope::Op => Arc::new(ints(|row| layout::op_number(row.op) as u32)),
            Envelope::Residual => Arc::new(BinaryViewArray::from_iter_values(rows.iter().map(
                |row| match &row.fields {
                    Fields::Shipped(row) => row.0,
                    Fields::Made(place) => &made[place.clone()],
                },
            ))),
            Envelope::Cause => {
                Arc::new(Int32Array::from_iter(records().map(|r| r.cause.map(|it| it as i32))))
            }
        }
    };
    batch_of(layout::schema(&Envelope::ALL, &[]), Envelope::ALL.map(column).into(), rows.len())
}

fn held(rows: &[FreshRow<'_>]) -> Vec<(AppId, TableId, Held, Timestamp)> {
    let mut earliest = FxHashMap::<_, Timestamp>::default();
    for row in rows {
        let (record, Fields::Shipped(fields)) = (&row.of.record, &row.fields) else { continue };
        let Lane::Table(app, table) = Lane::of(record.app, row.table) else { continue };
        let mut note = |held| {
            let time = earliest.entry((app, table, held)).or_insert(record.time);
            *time = record.time.min(*time);
        };
        for (column, value) in fields.fields() {
            if let Some(class) = value.class() {
                note(Held::Class(Shred { column, class }));
            }
            if is_wide(value) && !planted("note-no-wide-values") {
                note(Held::Wide(column));
            }
        }
    }
    earliest.into_iter().map(|((app, table, held), time)| (app, table, held, time)).collect()
}

/// Whether analysts' usual type for the value, a double or UTF-8, would change it.
pub fn is_wide(value: ValueRef<'_>) -> bool {
    match value {
        ValueRef::Integer(n) => n as f64 as i128 != i128::from(n),
        ValueRef::Text(bytes) => !bytes.is_ascii() && str::from_utf8(bytes).is_err(),
        _ => false,
    }
}
