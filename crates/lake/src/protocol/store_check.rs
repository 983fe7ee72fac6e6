//! Finds out whether the store has been put back, emptied or swapped.
//!
//! Any `head` may be stale, so a snapshot that it lacks proves nothing. One that was heard of before
//! the read of `head` began does. The verdict lasts only until a read says otherwise, so putting the
//! right store back ends it.

use crate::manifest::Head;
use tidewater_model::lineage::{ClusterId, Heard, Sender};
use tidewater_model::{Code, Error, SnapshotId, Timestamp};

/// Why the lake commits nothing.
#[derive(Clone, Debug, PartialEq)]
pub struct Trouble {
    pub error: Error,
    /// Snapshots after this time may have ids that were given out before.
    pub sound_until: Timestamp,
    /// What shows it to another node.
    pub witness: Sender,
}

#[derive(Clone, Default)]
struct Evidence {
    highest: Heard,
    doubter: Option<Sender>,
}

#[derive(Default)]
pub(super) struct StoreCheck {
    cluster: ClusterId,
    evidence: Evidence,
    /// The evidence when the read of `head` that is under way began.
    asked: Evidence,
    /// Whether this cluster is old enough for a lake that names none.
    pub is_inherited: bool,
    pub trouble: Option<Trouble>,
}

impl StoreCheck {
    pub fn new(cluster: ClusterId) -> Self {
        Self { cluster, ..Self::default() }
    }

    pub fn highest(&self) -> Heard {
        self.evidence.highest
    }

    pub fn hear(&mut self, heard: Heard) {
        self.evidence.highest = self.evidence.highest.max(heard);
    }

    pub fn meet(&mut self, sender: &Sender) {
        self.hear(sender.heard);
        self.is_inherited |= sender.is_inherited;
    }

    pub fn doubt(&mut self, sender: Sender) {
        self.meet(&sender);
        self.evidence.doubter.get_or_insert(sender);
    }

    pub fn is_in_doubt(&self) -> bool {
        self.evidence.doubter.is_some() || self.trouble.is_some()
    }

    /// Whether a `head` can't be built on for this sender without a fresh look.
    pub fn suspects(&self, head: &Head, sender: &Sender) -> bool {
        head.is_behind(sender) || (head.is_unnamed() && !self.is_inherited)
    }

    pub fn begin_read(&mut self) {
        self.asked = self.evidence.clone();
    }

    /// An empty store has the default `head`.
    pub fn judge(&mut self, head: &Head) {
        let Evidence { highest, doubter } = std::mem::take(&mut self.asked);
        let foreign =
            |error| Trouble { error, sound_until: Timestamp(i64::MIN), witness: Sender::default() };
        let had_doubts = doubter.is_some();
        self.trouble = match doubter {
            _ if let Err(error) = head.check_cluster(self.cluster) => Some(foreign(error)),
            Some(sender) if head.is_behind(&sender) => Some(behind(head, sender)),
            _ if head.lacks(highest) => {
                Some(behind(head, Sender { heard: highest, ..Sender::default() }))
            }
            _ => head.check_owner(self.cluster, self.is_inherited).err().map(foreign),
        };
        if self.trouble.is_none() {
            self.evidence.doubter.take_if(|_| had_doubts);
            self.hear(head.heard());
        }
    }
}

fn behind(head: &Head, witness: Sender) -> Trouble {
    Trouble { error: behind_error(head, witness.heard), sound_until: witness.heard.time, witness }
}

pub(crate) fn behind_error(head: &Head, heard: Heard) -> Error {
    let found = match head.snapshot {
        SnapshotId(0) => "the lake is missing from the store".into(),
        _ if head.snapshot < heard.snapshot => format!("the store ends at {}", head.snapshot),
        _ => "the store doesn't have it".to_string(),
    };
    Code::Unavailable.error(format!(
        "the lake has stopped, because the cluster is ahead of it: snapshot {} was committed at {}, \
         but {found}. The store was emptied or put back from an older copy. Put back its newest \
         copy, or run `tidewater lake reseed`",
        heard.snapshot, heard.time
    ))
}
