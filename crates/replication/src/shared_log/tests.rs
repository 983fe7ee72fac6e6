//! The log on disk: what comes back after torn writes, damage and reuse.

use super::format::{self, FOLDER, SegmentName};
use super::journal::Journal;
use super::writer::LogWriter;
use super::{Record, recover};
use crate::log::{Entry, Log, Payload};
use crate::{Base, Disk, LogId, RealDisk, SimDisk};
use rand::{SeedableRng, rngs::SmallRng};
use std::collections::BTreeMap;
use std::{io, sync::Arc};
use tidewater_model::{GroupId, Term};

const GROUP: GroupId = GroupId(5);

struct Writing {
    log: Log,
    journal: Journal,
    writer: LogWriter,
}

fn open(disk: &Arc<dyn Disk>, checkpointed: u64) -> io::Result<Writing> {
    let id = LogId { term: Term(checkpointed.min(1)), index: checkpointed, ..LogId::default() };
    let bases = BTreeMap::from([(GROUP, Base { id, ..Base::default() })]);
    let (mut recovered, journal, writer) = recover(disk.clone(), &bases)?;
    Ok(Writing { log: recovered.groups.remove(&GROUP).unwrap().log, journal, writer })
}

fn data_of(index: u64) -> Vec<u8> {
    format!("<entry {index}>").repeat(40).into()
}

impl Writing {
    /// Each entry gets a sync of its own, and each five a segment.
    fn append(&mut self, count: u64) -> io::Result<()> {
        for _ in 0..count {
            let previous = self.log.last();
            if self.journal.needs_segment(if previous.index.is_multiple_of(5) {
                0
            } else {
                u64::MAX
            }) {
                self.journal.start_segment(rand::random());
                self.journal.add(&Record::Term { group: GROUP, term: Term(1) });
            }
            let payload = Payload::Data(data_of(previous.index + 1).into());
            self.log.push(Entry { term: Term(1), payload });
            self.journal.add_entries(GROUP, previous, &self.log);
            let done = self.writer.run(self.journal.take_job())?;
            assert!(self.journal.finish(done).is_ok());
        }
        Ok(())
    }

    /// The last index, once every entry that is kept has been checked.
    fn checked_last(&self) -> u64 {
        let (start, last) = (self.log.start().index, self.log.last().index);
        for (entry, index) in self.log.between(start, last).zip(start + 1..) {
            assert_eq!(entry.data(), data_of(index));
        }
        last
    }
}

fn damage_entry(disk: &dyn Disk, index: u64) {
    for name in disk.list(FOLDER).unwrap() {
        let path = format!("{FOLDER}/{name}");
        if let Some(at) = memchr::memmem::find(&disk.read(&path).unwrap().unwrap(), &data_of(index))
        {
            return disk.open(&path).unwrap().write_at(b"!", at as u64).unwrap();
        }
    }
    panic!("entry {index} is not on the disk");
}

#[test]
fn a_power_cut_at_any_step_loses_only_what_was_not_synced() {
    for seed in 0..400 {
        let simulated = SimDisk::default();
        let disk: Arc<dyn Disk> = Arc::new(simulated.clone());
        let mut writing = open(&disk, 0).unwrap();
        simulated.fail_after(seed % 40);
        writing.append(100).unwrap_err();
        let unsynced = writing.checked_last();
        simulated.crash(&mut SmallRng::seed_from_u64(seed.into()));

        let mut writing = open(&disk, 0).unwrap();
        let last = writing.checked_last();
        assert!(last == unsynced || last == unsynced - 1, "seed {seed}");
        writing.append(3).unwrap();
        assert_eq!(open(&disk, 0).unwrap().checked_last(), last + 3);
    }
}

#[test]
fn damage_costs_the_entries_after_it_unless_a_checkpoint_covers_it() {
    for damaged in 1..=12 {
        let disk: Arc<dyn Disk> = Arc::new(SimDisk::default());
        open(&disk, 0).unwrap().append(12).unwrap();
        damage_entry(&*disk, damaged);
        assert_eq!(open(&disk, 0).unwrap().checked_last(), damaged - 1);
        assert_eq!(open(&disk, damaged).unwrap().checked_last(), 12);
    }
}

#[test]
fn a_block_that_cannot_be_read_costs_no_more_than_other_damage_and_its_file_is_not_reused() {
    let simulated = SimDisk::default();
    let disk: Arc<dyn Disk> = Arc::new(simulated.clone());
    open(&disk, 0).unwrap().append(12).unwrap();
    let spoiled = disk.list(FOLDER).unwrap().remove(1);
    simulated.spoil_at(&format!("{FOLDER}/{spoiled}"), 0);
    assert_eq!(open(&disk, 0).unwrap().checked_last(), 5);

    let mut writing = open(&disk, 10).unwrap();
    assert_eq!(writing.checked_last(), 12);
    (0..2).for_each(|_| writing.journal.drop_oldest());
    writing.append(20).unwrap();
    assert_eq!(open(&disk, 10).unwrap().checked_last(), 32);
    assert!(!disk.list(FOLDER).unwrap().iter().any(|name| name.starts_with(&spoiled)));
}

#[test]
fn a_last_frame_whose_zeros_are_in_a_block_that_cannot_be_read_does_not_stop_a_start() {
    let simulated = SimDisk::default();
    let disk: Arc<dyn Disk> = Arc::new(simulated.clone());
    let mut writing = open(&disk, 0).unwrap();
    writing.append(1).unwrap();
    let previous = writing.log.last();
    writing.log.push(Entry { term: Term(1), payload: Payload::Data(vec![0; 5000].into()) });
    writing.journal.add_entries(GROUP, previous, &writing.log);
    writing.writer.run(writing.journal.take_job()).unwrap();
    simulated.spoil_at(&format!("{FOLDER}/{}", disk.list(FOLDER).unwrap()[0]), 4096);
    for _ in 0..2 {
        assert_eq!(open(&disk, 0).unwrap().log.last().index, 2);
    }
}

#[test]
fn what_a_start_finds_after_a_failed_sync_survives_a_power_cut() {
    for (syncs, fails_again) in (0..12).flat_map(|syncs| [(syncs, false), (syncs, true)]) {
        let simulated = SimDisk::default();
        let disk: Arc<dyn Disk> = Arc::new(simulated.clone());
        simulated.fail_sync_after(syncs);
        open(&disk, 0).unwrap().append(100).unwrap_err();
        if fails_again {
            simulated.fail_sync_after(0);
            assert!(open(&disk, 0).is_err());
        }
        let found = open(&disk, 0).unwrap().checked_last();
        assert_eq!(found, u64::from(syncs) + 1);
        simulated.crash(&mut SmallRng::seed_from_u64(1));
        assert_eq!(open(&disk, 0).unwrap().checked_last(), found);
    }
}

#[test]
fn a_sync_that_fails_during_a_start_drops_nothing_that_was_acknowledged() {
    let simulated = SimDisk::default();
    let disk: Arc<dyn Disk> = Arc::new(simulated.clone());
    open(&disk, 0).unwrap().append(3).unwrap();
    simulated.fail_sync_after(0);
    assert!(open(&disk, 0).is_err());
    simulated.crash(&mut SmallRng::seed_from_u64(1));
    assert_eq!(open(&disk, 0).unwrap().checked_last(), 3);
}

#[cfg(debug_assertions)]
#[test]
#[should_panic = "assertion `left == right` failed"]
fn p1_trusting_what_a_failed_sync_left_in_memory() {
    tidewater_model::planted::plant(Some("trust-the-cache"));
    what_a_start_finds_after_a_failed_sync_survives_a_power_cut();
}

#[test]
fn a_reused_file_shows_nothing_of_its_past() {
    let folder = tempfile::tempdir().unwrap();
    let disk: Arc<dyn Disk> = Arc::new(RealDisk::new(folder.path().join("node")).unwrap());
    let mut writing = open(&disk, 0).unwrap();
    writing.append(7).unwrap();
    writing.journal.drop_oldest();
    writing.append(4).unwrap();
    assert_eq!(disk.list(FOLDER).unwrap().len(), 2, "the third segment is the first one's file");

    let reopened = open(&disk, 5).unwrap();
    assert_eq!((reopened.log.start().index, reopened.checked_last()), (5, 11));
}

#[test]
fn a_later_format_is_refused_but_a_damaged_header_is_not() {
    let disk: Arc<dyn Disk> = Arc::new(SimDisk::default());
    open(&disk, 0).unwrap().append(3).unwrap();
    let path = SegmentName::parse(&disk.list(FOLDER).unwrap()[0]).unwrap().path();
    disk.open(&path).unwrap().write_at(&[9], 8).unwrap();
    assert_eq!(open(&disk, 0).unwrap().checked_last(), 3);

    disk.open(&path).unwrap().write_at(&format::header_of(3), 0).unwrap();
    let error = open(&disk, 0).err().unwrap().to_string();
    assert!(error.contains("is in log format 3"), "{error}");
}
