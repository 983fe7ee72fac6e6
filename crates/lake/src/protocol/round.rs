//! One round of ingest: the shipments that it answers, and the files that it makes of them.

use super::claims::{self, Claim, Finding};
use super::recent::{self, Recent};
use super::{Batch, Bulletin, Checkpoint, Offer, Output, Report, ShardNews, Taken, Written};
use crate::StoredPart;
use crate::manifest::ObjectId;
use rustc_hash::{FxHashMap, FxHashSet};
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;
use tidewater_model::lineage::{Heard, Link, Rift, Sender};
use tidewater_model::planted::planted;
use tidewater_model::record::{Event, Record};
use tidewater_model::shipping::{Receipt, Shipment};
use tidewater_model::updates::Since;
use tidewater_model::{AppId, DbId, NodeId, ShardId, SnapshotId, Version};

/// Shards share an object up to this much of records. Larger puts are quicker side by side.
const BUNDLE_BYTES: usize = 8 << 20;

/// A shard's committed watermarks, as of `snapshot`.
pub(super) struct Shard {
    pub snapshot: SnapshotId,
    pub mark: Option<ObjectId>,
    databases: FxHashMap<DbId, (Link, Arc<str>)>,
    /// Nothing follows a delete, not even from a home that was written off and runs again.
    deleted: FxHashSet<DbId>,
    recent: Recent,
}

impl From<Checkpoint> for Shard {
    fn from(Checkpoint { snapshot, mark, databases, deleted }: Checkpoint) -> Self {
        let databases = databases.into_iter().map(|(db, at, name)| (db, (at, name))).collect();
        let (deleted, recent) = (deleted.into_iter().collect(), Recent::default());
        Self { snapshot, mark, databases, deleted, recent }
    }
}

pub(super) struct Queued<Caller> {
    pub caller: Caller,
    pub shipment: Shipment,
    pub bytes: usize,
    pub since: Duration,
}

impl<Caller> Queued<Caller> {
    pub fn new(caller: Caller, shipment: Shipment, since: Duration) -> Self {
        let records = shipment.records.iter().map(size_of_record);
        let versions = shipment.versions.iter().map(|(v, _)| v.bytes());
        let bytes = size_of::<Self>() + records.chain(versions).sum::<usize>();
        Self { caller, shipment, bytes, since }
    }
}

fn size_of_record(record: &Record) -> usize {
    size_of::<Record>() + record.changes.0.len()
}

struct Waiter<Caller> {
    caller: Caller,
    since: Duration,
    group: Option<Sender>,
    /// In order of database and LSN.
    claims: Vec<Claim>,
    /// The newest version of each app that its shipment has or needs.
    needs: BTreeMap<AppId, Version>,
    has_versions: bool,
}

struct Flush {
    id: ObjectId,
    built_on: Option<ObjectId>,
    /// The watermarks that hold once the file is committed.
    advanced: Vec<(DbId, (Link, Arc<str>))>,
    /// All of its records, in order.
    taken: Vec<(DbId, Link)>,
    deleted: Vec<DbId>,
    parts: Vec<Written>,
}

pub(super) struct Round<Caller> {
    waiters: Vec<Waiter<Caller>>,
    flushes: BTreeMap<ShardId, Flush>,
    writing: usize,
    offer: Offer,
}

impl<Caller> Round<Caller> {
    pub fn new(me: NodeId) -> Self {
        let offer = Offer { from: Some(me), ..Offer::default() };
        Self { waiters: Vec::new(), flushes: BTreeMap::new(), writing: 0, offer }
    }

    pub fn fill(
        &mut self,
        shipments: Vec<Queued<Caller>>,
        bulletin: &Bulletin,
        shards: &BTreeMap<ShardId, Option<Shard>>,
        mut new_id: impl FnMut() -> ObjectId,
        out: &mut Vec<Output<Caller>>,
    ) {
        let mut by_shard = BTreeMap::<ShardId, Vec<Record>>::new();
        for queued in shipments {
            for record in self.admit(queued, bulletin) {
                by_shard.entry(bulletin.shard_of(record.db).0).or_default().push(record);
            }
        }
        let versions = self.settle_versions(bulletin);
        let (mut bundles, mut room) = (Vec::<(ObjectId, Vec<_>)>::new(), 0);
        for (id, records) in by_shard {
            let Some(Some(shard)) = shards.get(&id) else { continue };
            let taken = take(records, shard, &versions);
            if taken.is_empty() {
                continue;
            }
            let last_of_each =
                taken.chunk_by(|a, b| a.record.db == b.record.db).flat_map(<[_]>::last);
            let advanced = last_of_each.map(|t| (t.record.db, (t.record.link(), t.name.clone())));
            let deletes = taken.iter().filter(|t| t.record.event == Event::Delete);
            let (advanced, deleted) = (advanced.collect(), deletes.map(|t| t.record.db).collect());
            let parts_of =
                |t: &Taken| StoredPart::files_in(id, bulletin.founding_shards, &t.record);
            let parts = taken.iter().flat_map(parts_of).collect();
            let links = taken.iter().map(|t| (t.record.db, t.record.link())).collect();
            let built_on = shard.mark;
            let bytes = taken.iter().map(|it| size_of_record(&it.record)).sum();
            if room < bytes {
                bundles.push((new_id(), Vec::new()));
                room = BUNDLE_BYTES;
            }
            room = room.saturating_sub(bytes);
            let (object, files) = bundles.last_mut().expect("the first file has begun one");
            files.push((id, taken));
            let flush = Flush { id: *object, built_on, advanced, taken: links, deleted, parts };
            self.flushes.insert(id, flush);
        }
        self.writing = bundles.len();
        out.extend(bundles.into_iter().map(|(id, files)| Output::Write { id, files }));
    }

    /// Adds all of a shipment to the offer but its records, which it returns.
    pub fn admit(&mut self, queued: Queued<Caller>, bulletin: &Bulletin) -> Vec<Record> {
        let Queued { caller, shipment, since, .. } = queued;
        self.waiters.push(Waiter::of(caller, &shipment, since));
        if bulletin.rift(shipment.sender.as_ref()).is_some() {
            return Vec::new();
        }
        if let Some(report) = Report::of(&shipment) {
            let mut all = self.offer.reports.take().map(Since::into_inner).unwrap_or_default();
            self.offer.reports = Some(report.map(|report| {
                all.push(report);
                all
            }));
        }
        self.offer.senders.extend(shipment.sender);
        self.offer.versions.extend(shipment.versions);
        self.offer.groups.extend(shipment.groups);
        shipment.records
    }

    /// Puts the offer's versions in order, and returns each app's newest once it is committed.
    fn settle_versions(&mut self, bulletin: &Bulletin) -> BTreeMap<AppId, Version> {
        self.offer.versions.sort_by_key(|(version, time)| (version.app, version.revision(), *time));
        self.offer.versions.dedup_by_key(|(version, _)| (version.app, version.revision()));
        let mut newest = bulletin.versions.clone();
        for (version, _) in &self.offer.versions {
            let newest = newest.entry(version.app).or_default();
            if version.version == newest.next() {
                *newest = version.version;
            }
        }
        newest
    }

    /// A file that couldn't be written is left out, and its records are sent again.
    pub fn written(&mut self, id: ObjectId, files: Option<Vec<Written>>) {
        self.writing -= 1;
        let flushes = self.flushes.iter().filter(|(_, flush)| flush.id == id);
        for ((&shard, flush), written) in flushes.zip(files.unwrap_or_default()) {
            let (built_on, parts) = (flush.built_on, flush.parts.clone());
            self.offer.batches.push(Batch { shard, built_on, written, parts });
        }
    }

    /// Takes out the callers that came before `cutoff`.
    pub fn release(&mut self, cutoff: Duration) -> Vec<Caller> {
        let old = self.waiters.partition_point(|waiter| waiter.since < cutoff);
        self.waiters.drain(..old).map(|waiter| waiter.caller).collect()
    }

    pub fn offer(&self) -> Option<&Offer> {
        (self.writing == 0).then_some(&self.offer)
    }

    pub fn finish(
        self,
        bulletin: &Bulletin,
        shards: &mut BTreeMap<ShardId, Option<Shard>>,
        out: &mut Vec<Output<Caller>>,
    ) {
        let most_recent = recent::MOST_RECORDS / shards.len().max(1);
        for (id, flush) in self.flushes {
            let committed = bulletin.shard(id).is_some_and(|news| news.mark == Some(flush.id));
            if let Some(Some(shard)) = shards.get_mut(&id)
                && (committed || planted("confirm-without-commit"))
            {
                (shard.snapshot, shard.mark) = (bulletin.snapshot, Some(flush.id));
                shard.databases.extend(flush.advanced);
                shard.deleted.extend(flush.deleted);
                shard.recent.add(flush.taken, most_recent);
            }
        }
        let find = |claims: &[Claim]| {
            let (db, id) = (claims[0].db, bulletin.shard_of(claims[0].db).0);
            let shard = shards.get(&id)?.as_ref()?;
            let last = shard.databases.get(&db).map(|known| known.0).unwrap_or_default();
            Some((db, claims::find(claims, last, |link| shard.recent.in_place_of(db, link))))
        };
        // The committer leaves out all of an offer that has a sender with a rift.
        let was_left_out = self.offer.senders.iter().any(|it| bulletin.rift(Some(it)).is_some());
        // A shard may have been loaded from a later snapshot than this bulletin's.
        let snapshot = shards.values().flatten().map(|shard| shard.snapshot).max();
        for Waiter { caller, group, claims, needs, has_versions, .. } in self.waiters {
            if was_left_out && bulletin.rift(group.as_ref()).is_none() {
                out.push(super::ingester::refusal(caller, "another group's shipment was refused"));
                continue;
            }
            let missing = needs.into_iter().flat_map(|(app, needed)| {
                let newest = bulletin.versions.get(&app).map_or(0, |version| version.0);
                (newest + 1..=needed.0).map(move |version| (app, Version(version)))
            });
            let particulars = Receipt {
                snapshot: snapshot.unwrap_or_default(),
                missing_versions: missing.collect(),
                settled_versions: match has_versions {
                    true => bulletin.settled_versions.clone(),
                    false => Vec::new(),
                },
                ..Receipt::default()
            };
            let (mut receipt, mut doubts) =
                (bulletin.receipt(group.as_ref(), particulars), Vec::new());
            for (db, finding) in claims.chunk_by(|a, b| a.db == b.db).filter_map(find) {
                match finding {
                    _ if receipt.rift.is_some() => {}
                    Finding::Held(lsn) => receipt.watermarks.push((db, lsn)),
                    Finding::Doubt(claim) => doubts.push(claim),
                }
            }
            out.push(match doubts.is_empty() {
                true => Output::Receipt(caller, Ok(receipt)),
                false => Output::Settle { caller, receipt, doubts },
            });
        }
    }
}

impl<Caller> Waiter<Caller> {
    fn of(caller: Caller, shipment: &Shipment, since: Duration) -> Self {
        let mut claims: Vec<_> = shipment.records.iter().map(Claim::of).collect();
        claims.sort_unstable_by_key(|claim| (claim.db, claim.lsn()));
        let of_records = shipment.records.iter().filter_map(|r| Some((r.app?, r.version)));
        let of_versions = shipment.versions.iter().map(|(v, _)| (v.app, v.version));
        let mut needs = BTreeMap::new();
        for (app, version) in of_records.chain(of_versions) {
            let needed = needs.entry(app).or_insert(version);
            *needed = version.max(*needed);
        }
        let has_versions = !shipment.versions.is_empty();
        Self { caller, since, group: shipment.sender.clone(), claims, needs, has_versions }
    }
}

/// The records that continue their databases' logs, in order of database and LSN.
fn take(
    mut records: Vec<Record>,
    shard: &Shard,
    versions: &BTreeMap<AppId, Version>,
) -> Vec<Taken> {
    records.sort_by_cached_key(|record| (record.db, record.lsn));
    let mut taken = Vec::<Taken>::with_capacity(records.len());
    for record in records {
        let known = match taken.last() {
            _ if shard.deleted.contains(&record.db) => continue,
            Some(last) if last.record.db == record.db && last.record.event == Event::Delete => {
                continue;
            }
            Some(last) if last.record.db == record.db => Some((last.record.link(), &last.name)),
            _ => shard.databases.get(&record.db).map(|(at, name)| (*at, name)),
        };
        let last = known.map_or(Link::default(), |known| known.0);
        let next = last.position.lsn.next();
        let in_turn = record.continues(last)
            || (record.lsn < next && planted("take-late-batch-twice"))
            || (record.lsn > next && planted("take-past-a-gap"));
        // A snapshot that holds a record must also hold the definition of its version.
        let newest = |app| versions.get(&app).copied().unwrap_or_default();
        if !in_turn || record.app.is_some_and(|app| newest(app) < record.version) {
            continue;
        }
        // Its parts come before the round's file, so no earlier change may be in that.
        if !record.event.parts().is_empty()
            && (taken.last().is_some_and(|last| last.record.db == record.db)
                || StoredPart::files_of(&record).is_none())
        {
            continue;
        }
        let name = record.event.name().map(Arc::from);
        let name = name.or_else(|| known.map(|known| known.1.clone())).unwrap_or_default();
        taken.push(Taken { record, name });
    }
    taken
}

impl Bulletin {
    pub(super) fn shard_of(&self, db: DbId) -> (ShardId, &ShardNews) {
        let shard = db.shard(self.shards.len() as u32);
        (shard, &self.shards[shard.number as usize])
    }

    pub(super) fn rift(&self, sender: Option<&Sender>) -> Option<Rift> {
        self.lineage.as_ref()?.rift(sender?)
    }

    pub(super) fn lacks_incarnation_of(&self, sender: &Sender) -> bool {
        self.lineage.as_ref().is_some_and(|it| it.lacks_incarnation_of(sender))
    }

    /// Whether the sender has heard of nothing that would need a look at a later `head`.
    pub(super) fn knows(&self, sender: &Sender) -> bool {
        sender.heard.snapshot <= self.snapshot
            && self
                .lineage
                .as_ref()
                .is_some_and(|it| !it.is_behind(sender) && !it.has_skipped(sender.heard))
    }

    /// Adds what every receipt says.
    pub(super) fn receipt(&self, sender: Option<&Sender>, particulars: Receipt) -> Receipt {
        let standing = self.lineage.as_ref().zip(sender).map(|(all, it)| all.standing(it.group));
        Receipt {
            heard: Heard { snapshot: self.snapshot, time: self.time },
            standing: standing.unwrap_or_default(),
            rift: self.rift(sender),
            snapshot: self.snapshot.max(particulars.snapshot),
            ingesters: self.shards.iter().map(|shard| shard.ingester).collect(),
            complete_to: self.complete_to,
            share_bytes: self.share_bytes,
            ..particulars
        }
    }
}
