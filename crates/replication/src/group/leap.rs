//! Leaving other histories behind. A group that is founded again, or put back, gives out ids that
//! another log of it has used, and a member with that log would take the two for one.
//!
//! So the owner has the group leap to a term that no other history has reached. Its log then outranks
//! theirs in every election. Members drop what came before the leap as soon as a checkpoint covers
//! it, so whoever has no later entry gets a copy.

use super::RaftGroup;
use crate::context::Context;
use crate::{Index, LogId};
use tidewater_model::Term;

/// Far more terms than elections ever skip.
const LEAP: u64 = 1 << 16;

impl LogId {
    /// Whether the group has leapt since `earlier`, which may so be of another history.
    pub fn has_leapt_since(self, earlier: LogId) -> bool {
        self.term.0.saturating_sub(earlier.term.0) >= LEAP
    }
}

impl RaftGroup {
    /// A leader campaigns at once, so that no member is elected in a term before the leap.
    pub fn leap(&mut self, term: Term, cx: &mut Context) {
        self.resign(None, cx);
        self.stand_down(term, cx);
        self.campaign(false, cx);
    }

    pub(super) fn trim_to_leap(&mut self) {
        let covered = self.log.id_at(self.checkpointed.min(self.synced.index));
        let Some(covered) = covered.filter(|it| it.has_leapt_since(self.log.start())) else {
            return;
        };
        let before = LogId { term: Term(covered.term.0 - LEAP), index: Index::MAX };
        if let Some(last) = self.log.last_that_may_match(before) {
            self.log.trim(last.index + 1);
        }
    }
}
