//! Schemas, versions and records, which many formats hold.

use super::{Varying, convert, next};
use serde::{Serialize, de::SeqAccess};
pub use serde_bytes::ByteBuf as Bytes;

pub type Time = i64;

frozen! {
    pub struct Position { epoch: u32, lsn: u64 }
    pub enum Value { Null, Integer(i64), Real(f64), Text(Bytes), Blob(Bytes) }
    #[derive(Default)]
    pub struct Heard { snapshot: u64, time: Time }
    pub struct Standing { mark: Time, taken_at: Time }
    pub enum Rift { LakeAhead(Time), Parted(u64, u64), WrittenOff, Awaited, Reseeding, Forgot(Time) }
    pub struct GroupRoute { group: u32, region: String, members: Vec<u32> }

    pub struct Schema { tables: Vec<Table>, objects: Vec<Object> }
    struct Table {
        id: u32, name: String, sql: String, columns: Vec<Column>, primary_key: Vec<u32>,
        without_rowid: bool, shadow: bool,
    }
    struct Column {
        id: u32, name: String, declared_type: String, added_in: u32, added_default: Value,
        generated: Option<Generated>,
    }
    pub enum Generated { Stored, Virtual }
    struct Object { kind: ObjectKind, name: String, sql: String }
    enum ObjectKind { VirtualTable, Index, View, Trigger, Pragma }
    pub struct AppVersion {
        pub app: u32, app_name: String, pub version: u32, published_at: Time, sql: String,
        locked: bool, pub oldest_live: u32, schema: Schema, pub plan: Bytes,
    }

    enum Event {
        Create { name: String, group: u32, region: String },
        Write,
        Upgrade,
        Seal { target: u32 },
        Adopt { group: u32, region: String },
        Delete,
        LargeUpgrade { parts: Vec<Bytes> },
        Reserve { name: String, group: u32, region: String },
        Complete { name: String, group: u32, region: String, parts: Vec<Bytes> },
        Reseed(Reseed),
        LargeWrite { parts: Vec<Bytes> },
        Part { key: u128, name: String, first_sequence: u32 },
    }
    struct Reseed {
        name: String, group: u32, region: String, lost_after: Time, is_first: bool,
        parts: Vec<Bytes>,
    }
}

#[derive(Serialize)]
pub struct Record {
    db: u64,
    epoch: u32,
    lsn: u64,
    time: Time,
    follows: Time,
    app: Option<u32>,
    version: u32,
    writer: u32,
    event: Event,
    own_schema: Option<Schema>,
    changes: Bytes,
}

varying!(Record);

/// Up to 0.2.0 it starts with its database. Since then a zero comes first, and the database is followed
/// by the time since the record before.
impl Varying for Record {
    fn read<'de, A: SeqAccess<'de>>(fields: &mut A) -> Result<Self, A::Error> {
        let (db, age) = match next(fields)? {
            0 => (next(fields)?, Some(next::<_, i64>(fields)?)),
            db => (db, None),
        };
        let (epoch, lsn, time): (_, _, Time) = next(fields)?;
        let follows = age.map_or(0, |age| time.wrapping_sub(age));
        let (app, version, writer, event, own_schema, changes) = next(fields)?;
        Ok(Self { db, epoch, lsn, time, follows, app, version, writer, event, own_schema, changes })
    }
}

pub fn version(_: u8, body: &[u8]) -> Option<Vec<u8>> {
    convert::<AppVersion>(body)
}

/// A list of an app's versions.
pub fn versions(list: &[u8]) -> Option<Vec<u8>> {
    convert::<Vec<AppVersion>>(list)
}

pub fn event(_: u8, body: &[u8]) -> Option<Vec<u8>> {
    convert::<Event>(body)
}

pub fn schema(_: u8, body: &[u8]) -> Option<Vec<u8>> {
    convert::<Schema>(body)
}
