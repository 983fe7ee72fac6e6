//! The shared log's frames, and the items of its entries.

use super::edge::{Identity, Stamp};
use super::model::*;
use super::take;
use crate::codec::append;
use std::ops::Range;

frozen! {
    enum LogRecord {
        RaftGroup { group: u32, founders: Vec<u32>, left: Option<Base> },
        Term { group: u32, term: u64 },
        Entries { group: u32, previous: LogId },
        Left { group: u32, base: Option<Base> },
        Dead(Vec<u32>),
        Follows { size_bytes: u64 },
    }
    pub struct LogId { term: u64, index: u64 }
    pub struct Base { id: LogId, members: Members }
    #[serde(from = "(Vec<u32>, Vec<u32>, Vec<u32>)")]
    struct Members { voters: Vec<u32>, learners: Vec<u32>, wanted: Vec<u32>, swap: Option<[u32; 2]> }

    enum Item {
        Write { db: u64, position: Position, upgrade: bool, effect: Effect },
        Create { databases: Vec<NewDatabase>, effect: Effect },
        Delete(u64),
        Bar(u64),
        Reveal(u64),
        RevokeTokens { db: u64, before: Time },
        UpgradeFailure { db: u64, failure: Option<(u32, String)> },
        Publish(AppVersion),
        Region(String),
        Registered { shards: u32 },
        Confirmed { versions: u64, queues: Vec<u64> },
        SetClosed(bool),
        Retire,
        Chunk { id: u64, total: u64, bytes: Bytes },
        Unstage { id: u64, apply: bool },
        Seal { db: u64, epoch: u32, target: GroupRoute },
        Release { db: u64, epoch: u32 },
        Resume { db: u64, epoch: u32 },
        Parcel { parcel: Parcel, room: bool },
        Discard { db: u64, born: u64 },
        Reclaim { db: u64, epoch: u32, tokens_revoked_before: Time },
        Rewritten { db: u64, numbers: Range<u32>, pages: WholePages },
        Swap { db: u64, position: Position, count: u32, parts: Vec<Bytes>, effect: Effect },
        Reserve { database: NewDatabase, effect: Effect },
        Complete(u64, WholeCopy),
        Begin,
        Heard { heard: Heard, standing: Standing },
        Stop { rift: Rift, as_of: Time },
        Fix(Vec<Fix>),
        Rejoin(Rejoin),
        Recover(Vec<Piece>),
        Part(Record),
        DropParts,
        LastWrite { db: u64, at: Position, time: Time },
    }
    struct Effect {
        version: u32, writer: u32, own_schema: Option<Schema>, changes: Bytes, delta: Bytes,
        checks: Bytes,
    }
    struct NewDatabase { db: u64, name: String, app: Option<u32>, hidden: bool }
    struct WholeCopy { as_of: Position, changes: Bytes, parts: Vec<Bytes> }
    struct WholePages { numbers: Vec<u32>, packed: Bytes }
    struct Parcel { source: GroupRoute, parts: Vec<Part> }
    struct Part {
        head: PartHead, count: u32, pages: WholePages, records: Vec<Record>,
        adopt: Option<(Identity, u64)>,
    }
    struct PartHead { db: u64, epoch: u32, stamp: Stamp, born: Option<u64>, sealed: bool }
    struct Link { position: Position, time: Time }
    enum Fix { Reseeded(u64, Link), Drop(u64, Option<(GroupRoute, u32)>) }
    struct Rejoin { heard: Heard, time: Time, kept: Vec<(u64, Time)> }
    struct Piece {
        db: u64, epoch: u32, after: Option<(u64, u32)>, pages: WholePages, last: Option<Rebuilt>,
    }
    struct Rebuilt { database: NewDatabase, version: u32, tokens_revoked_before: Time, follows: Link }
}

/// No voter is a learner, so two that follow the learners are a swap.
impl From<(Vec<u32>, Vec<u32>, Vec<u32>)> for Members {
    fn from((voters, learners_and_swap, wanted): (Vec<u32>, Vec<u32>, Vec<u32>)) -> Self {
        let (swap, learners): (Vec<_>, _) =
            learners_and_swap.into_iter().partition(|node| voters.contains(node));
        Self { voters, learners, wanted, swap: swap.try_into().ok() }
    }
}

/// A frame's body in today's format, or `None` if it is not in format 1. The entries' data stays as it
/// is, since every member must have the same.
///
/// The segment's header is not asked, as it may be damaged. A frame of format 1 starts with a number
/// below 6, and today those records start with the mark of a map.
pub fn log_frame(mut body: &[u8]) -> Option<Vec<u8>> {
    body.first().filter(|first| **first < 6)?;
    let mut out = Vec::with_capacity(body.len());
    while !body.is_empty() {
        let record = take(&mut body)?;
        append(&mut out, &record);
        if let LogRecord::Entries { .. } = record {
            let count: usize = take(&mut body)?;
            append(&mut out, &count);
            (0..count).try_for_each(|_| entry(&mut body, &mut out))?;
        }
    }
    Some(out)
}

fn entry(body: &mut &[u8], out: &mut Vec<u8>) -> Option<()> {
    let (term, size): (u64, usize) = take(body)?;
    append(out, &(term, size));
    match size {
        0 => append(out, &take::<Members>(body)?),
        _ => out.extend_from_slice(body.split_off(..size)?),
    }
    Some(())
}

/// The items of an entry in format 1, or of that term's chunks once they are put together.
pub fn items(mut bytes: &[u8]) -> Option<Vec<u8>> {
    let mut out = Vec::with_capacity(bytes.len() + 64);
    while !bytes.is_empty() {
        append(&mut out, &take::<Item>(&mut bytes)?);
    }
    Some(out)
}
