//! Reads the shared log after a start.
//!
//! A frame is synced before the next is written, so a bad frame at the end is a torn write that
//! nobody relied on, and one with anything after it is damage. Damage is reported and skipped. Each
//! group then keeps the entries that still join up, which leaves it as an old disk would: the floor
//! makes that safe, and the leader sends the rest again. What the disk can't read is damage too.

use super::format::{self, FOLDER, FRAME_HEADER_BYTES, HEADER_BYTES, Record, SegmentName};
use super::journal::{Journal, Segment};
use super::writer::{LogWriter, SPARE_SUFFIX};
use crate::codec::Reader;
use crate::disk::damage;
use crate::log::{Entry, Log};
use crate::steps::count;
use crate::{Base, Disk, LogId, Members};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::io;
use std::sync::Arc;
use tidewater_formats::earlier;
use tidewater_model::planted::planted;
use tidewater_model::{GroupId, NodeId, Term};

#[derive(Default)]
pub(crate) struct Recovered {
    pub groups: BTreeMap<GroupId, RecoveredGroup>,
    pub left: BTreeMap<GroupId, Base>,
    pub dead: BTreeSet<NodeId>,
    /// The groups that have entries in the files, needed or not.
    pub in_files: BTreeSet<GroupId>,
    segments: VecDeque<Segment>,
}

pub(crate) struct RecoveredGroup {
    pub founders: Vec<NodeId>,
    pub term: Term,
    /// Contains the owner's base.
    pub log: Log,
}

impl Default for RecoveredGroup {
    fn default() -> Self {
        Self { founders: Vec::new(), term: Term(0), log: Log::after(Base::default()) }
    }
}

pub(crate) fn recover(
    disk: Arc<dyn Disk>,
    bases: &BTreeMap<GroupId, Base>,
) -> io::Result<(Recovered, Journal, LogWriter)> {
    let files = disk.list(FOLDER)?;
    let mut names: Vec<_> = files.iter().filter_map(|name| SegmentName::parse(name)).collect();
    names.sort();
    let (mut recovered, mut unsound) = (Recovered::default(), Vec::new());
    for &name in &names {
        let Some(remains) = damage::read_remains(&*disk, &name.path())? else { continue };
        format::check_version(name, &remains.bytes)?;
        if Some(&name) == names.last() {
            settle_last_frame(&*disk, name, &remains.bytes)?;
        }
        if remains.is_damaged {
            count("log_damage");
            tracing::error!(
                file = name.path(),
                "the disk can't read the log; peers will repair it"
            );
            unsound.push(name);
        }
        recovered.read_segment(name, &remains.bytes, bases)?;
    }
    for &group in bases.keys().filter(|group| !recovered.left.contains_key(group)) {
        recovered.groups.entry(group).or_default();
    }
    for segment in &mut recovered.segments {
        recovered.in_files.extend(segment.last.keys());
        segment.last.retain(|group, _| recovered.groups.contains_key(group));
    }
    let mut journal = Journal::new(std::mem::take(&mut recovered.segments));
    for (&group, state) in &mut recovered.groups {
        let founded = || Base { id: LogId::default(), members: Members::founders(&state.founders) };
        let base = bases.get(&group).filter(|it| it.id.index > 0).cloned().unwrap_or_else(founded);
        if state.log.contains(base.id) {
            state.log.set_first_members(base.members);
        } else {
            state.log = Log::after(base);
        }
        journal.cut(group, state.log.last().index);
    }
    let spares = files.iter().filter(|name| name.ends_with(SPARE_SUFFIX));
    let spares = spares.map(|name| format!("{FOLDER}/{name}")).collect();
    Ok((recovered, journal, LogWriter::new(disk, spares, unsound)))
}

/// The last process may have been killed before the last frame's sync, or stopped because that
/// failed. So the frame is written again. If that fails too, the node can't start: the frame may
/// be neither trusted nor dropped, since it may also have been acknowledged long ago.
fn settle_last_frame(disk: &dyn Disk, name: SegmentName, bytes: &[u8]) -> io::Result<()> {
    let next = |from| format::next_frame(bytes, from, name.salt);
    if let Some(body) = std::iter::successors(next(HEADER_BYTES), |body| next(body.end)).last() {
        let (start, file) = (body.start - FRAME_HEADER_BYTES, disk.open(&name.path())?);
        if !planted("trust-the-cache") {
            // A frame that ends in zeros is still sound if those are in a damaged block.
            damage::write_over(&*file, &bytes[start..body.end], start as u64)?;
        }
        file.sync()?;
    }
    disk.sync_folder(FOLDER)
}

fn report_damage(name: SegmentName, offset: u64) {
    count("log_damage");
    tracing::error!(file = name.path(), offset, "the log is damaged; peers will repair it");
}

impl Recovered {
    fn read_segment(
        &mut self,
        name: SegmentName,
        bytes: &[u8],
        bases: &BTreeMap<GroupId, Base>,
    ) -> io::Result<()> {
        let mut segment = Segment { name, size_bytes: 0, last: BTreeMap::new() };
        let mut end = HEADER_BYTES;
        while let Some(body) = format::next_frame(bytes, end, name.salt) {
            if body.start != end + FRAME_HEADER_BYTES {
                report_damage(name, end as u64);
            }
            end = body.end;
            self.read_frame(&bytes[body], &mut segment, bases).ok_or_else(|| {
                io::Error::other(format!("{} has a sound frame that can't be read", name.path()))
            })?;
        }
        segment.size_bytes = end as u64;
        self.segments.push_back(segment);
        Ok(())
    }

    fn read_frame(
        &mut self,
        frame: &[u8],
        segment: &mut Segment,
        bases: &BTreeMap<GroupId, Base>,
    ) -> Option<()> {
        let converted = earlier::log_frame(frame);
        let mut reader = Reader::new(converted.as_deref().unwrap_or(frame));
        while !reader.is_empty() {
            match reader.take()? {
                Record::RaftGroup { group, founders, left } => {
                    self.groups.entry(group).or_default().founders = founders;
                    self.left.remove(&group);
                    self.left.extend(left.map(|base| (group, base)));
                }
                Record::Term { group, term } => self.groups.entry(group).or_default().term = term,
                Record::Entries { group, previous } => {
                    let entries = reader.take_entries()?;
                    segment.last.insert(group, previous.index + entries.len() as u64);
                    let base = bases.get(&group).map(|base| base.id).unwrap_or_default();
                    self.groups.entry(group).or_default().replay(previous, entries, base);
                }
                Record::Left { group, base } => {
                    self.groups.remove(&group);
                    self.left.remove(&group);
                    self.left.extend(base.map(|base| (group, base)));
                }
                Record::Dead(nodes) => self.dead.extend(nodes),
                Record::Follows { size_bytes } => {
                    if let Some(before) = self.segments.back()
                        && before.name.number + 1 == segment.name.number
                        && before.size_bytes < size_bytes
                    {
                        report_damage(before.name, before.size_bytes);
                    }
                }
            }
        }
        Some(())
    }
}

impl RecoveredGroup {
    fn replay(&mut self, previous: LogId, entries: Vec<Entry>, base: LogId) {
        if self.log.contains(previous) {
            self.log.truncate(previous.index);
        } else if previous.index <= base.index {
            // What came before was dropped or replaced by a copy, and the checkpoint covers it.
            self.log = Log::after(Base { id: previous, members: Members::default() });
        } else {
            return;
        }
        for entry in entries {
            self.log.push(entry);
        }
        // A log that was kept for a laggard may be larger than memory.
        self.log.shelve(base.index);
    }
}
