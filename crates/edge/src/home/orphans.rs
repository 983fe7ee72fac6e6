//! Writes whose leader was deposed before it saw them commit.
//!
//! The node usually learns their fate as a follower, a moment later. So the client gets its reply,
//! or is sent to the new leader, and is rarely left with an unknown outcome. If the group may be an
//! old copy, its log proves nothing yet, so the reply waits until the group has been vouched for.

use crate::env::{CallId, Env, Reply};
use crate::leader::LONGEST_WAIT;
use std::collections::VecDeque;
use std::time::Duration;
use tidewater_model::home::Refusal;
use tidewater_model::{Code, GroupId};
use tidewater_replication::LogId;

/// A node that knows of no leader after this long is probably cut off.
const WAIT_FOR_A_LEADER: Duration = Duration::from_secs(2);

struct Orphan {
    entry: LogId,
    call: CallId,
    reply: Reply,
    since: Duration,
    /// The log has shown its fate, which `reply` now tells.
    is_settled: bool,
}

/// In the order of the log.
#[derive(Default)]
pub struct Orphans(VecDeque<Orphan>);

impl Orphans {
    pub fn adopt(&mut self, entry: LogId, call: CallId, reply: Reply, now: Duration) {
        self.0.push_back(Orphan { entry, call, reply, since: now, is_settled: false });
    }

    /// Once an entry of a later term commits, what has not committed of an earlier one never will.
    pub fn committed(&mut self, env: &mut Env, group: GroupId, id: LogId) {
        for orphan in self.0.iter_mut().filter(|orphan| !orphan.is_settled) {
            if orphan.entry.term < id.term {
                orphan.reply = Err(env.not_leader(group));
            } else if orphan.entry != id {
                break;
            }
            orphan.is_settled = true;
        }
        self.release(env, group);
    }

    fn release(&mut self, env: &mut Env, group: GroupId) {
        while let Some(orphan) =
            self.0.pop_front_if(|it| it.is_settled && env.raft.is_vouched(group))
        {
            env.reply(orphan.call, orphan.reply);
        }
    }

    pub fn upkeep(&mut self, env: &mut Env, group: GroupId) {
        self.release(env, group);
        let patience = env.raft.leader(group).map_or(WAIT_FOR_A_LEADER, |_| LONGEST_WAIT);
        while let Some(orphan) = self.0.pop_front_if(|it| env.since(it.since) > patience) {
            unknown(env, orphan.call);
        }
    }

    pub fn give_up(&mut self, env: &mut Env) {
        self.0.drain(..).for_each(|orphan| unknown(env, orphan.call));
    }
}

pub(super) fn unknown(env: &mut Env, call: CallId) {
    let message = "the home lost its majority before this write was committed, and it may still \
                   be: check before sending it again, or send it with an Idempotency-Key";
    env.reply(call, Err(Refusal::Failed(Code::OutcomeUnknown.error(message))));
}
