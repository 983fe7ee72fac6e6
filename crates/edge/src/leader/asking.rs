//! Asks a group's members for [memory](crate::log_memory) before a large write is logged.
//!
//! Every leader asks one member after another, in the order of their ids. So no two writes can each have the
//! room that the other waits for. A member that doesn't answer is not waited for.

use crate::env::Env;
use crate::peer::{Body, PeerMessage};
use std::collections::BTreeMap;
use std::time::Duration;
use tidewater_model::updates::Since;
use tidewater_model::{GroupId, NodeId};

const SILENCE: Duration = Duration::from_secs(1);
/// It leaves time to log the write before its client gives up.
const LONGEST_WAIT: Duration = Duration::from_secs(40);

#[derive(Default)]
pub struct Asking {
    /// By the ids of their items.
    writes: BTreeMap<u64, Write>,
    /// When each member was first asked since its last answer.
    unanswered_since: BTreeMap<NodeId, Duration>,
}

struct Write {
    bytes: Since<5, u64>,
    since: Duration,
    /// The members that have been asked, and whether each has room.
    asked: BTreeMap<NodeId, bool>,
    may_begin: bool,
}

impl Asking {
    pub fn add(&mut self, id: u64, bytes: Since<5, u64>, now: Duration) {
        self.writes
            .insert(id, Write { bytes, since: now, asked: BTreeMap::new(), may_begin: false });
    }

    pub fn remove(&mut self, id: u64) {
        self.writes.remove(&id);
    }

    pub fn must_wait(&self, id: u64) -> bool {
        self.writes.get(&id).is_some_and(|it| !it.may_begin)
    }

    pub fn is_overdue(&self, id: u64, now: Duration) -> bool {
        self.writes.get(&id).is_some_and(|it| !it.may_begin && now > it.since + LONGEST_WAIT)
    }

    pub fn note_answer(&mut self, member: NodeId, id: u64, has_room: bool) {
        self.unanswered_since.remove(&member);
        let asked = self.writes.get_mut(&id).and_then(|it| it.asked.get_mut(&member));
        asked.into_iter().for_each(|it| *it |= has_room);
    }

    /// Asks the members whose turn has come. With `again`, it also repeats the earlier requests.
    pub fn go_on(&mut self, env: &mut Env, group: GroupId, again: bool) {
        let now = env.now.steady;
        for (&id, write) in self.writes.iter_mut().filter(|(_, it)| again || !it.may_begin) {
            let mut members = [env.peers(group), vec![env.me()]].concat();
            members.sort_unstable();
            let may_begin = write.may_begin;
            write.may_begin |= members.into_iter().all(|member| {
                if member == env.me() {
                    return env.ask_for_memory((group, id), *write.bytes) || may_begin;
                }
                if again || !write.asked.contains_key(&member) {
                    self.unanswered_since.entry(member).or_insert(now);
                    let request = Body::WantsMemory(write.bytes.map(|bytes| (id, bytes)));
                    env.send(member, PeerMessage::new(group, request));
                }
                let is_silent =
                    self.unanswered_since.get(&member).is_some_and(|it| now > *it + SILENCE);
                *write.asked.entry(member).or_default() || is_silent || may_begin
            });
        }
    }
}
