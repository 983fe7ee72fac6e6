//! Each test runs with threads, and with a ring if this machine allows one. It does so on the file
//! system of temporary files, and in memory. Reads at even offsets are direct, where that can be done.

use super::*;
use crate::home::ReadId;
use crate::packs::Span;
use rustix::fs::{Advice, fadvise};
use std::time::{Duration, Instant};
use tidewater_replication::{Disk, File};

const FILE_BYTES: u32 = 8 << 20;
const LONG: Duration = Duration::from_secs(60);

struct Rig {
    disk: Arc<RealDisk>,
    file: Arc<dyn File>,
    poller: Poller,
    reads: Reads,
}

fn byte_at(offset: u32) -> u8 {
    (offset % 251) as u8
}

fn in_each_way(test: impl Fn(&mut Rig)) {
    let folders = [tempfile::tempdir(), tempfile::tempdir_in("/dev/shm")];
    for (folder, wants_ring) in folders.iter().flatten().flat_map(|it| [(it, true), (it, false)]) {
        let (disk, poller) =
            (Arc::new(RealDisk::new(folder.path()).unwrap()), Poller::new().unwrap());
        disk.replace("pack", &Vec::from_iter((0..FILE_BYTES).map(byte_at))).unwrap();
        let file = disk.open_scattered("pack").unwrap();
        fadvise(file.descriptor().unwrap(), 0, None, Advice::DontNeed).unwrap();
        let ring = wants_ring.then(|| Ring::new(&poller.sockets(Owner::Disk)).ok());
        let reads = Reads::with(disk.clone(), &poller, ring.flatten());
        test(&mut Rig { disk, file, poller, reads });
    }
}

impl Rig {
    fn push(&mut self, offset: u32, bytes: u32) {
        let id = ReadId::for_test(Span { pack: 1, offset, bytes });
        self.reads.push(Read { id, file: self.file.clone(), is_direct: offset.is_multiple_of(2) });
    }

    /// Takes turns as a loop does, so it fails if the end of a read doesn't wake it.
    fn finish(&mut self, count: usize) -> Vec<FinishedRead> {
        let (began, mut finished) = (Instant::now(), Vec::new());
        while finished.len() < count {
            self.reads.submit();
            self.poller.wait(LONG).unwrap().for_each(drop);
            assert!(began.elapsed() < LONG, "it slept through the end of a read");
            finished.extend(std::iter::from_fn(|| self.reads.take()));
        }
        finished
    }
}

#[test]
fn more_reads_than_can_be_out_at_once_each_end_once_with_their_bytes() {
    in_each_way(|rig| {
        let offsets = Vec::from_iter((0..2000).map(|n| n * 4001));
        offsets.iter().for_each(|&offset| rig.push(offset, 1 + offset % 9000));
        let mut finished = rig.finish(offsets.len());
        finished.sort_by_key(|it| it.id.span.offset);
        for (FinishedRead { bytes, .. }, offset) in finished.into_iter().zip(offsets) {
            let expected = (offset..=offset + offset % 9000).map(byte_at);
            assert!(bytes.unwrap().into_iter().eq(expected), "at {offset}");
        }
        assert!(rig.reads.take().is_none() && rig.disk.oldest_call().is_none());
    });
}

#[test]
fn a_read_past_the_end_fails_and_one_of_a_removed_file_does_not() {
    in_each_way(|rig| {
        rig.push(FILE_BYTES - 10, 11);
        assert!(rig.finish(1)[0].bytes.is_err());
        rig.push(FILE_BYTES - 10, 10);
        rig.disk.remove("pack").unwrap();
        assert!(rig.finish(1)[0].bytes.is_ok());
    });
}

#[test]
fn a_read_shows_as_a_call_to_the_disk_until_it_ends_and_a_hung_one_holds_up_no_turn() {
    in_each_way(|rig| {
        if rig.reads.ring.is_some() {
            rig.push(0, 100);
            rig.reads.submit();
            assert!(rig.disk.oldest_call().is_some());
            rig.finish(1);
        }
        rig.disk.set_hung(true);
        rig.push(0, 100);
        rig.reads.submit();
        while rig.disk.oldest_call().is_none() {
            std::thread::yield_now();
        }
        assert!(rig.reads.take().is_none());
        rig.disk.set_hung(false);
        assert!(rig.finish(1)[0].bytes.is_ok() && rig.disk.oldest_call().is_none());
    });
}
