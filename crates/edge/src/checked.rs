//! A scratch file with a checksum on each block. What is read from one ends up on every member and
//! in the lake, under fresh checksums, so damage must be caught here.

use parking_lot::Mutex;
use std::{io, ops::Range};
use tidewater_engine::{PAGE_BYTES, ScratchFile};

const BLOCK_BYTES: usize = PAGE_BYTES;
const SLOT_BYTES: usize = BLOCK_BYTES + 4;

pub struct Checked<F> {
    file: F,
    /// A bit for each block that has been written. The others read as zeros.
    written: Mutex<Vec<u64>>,
}

/// The blocks that some bytes lie in, and where in the first they begin.
fn blocks(offset: u64, length: usize) -> (Range<usize>, usize) {
    let offset = offset as usize;
    (offset / BLOCK_BYTES..(offset + length).div_ceil(BLOCK_BYTES), offset % BLOCK_BYTES)
}

fn checksum(number: usize, block: &[u8]) -> [u8; 4] {
    (crc32fast::hash(block) ^ number as u32).to_le_bytes()
}

impl<F: ScratchFile> Checked<F> {
    pub fn new(file: F) -> Self {
        Self { file, written: Mutex::default() }
    }

    fn has(&self, number: usize) -> bool {
        self.written.lock().get(number / 64).is_some_and(|word| word >> (number % 64) & 1 == 1)
    }

    fn read_blocks(&self, first: usize, blocks: &mut [u8]) -> io::Result<()> {
        let numbers = first..first + blocks.len() / BLOCK_BYTES;
        let Some(last) = numbers.rev().find(|number| self.has(*number)) else { return Ok(()) };
        let mut slots = vec![0; (last + 1 - first) * SLOT_BYTES];
        self.file.read_at(&mut slots, (first * SLOT_BYTES) as u64)?;
        let pairs = slots.chunks(SLOT_BYTES).zip(blocks.chunks_mut(BLOCK_BYTES));
        for (number, (slot, block)) in (first..).zip(pairs).filter(|it| self.has(it.0)) {
            block.copy_from_slice(&slot[..BLOCK_BYTES]);
            if slot[BLOCK_BYTES..] != checksum(number, block) {
                return Err(io::Error::other("a scratch file fails its checksum"));
            }
        }
        Ok(())
    }
}

impl<F: ScratchFile> ScratchFile for Checked<F> {
    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        let (numbers, start) = blocks(offset, buffer.len());
        let mut whole = vec![0; numbers.len() * BLOCK_BYTES];
        self.read_blocks(numbers.start, &mut whole)?;
        buffer.copy_from_slice(&whole[start..][..buffer.len()]);
        Ok(())
    }

    fn write_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        let (numbers, start) = blocks(offset, bytes.len());
        let mut whole = vec![0; numbers.len() * BLOCK_BYTES];
        if start > 0 {
            self.read_blocks(numbers.start, &mut whole[..BLOCK_BYTES])?;
        }
        if start + bytes.len() < whole.len() {
            self.read_blocks(numbers.end - 1, &mut whole[(numbers.len() - 1) * BLOCK_BYTES..])?;
        }
        whole[start..][..bytes.len()].copy_from_slice(bytes);
        let mut slots = Vec::with_capacity(numbers.len() * SLOT_BYTES);
        let mut written = self.written.lock();
        let words = written.len().max(numbers.end.div_ceil(64));
        written.resize(words, 0);
        for (number, block) in numbers.clone().zip(whole.chunks(BLOCK_BYTES)) {
            slots.extend_from_slice(block);
            slots.extend_from_slice(&checksum(number, block));
            written[number / 64] |= 1 << (number % 64);
        }
        self.file.write_at(&slots, (numbers.start * SLOT_BYTES) as u64)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use rand::{Rng, SeedableRng, rngs::StdRng};

    #[test]
    fn any_bytes_come_back_as_written_and_damage_is_an_error() {
        let checked = Checked::new(tempfile::tempfile().unwrap());
        let (mut expected, mut random) = (vec![0; 200_000], StdRng::seed_from_u64(1));
        let mut found = expected.clone();
        for _ in 0..100 {
            let start = random.random_range(0..190_000);
            let bytes = &mut expected[start..start + random.random_range(0..5000)];
            random.fill(bytes);
            checked.write_at(bytes, start as u64).unwrap();
            checked.read_at(&mut found[start / 2..], start as u64 / 2).unwrap();
            assert!(found[start / 2..] == expected[start / 2..]);
        }
        checked.write_at(&[7; 10], 0).unwrap();
        checked.file.write_at(&[0; SLOT_BYTES], 0).unwrap();
        assert!(checked.read_at(&mut [0], 5).is_err() && checked.write_at(&[1], 5).is_err());
    }
}
