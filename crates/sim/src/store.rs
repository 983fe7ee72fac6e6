//! The object store: a `head` with conditional puts, and files that are lists of records.

use crate::check::Ledger;
use crate::coverage::reached;
use std::collections::{BTreeMap, BTreeSet};
use std::{sync::Arc, time::Duration};
use tidewater_lake::StoredPart;
use tidewater_lake::manifest::{Head, Mixed, ObjectId, Stored};
use tidewater_lake::protocol::{
    Checkpoint, Commit, Condition, HeadRead, State, Tag, Taken, Written,
};
use tidewater_model::changes::Changes;
use tidewater_model::record::{Event, PartKey, Record};
use tidewater_model::shipping::Part;
use tidewater_model::{NodeId, ShardId};

#[derive(Clone, Default)]
pub struct Store {
    /// Added to every request.
    pub delay: Duration,
    /// An edge whose shipments reach the lake late, twice and out of order.
    pub holds_shipments_of: Option<NodeId>,
    /// Follows every commit.
    pub ledger: Ledger,
    head: Option<State>,
    puts: u64,
    files: BTreeMap<ObjectId, Vec<Taken>>,
    parts: BTreeMap<ObjectId, Part>,
    /// For the parts that were buffered.
    receipts: BTreeMap<PartKey, StoredPart>,
}

impl Store {
    fn tag(&self) -> Tag {
        self.puts.to_string()
    }

    /// Another object has another tag, so a put that was made for the old one can't replace it.
    pub fn edit_head(&mut self, edit: impl FnOnce(&mut Head)) {
        self.puts += 1;
        edit(Arc::make_mut(&mut self.head.as_mut().expect("the lake exists").head));
    }

    pub fn head(&self) -> Option<&Head> {
        self.head.as_ref().map(|state| &*state.head)
    }

    pub fn read_head(&self) -> HeadRead {
        self.head.clone().map_or(HeadRead::Absent, |state| HeadRead::Found(state, self.tag()))
    }

    pub fn write(&mut self, id: ObjectId, files: Vec<(ShardId, Vec<Taken>)>) -> Vec<Written> {
        let write = |(place, (_, records)): (_, (_, Vec<Taken>))| {
            let (id, mut written) = (ObjectId { offset: Some(place), ..id }, Written::default());
            written.fresh.file.rows = records.len() as u64;
            assert!(self.files.insert(id, records).is_none(), "P5: a file was written twice");
            written.fresh.file.id = id;
            written
        };
        (0..).zip(files).map(write).collect()
    }

    pub fn write_part(&mut self, mut part: Part) -> StoredPart {
        let key = part.take_key();
        let id = ObjectId { nonce: self.parts.len() as u64, ..ObjectId::default() };
        let table = part.record.changes.iter().next().expect("a part has changes").table;
        self.parts.insert(id, part);
        let stored = StoredPart { id, table, ..StoredPart::default() };
        self.receipts.extend(key.map(|key| (key, stored.clone())));
        stored
    }

    pub fn fill_in_parts(&self, records: &mut [Record]) {
        for (key, place) in records.iter_mut().flat_map(|record| record.event.stand_ins()) {
            if let Some(stored) = self.receipts.get(&key) {
                reached("lake: a part that was buffered");
                *place = stored.encode();
            }
        }
    }

    /// A record with the changes of its parts, which it takes out of those that a snapshot adds.
    fn with_parts(&self, record: &Record, added: &mut Vec<ObjectId>) -> Record {
        let Event::LargeUpgrade { parts } = &record.event else { return record.clone() };
        reached("lake: a large upgrade");
        let mut changes = Vec::new();
        for part in parts {
            let id = StoredPart::decode(part).expect("the lake made it").id;
            let place = added.iter().position(|added| *added == id);
            added.remove(place.expect("P4: a snapshot has an upgrade without all of its parts"));
            let part = &self.parts[&id].record;
            assert!(
                (part.db, part.lsn) == (record.db, record.lsn),
                "P2: a part has another's rows"
            );
            changes.extend_from_slice(&part.changes.0);
        }
        changes.extend_from_slice(&record.changes.0);
        Record { event: Event::Upgrade, changes: Changes(changes.into()), ..record.clone() }
    }

    pub fn put_head(&mut self, commit: Commit) -> Option<Tag> {
        let holds = match &commit.condition {
            Condition::Absent => self.head.is_none(),
            Condition::Matches(tag) => self.head.is_some() && *tag == self.tag(),
            Condition::None => true,
        };
        if !holds {
            reached("lake: put of head lost a race");
            return None;
        }
        self.check_shards(&commit.state.head);
        let (mut parts, files): (Vec<_>, Vec<_>) =
            added_files(&commit).into_iter().partition(|id| self.parts.contains_key(id));
        let added = files.into_iter().flat_map(|id| {
            self.files.get(&id).expect("P4: a snapshot names a file that was never written")
        });
        let added: Vec<_> = added.map(|taken| self.with_parts(&taken.record, &mut parts)).collect();
        assert!(parts.is_empty(), "P4: a snapshot has parts of an upgrade without its record");
        self.ledger.commit(&commit.state, added.iter());
        self.head = Some(commit.state);
        self.puts += 1;
        Some(self.tag())
    }

    /// Readers look for a record only in its own shard.
    fn check_shards(&self, head: &Head) {
        for (shard, state) in head.shard_ids().zip(&head.shards) {
            let added = state.fresh.iter().rev().take_while(|it| it.span.last == head.snapshot);
            let mut records = added.filter_map(|mixed| self.files.get(&mixed.file.id)).flatten();
            assert!(
                records.all(|it| shard.holds(it.record.db)),
                "P2: a record is in another's shard"
            );
        }
    }

    pub fn load(&self, shard: ShardId) -> Option<Checkpoint> {
        let head = &self.head.as_ref().expect("shards are loaded from a lake that exists").head;
        let in_shard = self.ledger.logs.iter().filter(|(db, _)| shard.holds(**db));
        let ended = in_shard
            .clone()
            .filter(|(_, log)| log.records.last().is_some_and(|last| last.event == Event::Delete));
        let deleted = ended.map(|(db, _)| *db).collect();
        let databases = in_shard.filter_map(|(&db, log)| {
            Some((db, log.records.last()?.link(), format!("db-{db}").into()))
        });
        let mark = head.shard(shard).ok()?.mark;
        Some(Checkpoint { snapshot: head.snapshot, mark, databases: databases.collect(), deleted })
    }
}

/// The files that a commit's snapshot has and the one before it lacked.
fn added_files(commit: &Commit) -> Vec<ObjectId> {
    let head = &commit.state.head;
    let pages = commit.objects.iter().filter_map(|(_, bytes)| Vec::<Mixed>::decode(bytes).ok());
    let fresh = head.shards.iter().flat_map(|shard| shard.fresh.iter().cloned());
    let added = pages.flatten().chain(fresh).filter(|mixed| mixed.span.last == head.snapshot);
    // The heirs of a shard that this commit splits all name its files.
    let mut shared = BTreeSet::new();
    let ids = added.map(|mixed| mixed.file.id).filter(|id| id.heirs() == 1 || shared.insert(*id));
    ids.map(|id| ObjectId { inherited: None, ..id }).collect()
}
