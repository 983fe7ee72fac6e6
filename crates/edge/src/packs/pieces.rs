//! The bytes of packs that a request has at hand, on a thread that may not wait for the disk.
//!
//! A piece is known by its place in a pack, and packs are never overwritten. So a piece can't go stale:
//! after a checkpoint, a cleaning or a repair, the index just names other places.

use super::{Packs, Place};
use bytes::Bytes;
use std::{io, ops::Range};

/// A request keeps this many pieces, or fewer if they are large. One page may need four.
const KEPT_PIECES: Range<usize> = 4..32;
const KEPT_BYTES: usize = 96 << 10;
/// One run asks for no further page once it lacks this many pieces or bytes, so all can be kept.
const LACKING_PIECES: usize = 16;
const LACKING_BYTES: u32 = 48 << 10;
/// The kernel reads whole blocks of this size.
const DEVICE_BLOCK_BYTES: u32 = 4 << 10;
const BLOCKS_TO_A_SAMPLE: u32 = 64;

/// Some bytes of one pack.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Span {
    pub pack: u32,
    pub offset: u32,
    pub bytes: u32,
}

impl Span {
    pub fn new(Place { pack, offset }: Place, bytes: u32) -> Self {
        Self { pack, offset, bytes }
    }

    /// Whether it is in the fixed sample of the packs that shows how much of them the kernel's cache would keep.
    pub fn is_sampled(self) -> bool {
        (self.pack ^ (self.offset / DEVICE_BLOCK_BYTES)).is_multiple_of(BLOCKS_TO_A_SAMPLE)
    }

    fn end(self) -> u32 {
        self.offset + self.bytes
    }

    /// Both and what lies between them, if that takes no more blocks from the device.
    fn joined(self, other: Self) -> Option<Self> {
        let (offset, end) = (self.offset.min(other.offset), self.end().max(other.end()));
        let gap = self.end().min(other.end()).div_ceil(DEVICE_BLOCK_BYTES)
            ..self.offset.max(other.offset) / DEVICE_BLOCK_BYTES;
        (self.pack == other.pack && gap.is_empty()).then_some(Self {
            pack: self.pack,
            offset,
            bytes: end - offset,
        })
    }

    /// Where all of `part` lies in it.
    fn find(self, part: Self) -> Option<Range<usize>> {
        let start = part.offset.checked_sub(self.offset)? as usize;
        let end = start + part.bytes as usize;
        (self.pack == part.pack && end <= self.bytes as usize).then_some(start..end)
    }
}

#[derive(Default)]
pub struct Pieces {
    /// The one that was used last is at the end.
    held: Vec<(Span, Bytes)>,
    /// What must be read from the device before the pages that were refused can be had.
    pub lacking: Vec<Span>,
    /// What the reader is likely to want with the first of those. The kernel is asked for all of it.
    pub(super) run: Span,
    /// Whether not to look in the kernel's cache for a piece that isn't held, unless it is sampled.
    pub skips_kernel: bool,
    /// How often the kernel has had one, and whether it has lacked one.
    pub kernel_hits: u32,
    pub kernel_has_missed: bool,
    /// Whether it had the first that was [sampled](Span::is_sampled).
    pub sample: Option<bool>,
}

impl Pieces {
    pub fn add(&mut self, span: Span, bytes: Bytes) {
        self.held.push((span, bytes));
        let is_large = |held: &[(Span, Bytes)]| {
            held.iter().map(|(_, bytes)| bytes.len()).sum::<usize>() > KEPT_BYTES
        };
        while self.held.len() > KEPT_PIECES.end
            || self.held.len() > KEPT_PIECES.start && is_large(&self.held)
        {
            self.held.remove(0);
        }
    }

    /// Whether one run has asked for enough.
    pub fn lacks_much(&self) -> bool {
        self.lacking.len() >= LACKING_PIECES
            || self.lacking.iter().map(|it| it.bytes).sum::<u32>() >= LACKING_BYTES
    }

    /// For a request that has stopped at its first missing page, and so hasn't told what it wants next.
    pub fn lack_run(&mut self) {
        if self.lacking.iter().any(|it| it.joined(self.run).is_some()) {
            self.lack(self.run);
        }
    }

    fn lack(&mut self, mut span: Span) {
        self.lacking.retain(|other| other.joined(span).map(|both| span = both).is_none());
        self.lacking.push(span);
    }

    /// Fails with `WouldBlock` if the span is now among those that are lacking.
    pub(super) fn get(&mut self, packs: &Packs, span: Span) -> io::Result<&[u8]> {
        match self.held.iter().rposition(|(held, _)| held.find(span).is_some()) {
            Some(at) => self.held[at..].rotate_left(1),
            None => self.fetch(packs, span)?,
        }
        let (held, bytes) = self.held.last().expect("it has been put there");
        Ok(&bytes[held.find(span).expect("it was chosen for that")])
    }

    fn fetch(&mut self, packs: &Packs, span: Span) -> io::Result<()> {
        let asks_kernel = (!self.skips_kernel || span.is_sampled()) && self.lacking.is_empty();
        if let Some(file) = asks_kernel.then(|| packs.if_open(span.pack)).flatten() {
            let (is_sampled, span) =
                (span.is_sampled(), self.run.find(span).map_or(span, |_| self.run));
            let mut bytes = vec![0; span.bytes as usize];
            let is_found = file.read_cached(&mut bytes, span.offset.into());
            self.sample = self.sample.or(is_sampled.then_some(is_found));
            if is_found {
                self.kernel_hits += 1;
                self.add(span, bytes.into());
                return Ok(());
            }
            self.kernel_has_missed = true;
        }
        self.lack(span);
        Err(io::ErrorKind::WouldBlock.into())
    }
}
