//! Reads a block of the device, to see whether it can and how long that takes.
//!
//! An edge that leads nothing hardly reads, and most reads find their bytes in the kernel's cache. So the
//! reads of its work can't be compared with its peers'. The file has no name, and holds only noise.

use super::File;
use super::damage::BLOCK_BYTES;
use super::real_file::RealFile;
use rand::{RngCore, SeedableRng, rngs::SmallRng};
use rustix::fs::{Advice, fadvise};
use std::io;
use std::time::{Duration, Instant};

const BLOCKS: usize = 16;

pub struct Probe {
    file: RealFile,
    reads: usize,
}

impl Probe {
    pub fn new(file: RealFile) -> io::Result<Self> {
        let mut noise = vec![0; BLOCKS * BLOCK_BYTES];
        SmallRng::seed_from_u64(0).fill_bytes(&mut noise);
        file.write_at(&noise, 0)?;
        file.sync()?;
        file.stop_reading_ahead();
        Ok(Self { file, reads: 0 })
    }

    pub fn read(&mut self) -> io::Result<Duration> {
        self.reads += 1;
        fadvise(&self.file.file, 0, None, Advice::DontNeed)?;
        let began = Instant::now();
        self.file.read_at(&mut [0; BLOCK_BYTES], (self.reads % BLOCKS * BLOCK_BYTES) as u64)?;
        Ok(began.elapsed())
    }
}
