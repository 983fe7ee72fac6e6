//! The bytes of a segment: a header, then one checksummed frame for each sync.
//!
//! Every frame starts with its segment's random salt, which is also in the file's name. That tells
//! frames from what an earlier use of the file left and from users' data, and lets a reader find
//! the next frame after a damaged one.

use crate::{Base, LogId};
use serde::{Deserialize, Serialize};
use std::io;
use std::ops::Range;
use tidewater_formats::stored::LOG_SEGMENT;
use tidewater_model::{GroupId, NodeId, Term};

pub const FOLDER: &str = "log";
const VERSION: u32 = LOG_SEGMENT.version as u32;
pub const HEADER_BYTES: usize = 16;
pub const FRAME_HEADER_BYTES: usize = 16;

/// A frame's body is a series of these. Each segment starts by restating all but `Entries`, so
/// that older segments matter only for their entries.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Record {
    /// The node has this group. `founders` is empty unless it was one of them.
    RaftGroup {
        group: GroupId,
        founders: Vec<NodeId>,
        left: Option<Base>,
    },
    Term {
        group: GroupId,
        term: Term,
    },
    /// The entries follow, and replace any after `previous`.
    Entries {
        group: GroupId,
        previous: LogId,
    },
    /// The node was removed, and has nothing of this group any more.
    Left {
        group: GroupId,
        base: Option<Base>,
    },
    Dead(Vec<NodeId>),
    /// The segment before this one was synced up to here.
    Follows {
        size_bytes: u64,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct SegmentName {
    pub number: u64,
    pub salt: u64,
}

impl SegmentName {
    pub fn path(self) -> String {
        format!("{FOLDER}/{:012}-{:016x}.log", self.number, self.salt)
    }

    pub fn parse(name: &str) -> Option<Self> {
        let (number, salt) = name.strip_suffix(".log")?.split_once('-')?;
        Some(Self { number: number.parse().ok()?, salt: u64::from_str_radix(salt, 16).ok()? })
    }
}

pub fn header() -> [u8; HEADER_BYTES] {
    header_of(VERSION)
}

pub fn header_of(version: u32) -> [u8; HEADER_BYTES] {
    let mut header = [0; HEADER_BYTES];
    header[..8].copy_from_slice(LOG_SEGMENT.magic);
    header[8..12].copy_from_slice(&version.to_le_bytes());
    let checksum = crc32fast::hash(&header[..12]);
    header[12..].copy_from_slice(&checksum.to_le_bytes());
    header
}

/// Refuses a sound header of a later version. A damaged one does no harm: frames check themselves.
pub fn check_version(name: SegmentName, segment: &[u8]) -> io::Result<()> {
    match u32_at(segment, 8) {
        Some(version) if version > VERSION && segment.starts_with(&header_of(version)) => {
            Err(io::Error::other(format!(
                "{} is in log format {version}, and this version of Tidewater reads up to format \
                 {VERSION}: run the version that wrote it, or a later one",
                name.path()
            )))
        }
        _ => Ok(()),
    }
}

fn u32_at(bytes: &[u8], at: usize) -> Option<u32> {
    Some(u32::from_le_bytes(*bytes.get(at..)?.first_chunk()?))
}

/// Fills in the header for which `frame` has left room.
pub fn seal_frame(frame: &mut [u8], salt: u64) {
    let (header, body) = frame.split_at_mut(FRAME_HEADER_BYTES);
    let size = u32::try_from(body.len()).expect("the owner bounds what is uncommitted");
    header[..8].copy_from_slice(&salt.to_le_bytes());
    header[8..12].copy_from_slice(&size.to_le_bytes());
    header[12..].copy_from_slice(&crc32fast::hash(body).to_le_bytes());
}

/// Where the body is of the first sound frame at or after `from`.
pub fn next_frame(segment: &[u8], from: usize, salt: u64) -> Option<Range<usize>> {
    let salt = salt.to_le_bytes();
    memchr::memmem::find_iter(segment.get(from..)?, &salt).find_map(|found| {
        let at = from + found;
        let start = at + FRAME_HEADER_BYTES;
        let body = start..start + u32_at(segment, at + 8)? as usize;
        let is_sound = crc32fast::hash(segment.get(body.clone())?) == u32_at(segment, at + 12)?;
        (is_sound && !body.is_empty()).then_some(body)
    })
}

#[test]
fn golden_bytes_keep_their_meaning() {
    tidewater_golden::inner::<Record>("log-record", LOG_SEGMENT.version);
}
