//! Lets the owner rid the disk of entries that must not outlive their use.

use super::Raft;
use crate::Index;
use tidewater_model::GroupId;

/// How far a group's log has been dealt with.
#[derive(Clone, Copy, Default)]
pub struct Trimmed {
    pub checkpointed: Index,
    /// No entry up to this one can be sent to a peer.
    pub dropped: Index,
}

impl Raft {
    pub fn trimmed(&self, group: GroupId) -> Trimmed {
        let found = self.group(group).map(|it| (it.checkpointed, it.log.start().index));
        let (checkpointed, dropped) = found.unwrap_or_default();
        Trimmed { checkpointed, dropped }
    }

    /// Goes on in a new file. Each earlier one is deleted once it isn't needed, and never used again.
    pub fn condemn_log(&mut self) {
        self.log.lock().journal.condemn();
        self.is_log_due = true;
    }

    /// The groups that this loop had left at the start, and whose entries were still in the log's files.
    pub fn left_in_log(&self) -> &[GroupId] {
        &self.left_in_log
    }

    /// Whether every condemned file is gone, even after a crash.
    pub fn is_log_purged(&self) -> bool {
        self.log.lock().journal.is_purged()
    }

    /// This loop's groups that keep a condemned file, each with its last entry there.
    pub fn condemned_entries(&self) -> impl Iterator<Item = (GroupId, Index)> {
        let log = self.log.lock();
        let lasts = log.journal.condemned().flat_map(|segment| &segment.last);
        let is_kept = |(id, last): &(GroupId, Index)| {
            self.group(*id).is_some_and(|group| group.log.start().index < *last)
        };
        Vec::from_iter(lasts.map(|(id, last)| (*id, *last)).filter(is_kept)).into_iter()
    }
}
