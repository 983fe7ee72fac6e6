//! Records and events as rows of the lake's own tables.
//!
//! Each database has up to four rows in the log table, which its records overwrite. So the table's
//! changes are the database's log, its live rows at any cut are the database's state then, and its
//! newest base is the checkpoint of the watermarks. Retention keeps live rows, and so keeps those.

use super::Columns;
use crate::layout::Envelope;
use crate::manifest::Lane;
use crate::objects::{Fault, Outcome};
use crate::{LoggedRecord, StoredRow};
use arrow::array::RecordBatch;
use serde::{Serialize, de::DeserializeOwned};
use std::sync::Arc;
use tidewater_formats::{Format, stored};
use tidewater_model::changes::{Op, Row, UsedKey};
use tidewater_model::record::{Event, Record, Reseed};
use tidewater_model::schema::Schema;
use tidewater_model::{
    Code, ColumnId, Epoch, GroupId, Lsn, Position, TableId, Timestamp, ValueRef,
};

/// Every record: its epoch, and its event unless that is a write.
pub const POSITION_ROW: i64 = 0;
/// The event that made the present home.
pub const HOME_ROW: i64 = 1;
pub const OWN_SCHEMA_ROW: i64 = 2;
/// Only in a copy. It is inserted when the copy is reserved, and updated once it is complete.
pub const COPY_ROW: i64 = 3;

const EPOCH: ColumnId = ColumnId(1);
const DETAIL: ColumnId = ColumnId(2);
/// All that [`StoredRow::logged_record`] reads.
pub const EVENT_COLUMNS: [ColumnId; 2] = [EPOCH, DETAIL];
/// The hash of a write's idempotency key, and when that expires.
const KEY: [ColumnId; 2] = [ColumnId(3), ColumnId(4)];
/// The keys that a reseed has brought back.
const KEYS: ColumnId = ColumnId(5);

/// Calls `add` with the table, rowid and fields of each row that a record writes.
pub fn rows_of(record: &Record, fields: &mut Vec<u8>, mut add: impl FnMut(TableId, i64, &[u8])) {
    fields.clear();
    Row::push_field(fields, EPOCH, ValueRef::Integer(record.epoch.0.into()));
    match &record.event {
        Event::Write | Event::LargeWrite { .. } => {
            if let Some(UsedKey { hash, expires }) = record.changes.used_keys().next() {
                Row::push_field(fields, KEY[0], ValueRef::Blob(&hash));
                Row::push_field(fields, KEY[1], ValueRef::Integer(expires.0));
            }
        }
        Event::LargeUpgrade { .. } => push_detail(fields, &Event::Upgrade),
        Event::Reserve { name, group, region } | Event::Complete { name, group, region, .. } => {
            let (name, group, region) = (name.clone(), *group, region.clone());
            push_detail(fields, &Event::Create { name, group, region });
        }
        Event::Reseed(reseed) => {
            push_detail(
                fields,
                &Event::Reseed(Reseed { parts: Vec::new(), ..*reseed.clone() }.into()),
            );
        }
        event => push_detail(fields, event),
    }
    let shared = fields.len();
    if let Event::Reseed(_) = &record.event {
        let keys: Vec<_> = record.changes.used_keys().collect();
        let bytes = postcard::to_stdvec(&keys).expect("writing to memory can't fail");
        Row::push_field(fields, KEYS, ValueRef::Blob(&bytes));
    }
    add(Lane::LOG_TABLE, POSITION_ROW, fields);
    fields.truncate(shared);
    match &record.event {
        Event::Create { .. } => {
            add(Lane::LOG_TABLE, HOME_ROW, fields);
            add(Lane::CREATED_TABLE, 0, &[]);
        }
        Event::Reserve { .. } => {
            add(Lane::LOG_TABLE, HOME_ROW, fields);
            add(Lane::LOG_TABLE, COPY_ROW, &[]);
        }
        Event::Complete { .. } => {
            add(Lane::LOG_TABLE, COPY_ROW, &[]);
            add(Lane::CREATED_TABLE, 0, &[]);
        }
        Event::Reseed(reseed) if reseed.is_first => {
            add(Lane::LOG_TABLE, HOME_ROW, fields);
            add(Lane::LOG_TABLE, COPY_ROW, &[]);
            add(Lane::CREATED_TABLE, 0, &[]);
        }
        Event::Adopt { .. } | Event::Reseed(_) => add(Lane::LOG_TABLE, HOME_ROW, fields),
        Event::Delete => {
            add(Lane::DELETED_TABLE, 0, &[]);
            // Live rows outlast retention, and a user's SQL must not.
            return add(Lane::LOG_TABLE, OWN_SCHEMA_ROW, &[]);
        }
        _ => {}
    }
    if let Some(schema) = &record.own_schema {
        fields.clear();
        push_detail(fields, schema);
        add(Lane::LOG_TABLE, OWN_SCHEMA_ROW, fields);
    }
}

/// The places in a batch of the log of the records that aren't writes.
pub fn events_in(batch: &RecordBatch) -> impl Iterator<Item = usize> {
    let rows = batch.longs(Envelope::Rowid).iter().zip(batch.binaries(Envelope::Residual));
    rows.enumerate().filter_map(|(place, (rowid, fields))| {
        let has_event = Row(fields?).fields().any(|field| field.0 == DETAIL);
        (*rowid == POSITION_ROW && has_event).then_some(place)
    })
}

pub fn holds_keys(column: ColumnId) -> bool {
    [KEY[0], KEYS].contains(&column)
}

/// What a row of the log may hold.
pub(crate) trait Detail: Serialize + DeserializeOwned {
    const FORMAT: Format;
}

impl Detail for Event {
    const FORMAT: Format = stored::LOGGED_EVENT;
}

impl Detail for Schema {
    const FORMAT: Format = stored::LOGGED_SCHEMA;
}

impl<T: Detail> Detail for Arc<T> {
    const FORMAT: Format = T::FORMAT;
}

fn push_detail<T: Detail>(fields: &mut Vec<u8>, detail: &T) {
    let bytes = T::FORMAT.encode(detail);
    Row::push_field(fields, DETAIL, ValueRef::Blob(&bytes));
}

impl StoredRow {
    fn field(&self, column: ColumnId) -> Option<ValueRef<'_>> {
        Row(&self.fields).fields().find(|field| field.0 == column).map(|field| field.1)
    }

    /// For a [`POSITION_ROW`].
    pub(crate) fn used_keys(&self) -> Vec<UsedKey> {
        match self.field(KEYS) {
            Some(ValueRef::Blob(bytes)) => {
                postcard::from_bytes(bytes).expect("the log holds what ingest encoded")
            }
            _ => self.used_key().into_iter().collect(),
        }
    }

    fn used_key(&self) -> Option<UsedKey> {
        match KEY.map(|column| self.field(column)) {
            [Some(ValueRef::Blob(hash)), Some(ValueRef::Integer(expires))] => {
                Some(UsedKey { hash: hash.try_into().ok()?, expires: Timestamp(expires) })
            }
            _ => None,
        }
    }

    /// For a [`COPY_ROW`], the record that completed the copy.
    pub(crate) fn completed_at(&self) -> Option<Lsn> {
        (self.op == Op::Update).then_some(self.lsn)
    }

    /// The event or the schema in a row of the log.
    pub(crate) fn detail<T: Detail>(&self) -> Outcome<Option<T>> {
        match self.field(DETAIL) {
            Some(ValueRef::Blob(bytes)) => {
                T::FORMAT.decode(bytes).map(Some).map_err(|_| self.damaged())
            }
            Some(ValueRef::Null) | None => Ok(None),
            Some(_) => Err(self.damaged()),
        }
    }

    /// Only a file of 0.2.0 or earlier can bring such a row, but compaction may have copied it since.
    fn damaged(&self) -> Fault {
        let Self { lsn, snapshot, .. } = self;
        let message = format!(
            "record {lsn} of snapshot {snapshot} can't be read from the lake's log: a file that \
             0.2.0 or earlier wrote was damaged"
        );
        Code::Unavailable.error(message).into()
    }

    /// For a [`HOME_ROW`], the group and its region.
    pub(crate) fn home(&self) -> Outcome<(GroupId, String)> {
        Ok(match self.detail()? {
            Some(Event::Create { group, region, .. } | Event::Adopt { group, region }) => {
                (group, region)
            }
            Some(Event::Reseed(reseed)) => (reseed.group, reseed.region),
            _ => Default::default(),
        })
    }

    pub(crate) fn logged_record(&self) -> Outcome<LoggedRecord> {
        let Some(ValueRef::Integer(epoch)) = self.field(EPOCH) else {
            return Err(self.damaged());
        };
        Ok(LoggedRecord {
            position: Position { epoch: Epoch(epoch as u32), lsn: self.lsn },
            time: self.time,
            snapshot: self.snapshot,
            version: self.version,
            writer: self.writer,
            cause: self.cause,
            event: self.detail()?.unwrap_or(Event::Write),
        })
    }
}
