//! What a loop's groups keep on disk: their part of the shared log, checkpoints, copies and trimming.

use super::{Raft, Slot};
use crate::shared_log::{Recall, Recalled, Record, Writing};
use crate::{Base, Event, Index};
use tidewater_model::planted::planted;
use tidewater_model::{GroupId, NodeId};

/// A loop that has added this much to a frame adds no more to it. So a disk that hangs costs little memory.
const FRAME_BYTES_OF_A_LOOP: usize = 4 << 20;

pub(super) enum Unlogged {
    Record(Box<Record>),
    /// The group's entries after this are void.
    Cut(GroupId, Index),
}

impl Raft {
    /// Stops waiting for these nodes' floors, and counting on them, in every group, for ever. Say
    /// it only of nodes that don't answer: one that does may hold what this node has lost.
    pub fn declare_dead(&mut self, nodes: &[NodeId]) {
        if nodes.iter().any(|node| !self.cx.dead.contains(node)) {
            self.cx.dead.extend(nodes);
            self.record(Record::Dead(nodes.into()));
        }
    }

    /// What to store with a checkpoint or copy that holds all `Committed` events taken so far.
    pub fn base(&self, group: GroupId) -> Option<Base> {
        self.group(group).and_then(|group| group.log.base_at(group.taken))
    }

    /// The owner's checkpoint up to `index` is durable, so the log up to there may go.
    pub fn checkpointed(&mut self, group: GroupId, index: Index) {
        self.with(group, |group, _| {
            group.checkpointed = group.checkpointed.max(index.min(group.taken))
        });
    }

    /// Bytes of log, all in memory, that no checkpoint covers yet: checkpoint when this grows.
    pub fn uncheckpointed_bytes(&self) -> u64 {
        let groups = self.groups.values().map(|slot| &slot.group);
        groups.map(|it| it.log.bytes_between(it.checkpointed, it.log.last().index)).sum()
    }

    /// Says whether the owner has a part of a copy. If so, an empty member waits for its next leader.
    pub fn set_being_copied(&mut self, group: GroupId, is_being_copied: bool) {
        if let Some(slot) = self.groups.get_mut(&group) {
            slot.group.is_being_copied = is_being_copied;
        }
    }

    /// Says whether the owner is sending a copy. If so, the log that will follow it is kept.
    pub fn set_being_sent(&mut self, group: GroupId, is_being_sent: bool) {
        if let Some(slot) = self.groups.get_mut(&group) {
            slot.group.is_being_sent = is_being_sent;
        }
    }

    /// Says how large the shared log may grow for members that are catching up.
    pub fn set_log_room(&mut self, bytes: u64) {
        self.log_room_bytes = bytes;
    }

    /// Bounds the used segments that are kept to be written again.
    pub fn set_room_for_spares(&mut self, bytes: u64) {
        self.log.lock().journal.room_for_spares =
            (bytes / self.cx.config.segment_bytes.max(1)) as usize;
    }

    /// A read of entries that a laggard needs. Until it is finished, that member gets none.
    pub fn take_recall(&mut self) -> Option<Recall> {
        self.cx.recalls.pop().map(|wanted| self.log.lock().journal.recall(wanted))
    }

    pub fn finish_recall(&mut self, recalled: Recalled) {
        self.with(recalled.wanted.group, |group, _| group.take_recalled(recalled));
    }

    /// The owner has made a copy from a peer its durable checkpoint. `Committed` events go on from
    /// just after `base`, even if that means going back, and any that were queued are dropped.
    pub fn install(&mut self, group: GroupId, base: Base) {
        if !self.groups.contains_key(&group) {
            self.join(group, &[]);
        }
        self.cx
            .events
            .retain(|event| !matches!(event, Event::Committed { group: of, .. } if *of == group));
        self.with(group, |group, cx| group.install(base, cx));
    }

    /// The owner's state of the group is damaged, and it has durably removed its checkpoint. The
    /// node starts the group again as if its disk were empty: from index 1, or from a copy.
    pub fn reset(&mut self, group: GroupId) {
        self.install(group, Base::default());
    }

    /// Adds all that must be written to the shared log, in one step. If nobody is writing that, the
    /// owner gets the right to.
    pub fn take_writing(&mut self) -> Option<Writing> {
        let has_news = !(self.unlogged.is_empty() && self.to_write.is_empty());
        if !std::mem::take(&mut self.is_log_due) && !has_news {
            return None;
        }
        let mut log = self.log.lock();
        let (frame, before) = (log.open_frame(), log.journal.frame_bytes());
        let added = if self.added.0 == frame { self.added.1 } else { 0 };
        // Otherwise it waits for this frame already, and goes on when that wakes it.
        if added < FRAME_BYTES_OF_A_LOOP {
            for unlogged in self.unlogged.drain(..) {
                match unlogged {
                    Unlogged::Record(record) => log.add(&record),
                    Unlogged::Cut(group, index) => log.journal.cut(group, index),
                }
            }
            for id in self.to_write.drain(..) {
                let Some(slot) = self.groups.get_mut(&id) else { continue };
                slot.in_to_write = false;
                let Some(previous) = slot.group.unwritten() else { continue };
                log.add(&Record::Term { group: id, term: slot.group.term });
                if previous != slot.group.log.last() {
                    log.add_entries(id, previous, &slot.group.log);
                }
                self.writing.extend((!slot.group.awaits_sync()).then_some(id));
                slot.group.mark_written(frame);
            }
            // The groups that are left over are found again at the next heartbeat.
            for id in self.to_carry.drain(..) {
                let Some(Slot { group, .. }) = self.groups.get(&id) else { continue };
                let has_room = log.journal.frame_bytes() - before < FRAME_BYTES_OF_A_LOOP;
                if let Some(previous) = group.stuck_after().filter(|_| has_room) {
                    log.carry_entries(id, previous, &group.log);
                }
            }
            if log.journal.frame_bytes() > before {
                self.added = (frame, added + log.journal.frame_bytes() - before);
                log.wait(self.id);
            }
        }
        self.log.start_writing(&mut log, self.time.steady)
    }

    pub(super) fn hear_log(&mut self) {
        self.is_log_due |= self.log.is_short();
        let (synced, mut writing) = (self.log.synced(), std::mem::take(&mut self.writing));
        writing.retain(|id| {
            if self.groups[id].group.is_synced_by(synced) {
                self.with(*id, |group, cx| group.on_synced(synced, cx));
            }
            self.groups[id].group.awaits_sync()
        });
        self.writing = writing;
    }

    /// Whether the log has found the disk full, so that no more writes should be admitted.
    pub fn is_log_short(&self) -> bool {
        self.log.is_short()
    }

    /// The size of the shared log on disk.
    pub fn log_bytes(&self) -> u64 {
        self.log.lock().journal.size_bytes()
    }

    pub(super) fn record(&mut self, record: Record) {
        self.unlogged.push(Unlogged::Record(Box::new(record)));
    }

    pub(super) fn record_group(&mut self, group: GroupId) {
        let slot = &self.groups[&group];
        let (founders, term) = (slot.founders.clone(), slot.group.term);
        self.record(Record::RaftGroup { group, founders, left: self.left.get(&group).cloned() });
        self.record(Record::Term { group, term });
    }

    /// Drops the entries that no member needs, and past the bound those that only an absent one does.
    /// The rest of what is past the bound stays on the disk alone.
    ///
    /// A segment names each group that has entries in it. A loop takes out only its own groups' names,
    /// and the segment goes once none is left. Entries that can't commit would keep it for ever, and
    /// every later segment with it. So past the bound they are written again, in the newest segment.
    pub(super) fn trim(&mut self) {
        self.groups.values_mut().for_each(|slot| slot.group.trim_spare());
        self.to_carry.clear();
        let (uncheckpointed, mut log) = (self.uncheckpointed_bytes(), self.log.lock());
        log.uncheckpointed_bytes[self.id] = uncheckpointed;
        let bound =
            self.cx.config.retain_bytes.saturating_add(log.uncheckpointed_bytes.iter().sum());
        // It is what the log would come to, if other loops let go of as much as this one.
        let (mut size, mut must_shelve) = (log.journal.size_bytes(), false);
        for segment in log.journal.full_segments() {
            let (is_over, is_full, mut is_needed) =
                (size > bound, size > self.log_room_bytes, false);
            segment.last.retain(|id, &mut last| {
                let Some(slot) = self.groups.get_mut(id) else {
                    return !planted("drop-another-loops-segment");
                };
                if is_over {
                    let awaited = if is_full { last } else { slot.group.awaited_after(&self.cx) };
                    slot.group.trim(last.min(awaited));
                }
                if is_over && slot.group.stuck_after().is_some_and(|after| after.index < last) {
                    self.to_carry.push(*id);
                }
                // What is unlogged may say that these are the entries of an earlier log of the group.
                let needs_it = slot.group.log.start().index < last || !self.unlogged.is_empty();
                is_needed |= needs_it;
                needs_it
            });
            if is_needed {
                must_shelve = is_over;
                break;
            }
            size -= segment.size_bytes;
        }
        log.journal.drop_unneeded();
        drop(log);
        self.is_log_due = true;
        self.groups.values_mut().filter(|_| must_shelve).for_each(|slot| slot.group.shelve());
    }
}
