//! Changes a block that the disk has failed to read, without giving up its bytes.
//!
//! A failed read gives zeros, but the error may pass. So those zeros are never stored. The block keeps its
//! image and its links where they are, and the changes go in a further link. Its packs stay until the
//! block has been read whole, or a peer has lent the pages.

use super::flush::LINKS;
use super::{Edits, Head, Slots, Writer};
use crate::pages::FileId;
use std::{io, ops::Range};
use tidewater_model::planted::planted;

/// Some pages of a block, as a writer has read them and perhaps changed them since.
pub(super) struct Reading {
    pub slots: Slots,
    has_failed: bool,
}

impl Reading {
    /// Whether a new image of these pages could lack some that the present one has.
    pub fn would_lose_pages(&self) -> bool {
        self.has_failed && self.slots.damaged().next().is_some() && !planted("store-a-failed-read")
    }
}

impl Writer<'_> {
    /// Pages that aren't in the mask `wanted` may be left failing their checksums.
    pub(super) fn read(
        &mut self,
        file: FileId,
        head: &Head,
        numbers: Range<u32>,
        wanted: u64,
    ) -> io::Result<Reading> {
        let before = self.source.failed_reads();
        let slots = self.source.read(file, head, numbers, wanted)?;
        Ok(Reading { slots, has_failed: self.source.failed_reads() > before })
    }

    /// Adds edits to a block's chain. It merges the links that can be read, if they are many or if the
    /// chain is to move.
    pub(super) fn link_over(
        &mut self,
        edits: &Edits,
        head: Head,
        moves_chain: bool,
    ) -> io::Result<()> {
        let (&Edits { file, block, .. }, linked) = (edits, edits.applied_to(head));
        metrics::counter!("tidewater_unread_blocks_kept_total").increment(1);
        let chain = self.source.read_chain(file, block, &head)?;
        if chain.links >= LINKS || (moves_chain && !chain.is_broken) {
            let (last_link, last_link_bytes) = chain.rest;
            let (links, chain_bytes) = (head.links - chain.links, head.chain_bytes - chain.bytes);
            let rest = Head { links, last_link, last_link_bytes, chain_bytes, ..linked };
            self.add_link(file, block, rest, &[&chain.edits[..], &edits.bytes].concat());
        } else if linked != head || edits.edited != 0 {
            if head.links == u8::MAX {
                return Err(io::Error::other(
                    "the disk keeps failing to read what it has just written",
                ));
            }
            self.add_link(file, block, linked, &edits.bytes);
        }
        Ok(())
    }
}
