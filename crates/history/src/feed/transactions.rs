//! A window's records in order of snapshot, database and LSN, each followed by its changes.

use super::keys::Keys;
use super::old_keys::OldKeys;
use super::sorter::{Key, Sorted, Sorter};
use crate::{Shared, wait};
use bytes::Bytes;
use serde::{Serialize, de::DeserializeOwned};
use std::collections::HashMap;
use std::iter::Peekable;
use tidewater_lake::{App, Finding, Found, Window};
use tidewater_model::changes::Changes;
use tidewater_model::record::Record;
use tidewater_model::{Code, DbId, Error, Lsn, Result, SnapshotId, TableId, Timestamp};

/// A key ends with one of these, or with a change's place after them.
const RECORD: u64 = 0;
const OWN_SCHEMA: u64 = 1;
const FIRST_CHANGE: u64 = 2;
/// A larger window of one database waits on disk, since many of those are kept.
const RESIDENT_BYTES: usize = 1 << 20;

pub struct Transactions {
    entries: Peekable<Sorted>,
    /// The snapshot, database and LSN of the last record.
    last: [u64; 3],
    /// A whole record that was taken too soon.
    put_back: Option<Record>,
    pub bytes: usize,
    /// About how much memory it holds between records.
    pub memory_bytes: usize,
    pub keys: Keys,
    /// What checking those has found.
    pub old_keys: HashMap<(DbId, TableId), OldKeys>,
}

/// A record without its changes.
pub struct Heading {
    pub snapshot: SnapshotId,
    pub name: String,
    pub record: Record,
}

impl Transactions {
    /// As [`tidewater_lake::Lake::gather`]. Fails with `TOO_LARGE` past `most_bytes`.
    pub fn gather(
        shared: &Shared,
        window: Window,
        restating: Option<&App>,
        most_bytes: usize,
    ) -> Result<Self> {
        let add = |(sorter, keys): &mut (Sorter, Keys), found: Found<'_>| {
            if sorter.total_bytes > most_bytes {
                return Err(Code::TooLarge.error("those snapshots have too many changes"));
            }
            keys.note(&found);
            sorter.add(&shared.folder, key(&found), |out| encode(found, out)).map_err(disk_failed)
        };
        let (mut sorter, keys) = wait(shared.lake.gather(window, restating, add))?;
        if window.db.is_some() && sorter.total_bytes > RESIDENT_BYTES {
            // On a full disk it stays in memory.
            _ = sorter.spill(&shared.folder);
        }
        Ok(Self {
            bytes: sorter.total_bytes,
            memory_bytes: sorter.bytes_once_finished(),
            put_back: None,
            keys,
            old_keys: HashMap::new(),
            last: [0; 3],
            entries: sorter.finish().peekable(),
        })
    }

    /// Drops all up to this record, and that too.
    pub fn pass_over(&mut self, snapshot: SnapshotId, db: DbId, lsn: Lsn) {
        let last = [snapshot.0, db.0, lsn.0, u64::MAX];
        while self.entries.next_if(|it| it.as_ref().is_ok_and(|it| it.0 <= last)).is_some() {}
    }

    pub fn has_more(&mut self) -> bool {
        self.put_back.is_some() || self.entries.peek().is_some()
    }

    /// Keeps the last record, with its changes, for [`Self::take_back`].
    pub fn put_back(&mut self, record: Record) {
        self.memory_bytes += record.changes.0.len();
        self.put_back = Some(record);
    }

    pub fn take_back(&mut self) -> Option<Record> {
        self.put_back.take().inspect(|record| self.memory_bytes -= record.changes.0.len())
    }

    /// Passes over the changes of the last that have not been taken.
    pub fn next_record(&mut self) -> Result<Option<Heading>> {
        let next = self.entries.find(|it| it.as_ref().map_or(true, |it| it.0[3] == RECORD));
        let Some(([key @ .., _], bytes)) = next.transpose().map_err(disk_failed)? else {
            return Ok(None);
        };
        self.last = key;
        // Several stages and holds of one snapshot may each add their updates to this record.
        while self.next_if(|place| place == RECORD)?.is_some() {}
        let (name, mut record): (_, Record) = decode(&bytes)?;
        let own_schema = self.next_if(|place| place == OWN_SCHEMA)?;
        record.own_schema = own_schema.map(|it| decode(&it.1)).transpose()?;
        Ok(Some(Heading { snapshot: SnapshotId(key[0]), name, record }))
    }

    /// One change of the last record, with its place there.
    pub fn next_change(&mut self) -> Result<Option<(u32, Changes)>> {
        let next = self.next_if(|place| place != RECORD)?;
        Ok(next.map(|(key, bytes)| (((key[3] - FIRST_CHANGE) >> 32) as u32, Changes(bytes))))
    }

    fn next_if(&mut self, is_wanted: fn(u64) -> bool) -> Result<Option<(Key, Bytes)>> {
        let is_next = |key: &Key| key.starts_with(&self.last) && is_wanted(key[3]);
        let next = self.entries.next_if(|it| it.as_ref().map_or(true, |it| is_next(&it.0)));
        next.transpose().map_err(disk_failed)
    }
}

fn key(Found { db, row, what, .. }: &Found<'_>) -> Key {
    let place = match what {
        Finding::Record(_) => RECORD,
        Finding::OwnSchema(_) => OWN_SCHEMA,
        Finding::Change(_) => {
            FIRST_CHANGE + (u64::from(row.sequence) << 32 | u64::from(row.table.0))
        }
    };
    [row.snapshot.0, db.0, row.lsn.0, place]
}

fn encode(Found { db, name, app, what, .. }: Found<'_>, out: &mut Vec<u8>) {
    match what {
        Finding::Change(change) => change.encode(out),
        Finding::OwnSchema(schema) => append(&schema, out),
        Finding::Record(logged) => {
            let record = Record {
                db,
                epoch: logged.position.epoch,
                lsn: logged.position.lsn,
                time: logged.time,
                follows: Timestamp(0),
                app,
                version: logged.version,
                writer: logged.writer,
                cause: logged.cause,
                event: logged.event,
                own_schema: None,
                changes: Changes::default(),
            };
            append(&(name, record), out);
        }
    }
}

fn append(value: &impl Serialize, out: &mut Vec<u8>) {
    postcard::to_io(value, out).expect("writing to memory can't fail");
}

fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T> {
    postcard::from_bytes(bytes).map_err(disk_failed)
}

fn disk_failed(cause: impl std::fmt::Display) -> Error {
    Code::Unavailable.error(format!("this lake node could not sort changes on its disk: {cause}"))
}
