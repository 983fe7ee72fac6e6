//! What a node's groups keep on disk: jobs for the shared log, checkpoints, copies and trimming.

use super::Raft;
use crate::group::RaftGroup;
use crate::shared_log::{Done, Job, Recall, Recalled, Record};
use crate::steps::count;
use crate::{Base, Event, Index, timing};
use rand::Rng;
use tidewater_model::{GroupId, NodeId};

impl Raft {
    /// Stops waiting for these nodes' floors, and counting on them, in every group, for ever. Say
    /// it only of nodes that don't answer: one that does may hold what this node has lost.
    pub fn declare_dead(&mut self, nodes: &[NodeId]) {
        if nodes.iter().any(|node| !self.cx.dead.contains(node)) {
            self.cx.dead.extend(nodes);
            self.journal.add(&Record::Dead(nodes.into()));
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
        self.journal.room_for_spares = (bytes / self.cx.config.segment_bytes.max(1)) as usize;
    }

    /// A read of entries that a laggard needs. Until it is finished, that member gets none.
    pub fn take_recall(&mut self) -> Option<Recall> {
        self.cx.recalls.pop().map(|wanted| self.journal.recall(wanted))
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

    /// All that must be written, as one job. There is no other until this one is finished.
    pub fn take_job(&mut self) -> Option<Job> {
        if let Some((job, _)) = self.stalled.take_if(|(_, retry_at)| self.cx.now >= *retry_at) {
            return Some(job);
        }
        if self.journal.is_busy() || (self.to_write.is_empty() && !self.journal.has_work()) {
            return None;
        }
        if self.journal.needs_segment(self.cx.config.segment_bytes) {
            self.start_segment();
        }
        for id in self.to_write.drain(..) {
            let Some(slot) = self.groups.get_mut(&id) else { continue };
            slot.in_to_write = false;
            let Some(previous) = slot.group.unwritten() else { continue };
            self.journal.add(&Record::Term { group: id, term: slot.group.term });
            if previous != slot.group.log.last() {
                self.journal.add_entries(id, previous, &slot.group.log);
            }
            slot.group.mark_written();
            self.writing.push(id);
        }
        Some(self.journal.take_job())
    }

    pub fn finish(&mut self, done: Done) {
        self.is_log_short = done.is_short;
        if let Err(job) = self.journal.finish(done) {
            count("log_disk_full");
            self.stalled = Some((job, self.cx.now + timing::FULL_DISK_RETRY));
            return;
        }
        while let Some(id) = self.writing.pop() {
            self.with(id, RaftGroup::on_synced);
        }
    }

    /// Whether the log has found the disk full, so that no more writes should be admitted.
    pub fn is_log_short(&self) -> bool {
        self.is_log_short
    }

    /// The size of the shared log on disk.
    pub fn log_bytes(&self) -> u64 {
        self.journal.size_bytes()
    }

    pub(super) fn record_group(&mut self, group: GroupId) {
        let slot = &self.groups[&group];
        let (founders, left) = (slot.founders.clone(), self.left.get(&group).cloned());
        self.journal.add(&Record::RaftGroup { group, founders, left });
        self.journal.add(&Record::Term { group, term: slot.group.term });
    }

    fn start_segment(&mut self) {
        self.journal.start_segment(self.cx.rng.random());
        self.journal.add(&Record::Dead(self.cx.dead.iter().copied().collect()));
        for (&group, base) in self.left.iter().filter(|(id, _)| !self.groups.contains_key(id)) {
            self.journal.add(&Record::Left { group, base: Some(base.clone()) });
        }
        for group in self.groups() {
            self.record_group(group);
        }
    }

    /// Drops the entries that no member needs, and past the bound those that only an absent one does.
    /// The rest of what is past the bound stays on the disk alone.
    pub(super) fn trim(&mut self) {
        self.groups.values_mut().for_each(|slot| slot.group.trim_spare());
        while let Some(oldest) = self.journal.oldest() {
            let is_over = self.journal.size_bytes()
                > self.cx.config.retain_bytes.saturating_add(self.uncheckpointed_bytes());
            let (is_full, mut is_needed) = (self.journal.size_bytes() > self.log_room_bytes, false);
            for (id, &last) in &oldest.last {
                let Some(slot) = self.groups.get_mut(id) else { continue };
                if is_over {
                    let awaited = if is_full { last } else { slot.group.awaited_after(&self.cx) };
                    slot.group.trim(last.min(awaited));
                }
                is_needed |= slot.group.log.start().index < last;
            }
            if is_needed {
                self.groups.values_mut().filter(|_| is_over).for_each(|slot| slot.group.shelve());
                break;
            }
            count("drop_segment");
            self.journal.drop_oldest();
        }
    }
}
