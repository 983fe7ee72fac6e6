//! Frees a member's old replica, if copies keep failing for want of the room that it takes.
//!
//! It may have the last sound copy of a page that nobody has read lately. So it goes only once two other
//! voters have applied all that it holds, and have passed an [audit](crate::audit) while it could lend to them.

use crate::audit::Audit;
use crate::env::Env;
use crate::group::Group;
use std::io;
use tidewater_model::NodeId;
use tidewater_replication::Base;

/// A disk may be full for a moment, so it takes this many copies in a row to cost the old replica.
const CRAMPED_ATTEMPTS: u32 = 2;
/// An acknowledged write stays on this many machines.
const WHOLE_VOTERS: usize = 2;

/// The copies that a member has dropped in a row for lack of room.
pub struct Cramped {
    attempts: u32,
    /// The other voters, as of the last of them.
    others: Vec<NodeId>,
    pub audit: Audit,
}

impl Group {
    pub(super) fn note_dropped_copy(&mut self, env: &mut Env, base: Base, error: &io::Error) {
        let (applied, earlier) = (self.replica.last_applied(), self.copies.cramped.take());
        if error.kind() == io::ErrorKind::StorageFull
            && applied.index > 0
            && base.continues(applied)
        {
            let attempts = earlier.map_or(0, |it| it.attempts) + 1;
            let others = base.members.voters.into_iter().filter(|it| *it != env.me()).collect();
            self.copies.cramped =
                Some(Cramped { attempts, others, audit: Audit::new(env, base.id) });
        }
    }

    pub fn make_room_for_a_copy(&mut self, env: &mut Env) {
        let id = self.replica.id;
        self.copies.cramped.take_if(|it| {
            env.raft.status(id).is_none_or(|status| !it.audit.is_beyond(status.last))
        });
        let cramped = self.copies.cramped.as_mut().filter(|it| it.attempts >= CRAMPED_ATTEMPTS);
        let Some(Cramped { others, audit, .. }) = cramped else { return };
        let (others, whole, question) = (others.clone(), audit.whole(env), audit.question(env));
        if whole.len() < WHOLE_VOTERS || self.copies.is_installing() {
            return others.into_iter().for_each(|voter| self.send_audit(env, voter, question));
        }
        tracing::warn!(group = %id, "its old replica is deleted, to make room for a copy");
        env.raft.start_empty(id);
    }
}
