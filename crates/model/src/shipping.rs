//! What an edge sends to the lake, and what it hears back.
//!
//! Any shipment may be lost, doubled or overtaken. The ingester takes a record only if it follows
//! the last one that it has of the database, so none of that matters.

use crate::lineage::{Heard, IncarnationId, Rift, Sender, Standing};
use crate::record::{Event, PartKey, Record};
use crate::updates::Since;
use crate::versions::StoredVersion;
use crate::{AppId, DbId, GroupId, Lsn, NodeId, SnapshotId, Timestamp, Version};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use std::sync::Arc;
use std::time::Duration;

/// A lake node answers a shipment within this time, however slow its store is.
pub const LONGEST_WAIT: Duration = Duration::from_secs(90);
/// A row is as much work for the lake as this many bytes.
pub const ROW_BYTES: u64 = 256;

/// From one group's leader to one lake node.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Shipment {
    /// `None` if the lake itself speaks for a group.
    pub sender: Option<Sender>,
    /// Committed records, in LSN order within each database.
    pub records: Vec<Record>,
    /// Versions that the lake isn't known to have, each with when a group logged it.
    pub versions: Vec<(Arc<StoredVersion>, Timestamp)>,
    pub groups: Vec<(GroupId, GroupNews)>,
    /// It travels alone.
    pub part: Option<Box<Part>>,
    /// It carries nothing, and asks whether the sender is an old copy. That needs no commit.
    pub is_question: bool,
    /// How long the group's records wait for each lake node that has lately been sent some.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub waits: Option<Since<5, Vec<(NodeId, Duration)>>>,
}

/// Some of the changes of a large upgrade or a copy that has not committed yet: those of one table, in order
/// of key. The lake stores them, and shows them once a record names them.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Part {
    /// The record as it will be, but for its time.
    pub record: Record,
    pub name: String,
    /// How many changes the earlier parts hold.
    pub first_sequence: u32,
}

impl Part {
    /// The form in which it waits in a buffer.
    pub fn into_buffered(self, key: PartKey) -> Record {
        let Self { record, name, first_sequence } = self;
        Record { event: Event::Part { key, name, first_sequence }, ..record }
    }

    pub fn of_buffered(record: Record) -> Option<Self> {
        let Event::Part { name, first_sequence, .. } = record.event.clone() else { return None };
        Some(Self { record, name, first_sequence })
    }

    /// If it was buffered, this gives its key and leaves it like any other.
    pub fn take_key(&mut self) -> Option<PartKey> {
        let Event::Part { key, .. } = self.record.event else { return None };
        self.record.event = Event::Upgrade;
        Some(key)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum GroupNews {
    /// The group exists, and has logged no record yet.
    Register,
    /// The lake has confirmed every record and version that the group logged up to this time, and
    /// the group has logged that there will be no more.
    CompleteTo(Timestamp),
    /// The lake has confirmed everything, and there will be no more.
    Retire,
    /// From the lake itself: nothing more is taken from the group, which is retired later.
    WriteOff,
    /// From the lake itself: some of what the group logged since it was last complete is lost.
    Reseeding,
    /// From the lake itself: that ended at this time.
    Reseeded(Timestamp),
    /// From the lake itself: this database is a copy that was given up, and its delete is to come.
    GivenUp(DbId),
    /// A failed upgrade or a pause keeps some of the group's databases from this released version.
    HeldBack(Since<3, (AppId, Version)>),
}

/// Sent once the shipment's versions, news and accepted records are in a snapshot.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Receipt {
    pub snapshot: SnapshotId,
    /// For each shipped database that this node ingests, the LSN up to which the lake holds these
    /// very records. Later ones were not taken, nor were an unlisted database's: send them again.
    pub watermarks: Vec<(DbId, Lsn)>,
    /// Versions that records needed and the lake lacks.
    pub missing_versions: Vec<(AppId, Version)>,
    /// If the shipment had versions: each app's newest that no shipment can add to. They need not be sent.
    pub settled_versions: Vec<(AppId, Version)>,
    /// Each shard's ingester, by shard number. An empty shipment asks for just this.
    pub ingesters: Vec<NodeId>,
    /// The lake may have called history complete up to here. A group that registers, or is founded
    /// again from nothing, commits only later times.
    pub complete_to: Timestamp,
    /// For a [`Part`], once it is stored: what the record must hold of it.
    pub part: Option<Bytes>,
    /// For the group to remember, and to say in its later shipments.
    pub heard: Heard,
    pub standing: Standing,
    /// For a question: the newest snapshot by which this node could judge the sender, if any.
    pub judged_by: Option<SnapshotId>,
    /// If there is one, the rest of the receipt means nothing.
    pub rift: Option<Rift>,
    /// For a question: this node has read `head` since it arrived, and so is not out of date.
    #[serde(default)]
    pub has_read_head: bool,
    /// For a question: the group's last incarnations that have shipped to a sound lake, the oldest first.
    #[serde(default)]
    pub incarnations: Vec<IncarnationId>,
    /// Each group's share of what may wait for the lake, beyond what the lake has lately taken of that group.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub share_bytes: Option<Since<5, u64>>,
}
