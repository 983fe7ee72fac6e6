//! Makes commits wait while the lake, the checkpoints or a move are behind, and upgrades while others have
//! the memory for them.

use super::Home;
use super::log::Then;
use crate::env::CallId;
use crate::leader::{Turn, Want};
use crate::upgrade_memory::Share;
use std::time::Duration;
use tidewater_engine::Client;
use tidewater_model::{Code, DbId, GroupId, Result};

/// It outlasts the time that an edge takes to learn that the store has stalled.
const LONGEST_WAIT: Duration = Duration::from_secs(20);
/// Checkpoints that are behind hold up the items of over this part of a chunk.
const CHUNK_PARTS: usize = 16;

/// An upgrade is given its share of memory.
pub type Given = Result<Option<Share>>;

impl Home<'_> {
    /// Whether an item of this size may be logged now, with a record of this cost. If not, it says why.
    pub(super) fn pass(
        &mut self,
        db: DbId,
        cost: u64,
        bytes: usize,
        holds_up_reads: bool,
    ) -> Result<(), &'static str> {
        let id = self.replica.id;
        // A leader that is handing over ships no more.
        if id == GroupId::CATALOG || !self.is_serving() || self.is_winding_down() {
            return Ok(());
        }
        if bytes > self.env.config.chunk_bytes / CHUNK_PARTS
            && (self.env.are_checkpoints_behind() || self.env.room.is_follower_behind(id))
        {
            return Err("the home's members are still writing earlier changes to their files");
        }
        if !holds_up_reads && self.outruns_its_move(db) {
            return Err("the database is being written faster than it can be moved");
        }
        let (backlog, queue) = (&mut self.leader.shipper.backlog, self.replica.buffer.queue_of(db));
        match backlog.has_room(queue, db, cost) || holds_up_reads && backlog.take_for_reads(cost) {
            true => Ok(()),
            false => Err("the lake is still taking earlier writes"),
        }
    }

    fn try_turn(
        &mut self,
        want: Want,
        call: Option<CallId>,
    ) -> Result<Option<Share>, &'static str> {
        match want {
            Want::Commit { db, cost, bytes, is_upgrade } => {
                let is_awaited = is_upgrade && (call.is_some() || self.leader.locks.queued(db) > 0);
                self.pass(db, cost, bytes, is_awaited).map(|()| None)
            }
            Want::Upgrade(_, bytes) => (self.env.upgrade_memory.take(bytes).map(Some))
                .ok_or("the database needs an upgrade, and other upgrades go first"),
        }
    }

    /// Carries on once there is room, which may be at once, or with an error if that takes too long.
    pub(super) fn in_turn(
        &mut self,
        want: Want,
        call: Option<CallId>,
        then: impl FnOnce(&mut Home<'_>, Given) + Send + 'static,
    ) {
        match self.try_turn(want, call) {
            Ok(share) => then(self, Ok(share)),
            Err(why) if self.leader.turns.is_full() => then(self, too_long(why)),
            Err(_) => {
                metrics::counter!("tidewater_writes_slowed_total").increment(1);
                let then: Then<Given> = Box::new(then);
                self.leader.turns.add(Turn { want, call, since: self.env.now.steady, then });
            }
        }
    }

    /// Room comes only in this step, so those that have waited get it before any newcomer.
    pub(super) fn give_turns(&mut self) {
        let leader = &mut *self.leader;
        leader.shipper.update_backlog(self.env, self.replica, &leader.log);
        for turn in self.leader.turns.take_all() {
            let given = match turn.call {
                Some(call) if self.env.callers.has_left(call) => Err(Client::has_gone()),
                _ if self.stopped().is_some() => too_long("the home has stopped"),
                Some(_) if self.yields_to_its_seal(turn.want.db()) => {
                    too_long("the database is about to move")
                }
                _ => match self.try_turn(turn.want, turn.call) {
                    Ok(share) => Ok(share),
                    Err(why) if self.env.since(turn.since) >= LONGEST_WAIT => too_long(why),
                    Err(_) => {
                        self.leader.locks.note_awaiting_turn(turn.want.db(), self.env.now.steady);
                        self.leader.turns.add(turn);
                        continue;
                    }
                },
            };
            (turn.then)(self, given);
        }
    }
}

fn too_long(why: &str) -> Given {
    metrics::counter!("tidewater_shed_requests_total").increment(1);
    Err(Code::Unavailable.error(format!("nothing was applied, as {why}: try again")))
}
