//! The rows of an upgrade or a copy that are too many for one record.
//!
//! The home sends them ahead, in sorted parts, before the upgrade commits. Each becomes a file that
//! no snapshot has. The record then names them all, and they join the snapshot that takes it. Until
//! the database's log has passed that LSN, a pin keeps each file from the sweep for orphans.
//!
//! An upgrade that commits while the lake is away has its parts in the buffer ahead of its record, which
//! names them by their keys. Each one's receipt is stored beside the pins, and put into the record as it comes.
//!
//! The lake may be resharded before the record comes. So parts and pins always lie in the folders of
//! the shards that it was founded with.

use crate::Lake;
use crate::files::encode_part;
use crate::manifest::{Held, Inherited, Kind, Lane, Mixed, ObjectId, Span, Stored, Tail};
use crate::objects::{Fault, Outcome};
use crate::protocol::Written;
use bytes::Bytes;
use object_store::path::Path;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::time::Duration;
use tidewater_formats::{Format, stored};
use tidewater_model::record::{PartKey, Record};
use tidewater_model::shipping::{Part, Receipt};
use tidewater_model::{Code, DbId, Lsn, Result, ShardId, SnapshotId, TableId};
use tokio::time::Instant;

pub(crate) const PINS_FOLDER: &str = "pins";
/// How long a part counts as lost before the store is asked again. It may be copied back.
const LOST_TIME: Duration = Duration::from_secs(30);

/// The files that a round found missing, and when.
pub(crate) type LostParts = Mutex<BTreeMap<ObjectId, Instant>>;

/// What a record holds of a part. Edges keep it unopened.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct StoredPart {
    pub id: ObjectId,
    pub bytes: u64,
    pub tail: Tail,
    pub rows: u64,
    pub raw_bytes: u64,
    pub table: TableId,
    pub held: Vec<Held>,
}

impl Stored for StoredPart {
    const FORMAT: Format = stored::PART;
}

impl StoredPart {
    /// The files that a record names, or `None` if only a later release can tell.
    pub(crate) fn files_of(record: &Record) -> Option<Vec<Written>> {
        let parts = record.event.parts();
        parts.iter().map(|part| Some(Self::decode(part).ok()?.written(record))).collect()
    }

    /// The same, as the database's present `shard` names them.
    pub(crate) fn files_in(shard: ShardId, founding_shards: u32, record: &Record) -> Vec<Written> {
        let (mut files, first) =
            (Self::files_of(record).unwrap_or_default(), record.db.shard(founding_shards));
        let inherited = (first != shard).then_some(Inherited { folder: first.number, heirs: 1 });
        files.iter_mut().for_each(|part| part.fresh.file.id.inherited = inherited);
        files
    }

    fn written(self, record: &Record) -> Written {
        let mut fresh = Mixed {
            span: Span::at(SnapshotId(0), record.time),
            lanes: vec![Lane::of(record.app, self.table)],
            raw_bytes: self.raw_bytes,
            ..Mixed::default()
        };
        let file = &mut fresh.file;
        (file.id, file.bytes, file.tail) = (self.id, self.bytes, self.tail);
        (file.rows, file.first_db, file.last_db) = (self.rows, record.db, record.db);
        let at = |held| Some((record.app?, self.table, held, record.time));
        Written { fresh, held: self.held.iter().copied().filter_map(at).collect() }
    }
}

impl Mixed {
    /// For a fresh file. Any other has rows of the log too.
    pub fn is_part(&self) -> bool {
        matches!(self.lanes[..], [lane] if lane.is_data())
    }

    /// Whether `next` is a part that carries on from this one, so that the two are one sorted run.
    pub(crate) fn leads_into(&self, next: &Self) -> bool {
        self.is_part()
            && (&self.lanes, self.span, self.file.last_db)
                == (&next.lanes, next.span, next.file.first_db)
    }
}

fn pin_folder(shard: ShardId) -> String {
    format!("{PINS_FOLDER}/{shard}")
}

fn receipt_path(shard: ShardId, db: DbId, lsn: Lsn, key: PartKey) -> Path {
    format!("{}/{:032x}.{}-{}", pin_folder(shard), key.0, db.0, lsn.0).into()
}

fn pinned_for(pin: &Path) -> Option<(DbId, Lsn)> {
    let (db, lsn) = pin.extension()?.split_once('-')?;
    Some((DbId(db.parse().ok()?), Lsn(lsn.parse().ok()?)))
}

impl Lake {
    pub(crate) fn note_lost_parts(&self, files: impl Iterator<Item = ObjectId>) {
        self.lost_parts.lock().extend(files.map(|id| (id, Instant::now())));
    }

    /// Such a record would keep the rest of its shard out of the lake too. It stays in its home's
    /// buffer, until a reseed replaces it.
    pub(crate) fn leave_out_lost_parts(&self, records: &mut Vec<Record>) {
        let mut lost = self.lost_parts.lock();
        lost.retain(|_, since| since.elapsed() < LOST_TIME);
        if !lost.is_empty() {
            records.retain(|record| {
                let mut parts = StoredPart::files_of(record).into_iter().flatten();
                parts.all(|part| !lost.contains_key(&part.fresh.file.id))
            });
        }
    }

    /// A record that still lacks a receipt is not taken, and comes again.
    pub(crate) async fn fill_in_parts(&self, records: &mut [Record]) -> Outcome<()> {
        let shards = self.objects.newest().await?.founding_shards();
        for Record { db, lsn, event, .. } in records {
            for (key, place) in event.stand_ins() {
                let path = receipt_path(db.shard(shards.max(1)), *db, *lsn, key);
                match self.objects.get::<StoredPart>(path).await {
                    Ok(stored) => *place = stored.encode(),
                    Err(Fault::Gone(_)) => break,
                    Err(fault) => return Err(fault),
                }
            }
        }
        Ok(())
    }

    /// Whether the store has every file that a record names.
    pub async fn has_parts_of(&self, record: &Record) -> Result<bool> {
        let mut records = [record.clone()];
        self.fill_in_parts(&mut records).await?;
        let [record] = &records;
        if record.event.has_stand_ins() {
            return Ok(false);
        }
        let shards = self.objects.newest().await?.founding_shards();
        let shard = record.db.shard(shards.max(1));
        let parts = StoredPart::files_of(record).into_iter().flatten();
        let paths = parts.map(|part| part.fresh.file.id.path(Some(shard), Kind::Parquet));
        Ok(self.objects.missing(paths.collect()).await?.is_empty())
    }

    pub(crate) async fn store_part(&self, mut part: Part) -> Outcome<Receipt> {
        let (key, Record { db, lsn, .. }) = (part.take_key(), part.record.clone());
        let head = self.objects.newest().await?;
        let Some(first) = part.record.changes.iter().next().filter(|_| !head.shards.is_empty())
        else {
            return Err(Code::Unavailable.error("the lake can't take this part").into());
        };
        let (shard, id, table) = (db.shard(head.founding_shards()), self.new_id(), first.table);
        let pin = format!(
            "{}/{:016x}-{:016x}.{}-{}",
            pin_folder(shard),
            id.born.0,
            id.nonce,
            db.0,
            lsn.0
        );
        self.objects.put(&pin.into(), Bytes::new()).await?;
        let (Written { fresh, held }, bytes) =
            self.on_own_thread(async move { Ok(encode_part(id, part)) }).await?;
        self.put_fresh(&id.path(Some(shard), Kind::Parquet), id, bytes).await?;
        metrics::counter!("tidewater_lake_upgrade_parts_total").increment(1);
        let stored = StoredPart {
            id,
            bytes: fresh.file.bytes,
            tail: fresh.file.tail,
            rows: fresh.file.rows,
            raw_bytes: fresh.raw_bytes,
            table,
            held: held.into_iter().map(|(_, _, held, _)| held).collect(),
        };
        if let Some(key) = key {
            self.objects.put(&receipt_path(shard, db, lsn, key), stored.encode()).await?;
        }
        Ok(Receipt { part: Some(stored.encode()), ..Receipt::default() })
    }

    /// The parts that a record may yet name. Any other that one did name is in the newest snapshot
    /// from now on, or has been compacted, so its pin goes.
    pub(crate) async fn pinned_parts(&self, shard: ShardId) -> Outcome<Vec<ObjectId>> {
        let mut pins = BTreeMap::<_, Vec<Path>>::new();
        for pin in self.objects.list(&pin_folder(shard)).await? {
            pinned_for(&pin)
                .into_iter()
                .for_each(|at| pins.entry(at).or_default().push(pin.clone()));
        }
        let mut pinned = Vec::new();
        for ((db, lsn), pins) in pins {
            let database = self.database(db, None).await?;
            let has_passed = match database {
                Some(database) => database.is_deleted() || database.position().lsn >= lsn,
                None => {
                    let head = self.objects.latest();
                    self.objects.register(&head).await?.had_ended_by(db, head.snapshot)
                }
            };
            match has_passed {
                true => drop(self.objects.delete(pins).await?),
                false => pinned.extend(pins.iter().filter_map(ObjectId::from_path)),
            }
        }
        Ok(pinned)
    }
}
