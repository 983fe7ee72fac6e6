//! An item that is too large for one entry, as a member puts it together from its chunks.
//!
//! A large write stays in memory until a checkpoint has it, and counts against the node's budget
//! for that long, on every member. It is committed by then, so nobody can refuse it.

use bytes::Bytes;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use tidewater_model::memory::{Claim, MEMORY};

/// Smaller writes are bounded by the size of a checkpoint, like all the rest of the log.
pub const LARGE_WRITE_BYTES: usize = 1 << 20;
/// A member has each byte in the log's entries, and again in the whole item.
pub const COPIES: usize = 2;

#[derive(Default)]
pub struct Staged {
    /// These share the memory of the log's entries, so a checkpoint can take them without a copy.
    chunks: Vec<Bytes>,
    whole: Vec<u8>,
    claim: Option<Claim>,
}

impl Staged {
    pub fn add(&mut self, chunk: Bytes, total: usize) {
        self.whole.reserve_exact(total.saturating_sub(self.whole.len()));
        self.whole.extend_from_slice(&chunk);
        self.chunks.push(chunk);
    }

    /// The bytes that have come so far.
    pub fn start(&self) -> &[u8] {
        &self.whole
    }

    /// Counts all of it as a database's, until the last part of [`Staged::finish`]'s bytes is dropped.
    pub fn count(&mut self, database: &str, total: usize) {
        let claim = self.claim.insert(MEMORY.claim(database));
        claim.start_draining();
        claim.insist(COPIES * total);
    }

    pub fn counted_bytes(&self) -> usize {
        self.claim.as_ref().map_or(0, Claim::bytes)
    }

    pub fn finish(mut self) -> Bytes {
        self.chunks = Vec::new();
        Bytes::from_owner(self)
    }

    /// Enough to be serialized, on any thread.
    pub fn snapshot(&self) -> Self {
        Self { chunks: self.chunks.clone(), ..Self::default() }
    }
}

impl AsRef<[u8]> for Staged {
    fn as_ref(&self) -> &[u8] {
        &self.whole
    }
}

impl Serialize for Staged {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(&self.chunks.concat())
    }
}

impl<'de> Deserialize<'de> for Staged {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let mut staged = Self::default();
        staged.add(Bytes::deserialize(deserializer)?, 0);
        Ok(staged)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use tidewater_formats::codec;

    #[test]
    fn a_snapshot_is_stored_as_plain_bytes_and_can_be_carried_on_from() {
        let mut staged = Staged::default();
        [&b"ab"[..], b"c"].into_iter().for_each(|chunk| staged.add(chunk.into(), 4));
        let stored = codec::encode(&staged.snapshot());
        assert_eq!(stored, b"\xc4\x03abc");
        let mut loaded: Staged = codec::decode(&stored).unwrap();
        loaded.add(b"d"[..].into(), 4);
        assert_eq!(codec::encode(&loaded), b"\xc4\x04abcd");
        assert_eq!(loaded.finish(), b"abcd"[..]);
    }
}
