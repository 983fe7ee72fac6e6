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
    /// On the leader's clock.
    asked: Duration,
}

/// A leader's audit, from when it sees a voter that is not wanted until none is left.
pub struct Audit {
    question: Question,
    /// When the last question that each member answered was asked.
    answered: BTreeMap<NodeId, Duration>,
}

impl Group {
    pub fn audit_successors(&mut self, env: &mut Env) {
        let (id, asked) = (self.replica.id, env.now.steady);
        let Some(successors) = env.raft.successors(id).filter(|_| self.is_leading()) else {
            if self.audit.take().is_some() {
                env.raft.set_whole(id, Vec::new());
            }
            return;
        };
        let successors = successors.to_vec();
        let audit = self.audit.get_or_insert_with(|| Audit {
            question: Question {
                audit: env.random.random(),
                applied: self.replica.last_applied(),
                asked,
            },
            answered: BTreeMap::new(),
        });
        audit.answered.retain(|_, asked| env.since(*asked) < ANSWER_LASTS);
        env.raft.set_whole(id, audit.answered.keys().copied().collect());
        let message = Message::IsWhole(Question { asked, ..audit.question });
        successors.into_iter().for_each(|member| self.send_audit(env, member, message));
    }

    fn send_audit(&mut self, env: &mut Env, to: NodeId, message: Message) {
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
                if let Some(audit) = self.audit.as_mut().filter(|it| it.question.audit == id) {
                    let latest = audit.answered.entry(from).or_default();
                    *latest = asked.max(*latest);
                }
            }
        }
    }
}
