//! Takes the members' asks one at a time.
//!
//! Lending shares a thread with checkpoints, so that the files hold still. A group has one job in line
//! there, and a short queue with no repeats behind it. So no member can starve another's checkpoints.

use super::{Message, Need};
use crate::env::{Env, JobKind};
use crate::group::Group;
use crate::peer::{Body, PeerMessage};
use std::collections::VecDeque;
use tidewater_model::NodeId;
use tidewater_replication::Disk;

/// Further asks are dropped, and their members repeat them.
const MOST_QUEUED: usize = 2 * super::ASKED_AT_ONCE;

#[derive(Default)]
pub(super) struct Lending {
    queued: VecDeque<(NodeId, Message)>,
    /// What the job that is running lends, and to whom.
    running: Option<(NodeId, Option<Need>)>,
}

/// Reads what was asked for, on a thread that may block.
pub(super) type Loan = Box<dyn FnOnce(&dyn Disk) -> Option<Message> + Send>;

impl Lending {
    /// A repeat takes the place of the earlier ask, since it names a later revision.
    pub fn queue(&mut self, from: NodeId, want: Message) {
        let ask = (from, want.need());
        if let Some(earlier) = self.queued.iter_mut().find(|it| (it.0, it.1.need()) == ask) {
            earlier.1 = want;
        } else if self.queued.len() < MOST_QUEUED && self.running != Some(ask) {
            self.queued.push_back((from, want));
        }
    }
}

impl Group {
    pub(super) fn lend_next(&mut self, env: &mut Env) {
        while self.repairs.lending.running.is_none()
            && let Some((to, want)) = self.repairs.lending.queued.pop_front()
        {
            let need = want.need();
            let loan = match want {
                Message::WantPages { file, span, revision } => {
                    self.loan_of_pages(file, span, revision)
                }
                Message::WantRecords { queue, numbers } => self.loan_of_records(queue, numbers),
                _ => None,
            };
            if let Some(loan) = loan {
                self.repairs.lending.running = Some((to, need));
                self.lend(env, to, loan);
            }
        }
    }

    fn lend(&self, env: &mut Env, to: NodeId, loan: Loan) {
        let (id, applied) = (self.replica.id, self.replica.last_applied());
        env.spawn_for(self.key(), JobKind::Files, loan, move |group, env, message| {
            group.repairs.lending.running = None;
            match message {
                Some(message) if to == env.me() => group.receive_repair(env, to, applied, message),
                // The member asks on a timer, and can't know that its answer is still on a narrow link.
                Some(message)
                    if message.load(id).is_none_or(|it| !env.on_their_way.contains(&it)) =>
                {
                    env.send(to, PeerMessage::new(id, Body::Repair { applied, message }))
                }
                _ => {}
            }
            group.lend_next(env);
        });
    }
}
