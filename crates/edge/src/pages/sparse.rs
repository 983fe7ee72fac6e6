//! Some of a page's bytes, as runs: each is an offset, a length and that many bytes.
//!
//! Most pages of a database with many tables are nearly all zeros, and most changes touch little of
//! a page. The cache and the packs use runs to store only what matters.

use std::ops::Range;
use tidewater_engine::{PAGE_BYTES, Page};

/// A mask of chunks has a bit for each stretch of this many bytes.
const CHUNK_BYTES: usize = PAGE_BYTES / u64::BITS as usize;
const RUN_HEADER_BYTES: usize = 4;

/// Runs on the stack, for a caller that copies them to where they will stay.
pub struct Runs {
    /// Each run but the last is followed by a gap, which is longer than a header.
    bytes: [u8; RUN_HEADER_BYTES + PAGE_BYTES],
    length: usize,
}

impl std::ops::Deref for Runs {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.bytes[..self.length]
    }
}

impl Runs {
    fn of(page: &Page, ranges: impl Iterator<Item = Range<usize>>) -> Self {
        let mut runs = Self { bytes: [0; _], length: 0 };
        encode(page, ranges, |part| {
            runs.bytes[runs.length..][..part.len()].copy_from_slice(part);
            runs.length += part.len();
        });
        runs
    }
}

/// The mask of the chunks in which two pages differ.
pub fn differing(old: &Page, new: &Page) -> u64 {
    let pairs = old.as_chunks::<CHUNK_BYTES>().0.iter().zip(new.as_chunks::<CHUNK_BYTES>().0);
    pairs.rev().fold(0, |mask, (old, new)| mask << 1 | u64::from(old != new))
}

/// The runs of a page's chunks that are in the mask.
pub fn of_chunks(page: &Page, mask: u64) -> Runs {
    Runs::of(page, ranges(mask))
}

/// The runs that make a page out of zeros.
pub fn without_zeros(page: &Page) -> Runs {
    without_zeros_from(page, 0)
}

/// The same for its bytes from `first` on.
pub fn without_zeros_from(page: &Page, first: usize) -> Runs {
    let trimmed = |range: Range<usize>| {
        let zeros = page[range.clone()].iter().rev().take_while(|byte| **byte == 0).count();
        range.start.max(first)..range.end - zeros
    };
    let is_used = |chunk: &[u8; CHUNK_BYTES]| u128::from_ne_bytes(*chunk) != 0;
    let used =
        page.as_chunks().0.iter().rev().fold(0, |mask, it| mask << 1 | u64::from(is_used(it)));
    Runs::of(page, ranges(used).map(trimmed).filter(|range| !range.is_empty()))
}

/// The runs of exactly those bytes that two pages have in common.
pub fn in_common(page: &Page, other: &Page) -> Vec<u8> {
    let mut end = 0;
    let next = || {
        let start = (end..PAGE_BYTES).find(|&at| page[at] == other[at])?;
        end = (start..PAGE_BYTES).find(|&at| page[at] != other[at]).unwrap_or(PAGE_BYTES);
        Some(start..end)
    };
    let mut runs = Vec::new();
    encode(page, std::iter::from_fn(next), |part| runs.extend_from_slice(part));
    runs
}

/// The mask of the chunks that some runs touch.
pub fn touched(runs: &[u8]) -> u64 {
    let chunks =
        |(at, bytes): (usize, &[u8])| at / CHUNK_BYTES..(at + bytes.len()).div_ceil(CHUNK_BYTES);
    decode(runs).flat_map(chunks).fold(0, |mask, chunk| mask | 1 << chunk)
}

pub fn apply(runs: &[u8], page: &mut Page) {
    decode(runs).for_each(|(at, bytes)| page[at..at + bytes.len()].copy_from_slice(bytes));
}

fn ranges(mut mask: u64) -> impl Iterator<Item = Range<usize>> {
    std::iter::from_fn(move || {
        let start = (mask != 0).then(|| mask.trailing_zeros())?;
        let end = start + (mask >> start).trailing_ones();
        mask &= u64::MAX.unbounded_shl(end);
        Some(start as usize * CHUNK_BYTES..end as usize * CHUNK_BYTES)
    })
}

fn encode(page: &Page, ranges: impl Iterator<Item = Range<usize>>, mut put: impl FnMut(&[u8])) {
    for range in ranges {
        put([range.start as u16, range.len() as u16].map(u16::to_le_bytes).as_flattened());
        put(&page[range]);
    }
}

/// It ends at padding, and at damage that makes no sense, which the page's checksum then shows.
fn decode(mut runs: &[u8]) -> impl Iterator<Item = (usize, &[u8])> {
    std::iter::from_fn(move || {
        let (header, rest) = runs.split_first_chunk::<RUN_HEADER_BYTES>()?;
        let [at, length] = [0, 2].map(|i| u16::from_le_bytes([header[i], header[i + 1]]) as usize);
        let bytes;
        (bytes, runs) = rest.split_at_checked(length)?;
        (length > 0 && at + length <= PAGE_BYTES).then_some((at, bytes))
    })
}
