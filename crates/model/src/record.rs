//! A record: one transaction or one event in a database's log, as the lake receives it.
//!
//! At the edge a record travels with its page deltas, which never leave the edge.

use crate::changes::Changes;
use crate::lineage::Link;
use crate::planted::planted;
use crate::schema::Schema;
use crate::updates::Since;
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
    /// The time of the record before, which chains the log. Zero if there is none, or it is unknown.
    pub follows: Timestamp,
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
    /// `None` in a record of 0.3.1 or earlier, which didn't note it.
    #[serde(default)]
    pub cause: Option<Cause>,
}

/// Why a record's rows changed, by which a consumer tells new facts from old ones that come again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Cause {
    /// A client's transaction. So is a move or a deletion, which lists no rows.
    Write,
    /// The app's migrations, also where they give a new database its first rows.
    Upgrade,
    Restore,
    /// A fork or an import.
    Copy,
    /// The lake was made to agree with the home, whose rows did not change.
    Reseed,
}

impl Cause {
    /// By their numbers, which are stored.
    pub const ALL: [Self; 5] =
        [Self::Write, Self::Upgrade, Self::Restore, Self::Copy, Self::Reseed];

    pub fn name(self) -> &'static str {
        match self {
            Self::Write => "write",
            Self::Upgrade => "upgrade",
            Self::Restore => "restore",
            Self::Copy => "copy",
            Self::Reseed => "reseed",
        }
    }
}

impl Event {
    /// What the lake gave for the changes that went ahead of the record.
    pub fn parts(&self) -> &[Bytes] {
        match self {
            Self::LargeUpgrade { parts } | Self::LargeWrite { parts } => parts,
            Self::Complete { parts, .. } => parts,
            Self::Reseed(reseed) => &reseed.parts,
            _ => &[],
        }
    }

    /// For a skip, the LSN of the record before it.
    pub fn skipped_from(&self) -> Option<Lsn> {
        if let Self::Skip(from) = self { Some(**from) } else { None }
    }

    pub fn is_part(&self) -> bool {
        matches!(self, Self::Part { .. })
    }

    pub fn has_stand_ins(&self) -> bool {
        self.parts().iter().any(|part| PartKey::of_stand_in(part).is_some())
    }

    /// The places of an upgrade's parts that were buffered, for the lake to fill in.
    pub fn stand_ins(&mut self) -> Vec<(PartKey, &mut Bytes)> {
        let Self::LargeUpgrade { parts } = self else { return Vec::new() };
        parts.iter_mut().filter_map(|part| Some((PartKey::of_stand_in(part)?, part))).collect()
    }

    /// The database's name, in a record that may be the first that the lake has of it.
    pub fn name(&self) -> Option<&str> {
        match self {
            Self::Create { name, .. } | Self::Reserve { name, .. } => Some(name),
            Self::Reseed(reseed) => Some(&reseed.name),
            _ => None,
        }
    }
}

impl Record {
    pub fn position(&self) -> Position {
        Position { epoch: self.epoch, lsn: self.lsn }
    }

    pub fn link(&self) -> Link {
        Link { position: self.position(), time: self.time }
    }

    /// The LSN of the record before this one. For a reseed that is unknown, and this is only a bound.
    pub fn previous(&self) -> Lsn {
        self.event.skipped_from().unwrap_or(Lsn(self.lsn.0.saturating_sub(1)))
    }

    /// Whether it is the next record after `last`. Only a reseed or a skip may leave out LSNs.
    pub fn continues(&self, last: Link) -> bool {
        let (Position { epoch, lsn }, is_reseed) =
            (last.position, matches!(self.event, Event::Reseed(_)));
        match is_reseed {
            true => self.lsn > lsn && self.epoch > epoch && self.follows == last.time,
            false => {
                let is_chained = [Timestamp(0), last.time].contains(&self.follows);
                self.lsn > lsn
                    && self.previous() == lsn
                    && self.epoch >= epoch
                    && (is_chained || planted("trust-the-lsn"))
            }
        }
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
    /// Its changes make the lake's rows the home's, after their histories had parted.
    Reseed(Box<Reseed>),
    /// As `LargeUpgrade`, for a write. The lake logs it as any other write.
    LargeWrite {
        parts: Vec<Bytes>,
    },
    /// No record of the database's log, but a [`Part`](crate::shipping::Part) that waits in the buffer
    /// while the lake is away. It has the LSN of an upgrade that may never commit.
    Part {
        key: PartKey,
        name: String,
        first_sequence: u32,
    },
    /// Takes the log past every LSN that earlier databases of the same name have had. It changes no
    /// rows, and holds the LSN of the record before it.
    Skip(Since<4, Lsn>),
}

/// The LSN of the skip that follows the record `last`, if a name's earlier databases may have reached
/// `floor`. It is `None` if the log is past them already.
///
/// The floor is added to the database's own count. A recovered database therefore stays ahead of its
/// own lost records, even if an earlier skip was lost with them.
pub fn lsn_of_skip(last: Lsn, floor: Lsn) -> Option<Lsn> {
    (last <= floor).then(|| Lsn(floor.0 + last.0 + 1))
}

/// Names a part before the lake has it. It is random.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct PartKey(pub u128);

impl PartKey {
    const MAGIC: &[u8] = b"TWPK\x01";

    /// What an upgrade's record holds in place of the lake's receipt for the part.
    pub fn stand_in(self) -> Bytes {
        [Self::MAGIC, &self.0.to_le_bytes()].concat().into()
    }

    pub fn of_stand_in(part: &[u8]) -> Option<Self> {
        Some(Self(u128::from_le_bytes(part.strip_prefix(Self::MAGIC)?.try_into().ok()?)))
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Reseed {
    pub name: String,
    pub group: GroupId,
    pub region: String,
    /// The lake doesn't know the database's states between this time and the record's.
    pub lost_after: Timestamp,
    /// The lake had never had the whole database.
    pub is_first: bool,
    pub parts: Vec<Bytes>,
}
