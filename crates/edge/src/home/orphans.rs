//! Writes whose leader was deposed before it saw them commit.
//!
//! The node usually learns their fate as a follower, a moment later. So the client gets its reply,
//! or is sent to the new leader, and is rarely left with an unknown outcome.

use crate::env::{CallId, Env, Reply};
use std::collections::VecDeque;
use std::time::Duration;
use tidewater_model::home::Refusal;
use tidewater_model::{Code, GroupId};
use tidewater_replication::LogId;

const WAIT_FOR_OUTCOME: Duration = Duration::from_secs(2);

struct Orphan {
    entry: LogId,
    call: CallId,
    reply: Reply,
    since: Duration,
}

/// In the order of the log.
#[derive(Default)]
pub struct Orphans(VecDeque<Orphan>);

impl Orphans {
    pub fn adopt(&mut self, entry: LogId, call: CallId, reply: Reply, now: Duration) {
        self.0.push_back(Orphan { entry, call, reply, since: now });
    }

    /// Once an entry of a later term commits, what has not committed of an earlier one never will.
    pub fn committed(&mut self, env: &mut Env, group: GroupId, id: LogId) {
        while let Some(orphan) = self.0.pop_front_if(|o| o.entry == id || o.entry.term < id.term) {
            let reply = if orphan.entry == id { orphan.reply } else { Err(env.not_leader(group)) };
            env.reply(orphan.call, reply);
        }
    }

    pub fn expire(&mut self, env: &mut Env) {
        while let Some(orphan) =
            self.0.pop_front_if(|orphan| env.since(orphan.since) > WAIT_FOR_OUTCOME)
        {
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
