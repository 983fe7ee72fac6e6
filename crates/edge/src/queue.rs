//! Takes calls at any rate, and begins only a burst's worth at a time.

use crate::core::Core;
use crate::env::CallId;
use crate::fair_queue::FairQueue;
use crate::leader::count_shed;
use tidewater_model::follow::Follow;
use tidewater_model::home::{GroupCall, Refusal};
use tidewater_model::{DbId, GroupId, NodeId};

type Queued = (CallId, NodeId, GroupId, GroupCall);

pub(crate) struct Queue {
    /// What has come in this burst. As a rule it all begins at once, and needs no order.
    arrived: Vec<Queued>,
    /// The calls that wait for a later burst.
    waiting: FairQueue<Queued>,
}

impl Queue {
    pub fn new() -> Self {
        Self { arrived: Vec::new(), waiting: FairQueue::new() }
    }

    pub fn is_empty(&self) -> bool {
        self.arrived.is_empty() && self.waiting.is_empty()
    }
}

impl Core {
    /// The call begins in [`Core::take_outputs`]. If too many have come, databases take turns.
    pub fn queue_call(&mut self, id: CallId, from: NodeId, group: GroupId, what: GroupCall) {
        self.queue.arrived.push((id, from, group, what));
    }

    pub(crate) fn begin_queued_calls(&mut self) {
        let (mut calls, waiting) =
            (std::mem::take(&mut self.queue.arrived), &mut self.queue.waiting);
        let (now, most) = (self.env.now.steady, self.env.config.burst_calls);
        if !waiting.is_empty() || calls.len() > most {
            metrics::counter!("tidewater_full_turns_total").increment(1);
            for (id, ..) in waiting.sweep(now) {
                self.env.reply(id, Err(Refusal::Failed(count_shed())));
            }
            calls.drain(..).for_each(|call| waiting.push(charged_to(&call.3), call, now));
            calls.extend(std::iter::from_fn(|| waiting.pop()).take(most));
        }
        if calls.len() > 1 {
            self.warm(&calls);
        }
        calls.drain(..).for_each(|(id, from, group, what)| self.group_call(id, from, group, what));
        self.queue.arrived = calls;
    }

    /// Draws what these calls will read first into the CPU's cache, and changes nothing. A call
    /// that runs alone waits for memory a dozen times in a row. Here, all of them wait together.
    fn warm(&self, calls: &[Queued]) {
        let view = |(_, _, group, call): &Queued| match call {
            GroupCall::Sql { db, .. } => self.groups.get(group)?.leader()?.warm(*db),
            _ => None,
        };
        let views: Vec<_> = calls.iter().filter_map(view).collect();
        views.iter().for_each(|view| view.warm_first_pages());
    }
}

/// An open transaction is not made to wait, since it may hold the lock that others need.
fn charged_to(call: &GroupCall) -> Option<DbId> {
    match call {
        GroupCall::Sql { db, request, .. } if request.session.transaction.is_none() => Some(*db),
        GroupCall::Follow(Follow::Stand { db, .. } | Follow::Read { db, .. }) => Some(*db),
        _ => None,
    }
}
