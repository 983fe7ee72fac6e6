//! Disk space that is held back for the log.
//!
//! Whatever has been proposed must be logged, or no later read can be answered. So when something
//! else fills the disk, the log takes its room from this file while its owner refuses new writes.

use crate::{Disk, File};
use rand::{RngCore, SeedableRng, rngs::SmallRng};
use std::io;

const PATH: &str = "ballast";
const STEP_BYTES: u64 = 256 << 10;

pub(super) struct Ballast {
    wanted_bytes: u64,
    /// With its size.
    file: Option<(Box<dyn File>, u64)>,
    /// The log has drawn on it, and the disk has had no room since.
    pub is_drawn: bool,
}

impl Ballast {
    pub fn new(wanted_bytes: u64) -> Self {
        Self { wanted_bytes, file: None, is_drawn: false }
    }

    fn open(&mut self, disk: &dyn Disk) -> io::Result<&mut (Box<dyn File>, u64)> {
        match &mut self.file {
            Some(open) => Ok(open),
            closed => {
                let file = disk.create(PATH)?;
                let size = file.size()?;
                Ok(closed.insert((file, size)))
            }
        }
    }

    /// Frees a little, so that others find none to take. Returns whether there was any.
    pub fn give_up_some(&mut self, disk: &dyn Disk) -> bool {
        if self.wanted_bytes == 0 {
            return false;
        }
        self.is_drawn = true;
        let Ok((file, size)) = self.open(disk) else { return false };
        let had = std::mem::replace(size, size.saturating_sub(STEP_BYTES));
        had > 0 && file.set_size(*size).is_ok()
    }

    /// Grows to its size, if the disk has room to spare. It holds nothing, so an error is no matter.
    pub fn refill(&mut self, disk: &dyn Disk) {
        let wanted = self.wanted_bytes;
        if !self.is_drawn && self.file.as_ref().map_or(0, |(_, size)| *size) >= wanted {
            return;
        }
        if disk.free_bytes().is_ok_and(|free| free > 2 * wanted) {
            self.is_drawn = false;
            _ = self.open(disk).and_then(|(file, size)| fill(&**file, size, wanted));
        }
    }
}

/// Zeros would take no room on a file system that compresses.
fn fill(file: &dyn File, size: &mut u64, wanted: u64) -> io::Result<()> {
    let (mut noise, mut rng) = (vec![0; STEP_BYTES as usize], SmallRng::seed_from_u64(*size));
    while *size < wanted {
        rng.fill_bytes(&mut noise);
        file.write_at(&noise, *size)?;
        *size += STEP_BYTES;
    }
    Ok(())
}

#[test]
fn ballast_from_a_larger_disk_sees_room_again() {
    let disk = crate::SimDisk::default();
    Ballast::new(8 * STEP_BYTES).refill(&disk);
    let mut ballast = Ballast::new(STEP_BYTES);
    assert!(ballast.give_up_some(&disk) && ballast.is_drawn);
    ballast.refill(&disk);
    assert!(!ballast.is_drawn);
}
