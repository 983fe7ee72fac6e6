//! A record: one transaction or one event in a database's log, as the lake receives it.
//!
//! At the edge a record travels with its page deltas, which never leave the edge.

use crate::changes::Changes;
use crate::schema::Schema;
use crate::{AppId, DbId, Epoch, GroupId, Lsn, Position, Timestamp, Version};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use std::sync::Arc;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Record {
    pub db: DbId,
    pub epoch: Epoch,
    pub lsn: Lsn,
    /// Never falls within a database.
    pub time: Timestamp,
    pub app: Option<AppId>,
    /// The database's version once this record is applied. It fixes which columns the rows have.
    pub version: Version,
    /// The version that the writer spoke. At most `version`.
    pub writer: Version,
    pub event: Event,
    /// All of the database's own tables and objects, if this record changed them. A table that is
    /// no longer listed was dropped, and its rows end here without deletes.
    pub own_schema: Option<Arc<Schema>>,
    pub changes: Changes,
}

impl Event {
    /// What the lake gave for the changes that went ahead of the record.
    pub fn parts(&self) -> &[Bytes] {
        match self {
            Self::LargeUpgrade { parts } | Self::Complete { parts, .. } => parts,
            _ => &[],
        }
    }
}

impl Record {
    pub fn position(&self) -> Position {
        Position { epoch: self.epoch, lsn: self.lsn }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Event {
    /// Always LSN 1. Its changes are the rows that the app's migrations insert, if any.
    Create {
        name: String,
        group: GroupId,
        region: String,
    },
    Write,
    /// The database reached [`Record::version`]. Its changes are what the migrations did to rows.
    Upgrade,
    /// The last record of an epoch.
    Seal {
        target: GroupId,
    },
    /// The first record of an epoch: at the target, or at the source after the target refused.
    Adopt {
        group: GroupId,
        region: String,
    },
    /// The last record of all.
    Delete,
    /// An upgrade whose changes went ahead of it as [`Part`](crate::shipping::Part)s, with what the
    /// lake gave for each. The lake logs it as any other upgrade.
    LargeUpgrade {
        parts: Vec<Bytes>,
    },
    /// As `Create`, for a copy that is still to be filled. Until it is complete its records name no
    /// app, so the lake keeps their rows where no analyst looks.
    Reserve {
        name: String,
        group: GroupId,
        region: String,
    },
    /// The copy is whole. Its changes and parts insert every row of the app's tables, which so enter
    /// at one snapshot and time. The lake logs it as the database's creation.
    Complete {
        name: String,
        group: GroupId,
        region: String,
        parts: Vec<Bytes>,
    },
}
