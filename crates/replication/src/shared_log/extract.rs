//! One group's part of the shared log, as a segment of its own that a node could start on.

use super::format::{self, FRAME_HEADER_BYTES, HEADER_BYTES, Record, SegmentName};
use crate::LogId;
use crate::codec::{Reader, put, put_entries};
use crate::group::RaftGroup;
use bytes::Bytes;
use tidewater_model::NodeId;

const NAME: SegmentName = SegmentName { number: 1, salt: u64::from_le_bytes(*b"setaside") };

/// Every entry since the group's checkpoint, whether or not it is known to be committed.
#[derive(Clone, Debug, PartialEq)]
pub struct Extract(pub Vec<u8>);

impl Extract {
    /// Where it belongs, under a node's folder or one that stands for it.
    pub fn path() -> String {
        NAME.path()
    }

    pub(crate) fn of(member: &RaftGroup, founders: &[NodeId]) -> Self {
        let (group, log) = (member.id, &member.log);
        let previous = log.id_at(member.checkpointed).expect("only what a checkpoint covers goes");
        let mut bytes = format::header().to_vec();
        bytes.resize(HEADER_BYTES + FRAME_HEADER_BYTES, 0);
        put(&mut bytes, &Record::RaftGroup { group, founders: founders.into(), left: None });
        put(&mut bytes, &Record::Term { group, term: member.term });
        put(&mut bytes, &Record::Entries { group, previous });
        put_entries(&mut bytes, log.between(previous.index, log.last().index));
        format::seal_frame(&mut bytes[HEADER_BYTES..], NAME.salt);
        Self(bytes)
    }

    /// Each entry's id and data, or `None` if it is damaged.
    pub fn entries(&self) -> Option<Vec<(LogId, Bytes)>> {
        let body = format::next_frame(&self.0, HEADER_BYTES, NAME.salt)?;
        let mut reader = Reader::new(&self.0[body]);
        loop {
            if let Record::Entries { previous: mut id, .. } = reader.take()? {
                let named = reader.take_entries()?.into_iter().map(|entry| {
                    id = entry.id_after(id);
                    (id, entry.data())
                });
                return Some(named.collect());
            }
        }
    }
}
