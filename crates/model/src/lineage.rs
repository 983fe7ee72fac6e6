//! What lets a group and the lake tell whether they share one history.
//!
//! Either can be put back from an old copy, and then carries on as if nothing had happened. So each
//! keeps a little of what the other has said, and every shipment compares the two.

use crate::{DbId, GroupId, Lsn, Position, SnapshotId, Timestamp};
use serde::{Deserialize, Serialize};
use std::{fmt, ops::Range};

/// Tells one cluster's nodes, folders and lake from another's.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterId(pub u64);

impl fmt::Display for ClusterId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016x}", self.0)
    }
}

/// Names a stretch of a group's log, and tells it from the log's other histories. Zero stands for
/// all that 0.3.1 and earlier wrote.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct IncarnationId(pub u64);

/// Names one record of a database. Two histories may use the same position, but not in the same
/// microsecond.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Link {
    pub position: Position,
    /// Zero if it is unknown, as in a database that has not been written since 0.2.0.
    pub time: Timestamp,
}

/// Names one snapshot, likewise.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Heard {
    pub snapshot: SnapshotId,
    pub time: Timestamp,
}

impl Heard {
    /// All that a group of 0.2.0 or earlier knows until its first receipt: that there was a lake.
    pub const OF_SOME_LAKE: Self = Self { snapshot: SnapshotId(1), time: Timestamp(0) };
}

/// What the lake keeps of a group's shipments.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Standing {
    /// The latest [`Sender::mark`].
    pub mark: Timestamp,
    /// The time of the last snapshot that took one.
    pub taken_at: Timestamp,
}

/// What a group says of itself in each shipment.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Sender {
    pub group: GroupId,
    /// The time of its last entry that had a record or a version.
    pub mark: Timestamp,
    /// Times around its latest changes of leader, and since `mark`, at which it had no such entry.
    /// A group that was put back has the marks that it lost in one of these.
    pub gaps: Vec<Range<Timestamp>>,
    /// The highest snapshot that it has heard of.
    pub heard: Heard,
    /// The latest [`Standing::taken_at`] that it has been told.
    pub taken_at: Timestamp,
    /// It was founded by 0.2.0 or earlier, and so may go with a lake that names no cluster.
    pub is_inherited: bool,
    pub is_retired: bool,
    /// The incarnation of its log, once that has been vouched for.
    #[serde(default)]
    pub incarnation: Option<IncarnationId>,
}

impl Sender {
    pub fn has_lost(&self, mark: Timestamp) -> bool {
        self.gaps.iter().any(|gap| gap.contains(&mark))
    }
}

/// Why a group and the lake can't go on together.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Rift {
    /// The lake has heard of the group's entry of this time, and the group doesn't have it.
    LakeAhead(Timestamp),
    /// The lake has another record of this database in this place.
    Parted(DbId, Lsn),
    WrittenOff,
    /// The lake was put back and has been reseeded, and the group's turn is still to come.
    Awaited,
    Reseeding,
    /// The group logged an entry at this time, left word of it with the catalog, and doesn't have it.
    Forgot(Timestamp),
}

impl Rift {
    /// The side that is behind stops. A group that is ahead serves on, as in any outage of the lake.
    pub fn stops_the_group(self) -> bool {
        self != Self::Awaited
    }

    /// Whether the group seems to have been put back.
    pub fn is_of_an_old_copy(self) -> bool {
        matches!(self, Self::LakeAhead(_) | Self::Parted(..) | Self::Forgot(_))
    }

    pub fn remedy(self) -> &'static str {
        match self {
            Self::LakeAhead(_) | Self::Parted(..) | Self::Forgot(_) => {
                "put back its members' newest folders if no other group on them has taken a write \
                 since, or else run `tidewater lake reseed`"
            }
            Self::WrittenOff => {
                "export what it acknowledged with `tidewater db export NAME FILE --written-off`, \
                 then switch its nodes off"
            }
            Self::Awaited | Self::Reseeding => "run `tidewater lake reseed` to its end",
        }
    }
}

/// Follows the group's name.
impl fmt::Display for Rift {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::LakeAhead(time) => write!(
                f,
                "has stopped, because the lake is ahead of it and has writes up to {time} that it \
                 lacks: it was put back from an older copy, or started empty on another cluster's \
                 store"
            ),
            Self::Parted(db, lsn) => write!(
                f,
                "has stopped, because its history has parted from the lake's, which has another \
                 record {lsn} of database {db}: one of them was put back from an older copy"
            ),
            Self::Forgot(time) => write!(
                f,
                "has stopped, because it lacks writes that it took up to {time}: it was put \
                 back from an older copy"
            ),
            Self::WrittenOff => f.write_str("has stopped, because it was written off"),
            Self::Awaited => f.write_str(
                "is ahead of the lake, which was put back from an older copy, and ships nothing \
                 until it is reseeded",
            ),
            Self::Reseeding => f.write_str("has stopped while it is reseeded"),
        }
    }
}
