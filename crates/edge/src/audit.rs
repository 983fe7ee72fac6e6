//! Proves that a group's wanted members are whole, before any other member leaves.
//!
//! A copy can carry damage, and any member can have some that nobody has read yet. The member on
//! its way out may then hold the last sound page. So each member that stays checks all its files
//! and repairs them while that one can still lend to it, however long that takes.

use crate::env::Env;
use crate::group::Group;
use crate::peer::{Body, PeerMessage};
use rand::Rng;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::time::Duration;
use tidewater_model::NodeId;
use tidewater_replication::LogId;

/// An answer counts for this long after its question, since the member may lose its disk.
const ANSWER_LASTS: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Message {
    IsWhole(Question),
    /// A member that isn't says nothing.
    Whole(Question),
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Question {
    audit: u64,
    /// What the member must have applied: an empty replica has no damage either.
    applied: LogId,
    /// On the asker's clock.
    asked: Duration,
}

/// A leader's lasts from when it sees a voter that is not wanted until none is left.
pub struct Audit {
    question: Question,
    /// When the last question that each member answered was asked.
    answered: BTreeMap<NodeId, Duration>,
}

impl Audit {
    pub fn new(env: &mut Env, applied: LogId) -> Self {
        let question = Question { audit: env.random.random(), applied, asked: env.now.steady };
        Self { question, answered: BTreeMap::new() }
    }

    /// Whether a member that passes it has applied more than a log that ends here.
    pub fn is_beyond(&self, last: LogId) -> bool {
        self.question.applied.index > last.index
    }

    pub fn question(&self, env: &Env) -> Message {
        Message::IsWhole(Question { asked: env.now.steady, ..self.question })
    }

    /// The members that have just said that they are.
    pub fn whole(&mut self, env: &Env) -> Vec<NodeId> {
        self.answered.retain(|_, asked| env.since(*asked) < ANSWER_LASTS);
        self.answered.keys().copied().collect()
    }
}

impl Group {
    pub fn audit_successors(&mut self, env: &mut Env) {
        let id = self.replica.id;
        let Some(successors) = env.raft.successors(id).filter(|_| self.is_leading()) else {
            if self.audit.take().is_some() {
                env.raft.set_whole(id, Vec::new());
            }
            return;
        };
        let successors = successors.to_vec();
        let audit = self.audit.get_or_insert_with(|| Audit::new(env, self.replica.last_applied()));
        let (whole, message) = (audit.whole(env), audit.question(env));
        env.raft.set_whole(id, whole);
        successors.into_iter().for_each(|member| self.send_audit(env, member, message));
    }

    pub fn send_audit(&mut self, env: &mut Env, to: NodeId, message: Message) {
        match to == env.me() {
            true => self.receive_audit(env, to, message),
            false => env.send(to, PeerMessage::new(self.replica.id, Body::Audit(message))),
        }
    }

    pub fn receive_audit(&mut self, env: &mut Env, from: NodeId, message: Message) {
        match message {
            Message::IsWhole(question) => {
                let has_applied = self.replica.applied >= question.applied.index
                    && env.raft.shares_history(self.replica.id, question.applied);
                if has_applied && self.prove_whole(env) {
                    self.send_audit(env, from, Message::Whole(question));
                }
            }
            Message::Whole(Question { audit: id, asked, .. }) => {
                let for_room = self.copies.cramped.as_mut().map(|it| &mut it.audit);
                let mut audits = self.audit.iter_mut().chain(for_room);
                if let Some(audit) = audits.find(|it| it.question.audit == id) {
                    let latest = audit.answered.entry(from).or_default();
                    *latest = asked.max(*latest);
                }
            }
        }
    }
}
