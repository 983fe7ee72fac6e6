//! Keeping the log for members that are catching up: in memory at first, and then on the disk alone.

use super::{RaftGroup, Role, TRIMMED_AT_ONCE};
use crate::Index;
use crate::context::Context;
use crate::log::{Entry, Log};
use crate::shared_log::{Recalled, Wanted};
use crate::steps::count;

/// The entries that were last read back for one member.
#[derive(Default)]
pub(super) struct ReadBack {
    after: Index,
    entries: Vec<Entry>,
    is_reading: bool,
}

impl ReadBack {
    /// How far the entries that a member wants are at hand. If none is, it has them read.
    pub fn reach(&mut self, log: &Log, wanted: Wanted, cx: &mut Context) -> Index {
        let end = self.after + self.entries.len() as u64;
        if (self.after..end).contains(&wanted.after.index) {
            return end.min(log.shelved());
        }
        if !std::mem::replace(&mut self.is_reading, true) {
            cx.recalls.push(wanted);
        }
        wanted.after.index
    }

    pub fn between(&self, after: Index, to: Index) -> &[Entry] {
        &self.entries[(after - self.after) as usize..(to - self.after) as usize]
    }
}

impl RaftGroup {
    /// The entries after this are for members that are being brought up to date.
    pub fn awaited_after(&self, cx: &Context) -> Index {
        let Role::Leader(leader) = &self.role else { return Index::MAX };
        let members = leader.progress.iter().filter(|member| {
            member.synced >= self.log.start().index && member.is_advancing(cx.now)
        });
        let copy = self.is_being_sent.then_some(0);
        members.map(|member| member.synced).chain(copy).min().unwrap_or(Index::MAX)
    }

    /// Frees the memory of the entries that a checkpoint covers.
    pub fn shelve(&mut self) {
        let most = self.log.shelved() + TRIMMED_AT_ONCE;
        self.log.shelve(self.checkpointed.min(self.synced.index).min(most));
    }

    /// If the disk has lost the first entry, the log goes up to there, and its member gets a copy.
    pub fn take_recalled(&mut self, Recalled { wanted, mut entries }: Recalled) {
        let Role::Leader(leader) = &mut self.role else { return };
        let Some(member) = leader.progress.iter_mut().find(|it| it.node == wanted.member) else {
            return;
        };
        let (after, mut id) = (wanted.after.index, wanted.after);
        let is_ours = |entry: &&Entry| {
            id = entry.id_after(id);
            self.log.contains(id)
        };
        entries.truncate(entries.iter().take_while(is_ours).count());
        count(if entries.is_empty() { "recall_failed" } else { "recall" });
        if entries.is_empty() && after < self.log.shelved() {
            self.log.trim(after + 1);
        }
        member.read_back = ReadBack { after, entries, is_reading: false };
    }
}
