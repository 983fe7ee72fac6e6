//! Takes calls at any rate, and begins only a burst's worth at a time.
//!
//! During an [overload](crate::overload), each database's newest call goes first, and one that has passed
//! its deadline is refused before any of it has run. No stream's calls can change places by that, since
//! a stream has one call out at a time.

use crate::core::Core;
use crate::env::CallId;
use crate::fair_queue::{FairQueue, Share};
use crate::group::Group;
use crate::overload::Overload;
use crate::tally::Tally;
use std::collections::BTreeMap;
use std::time::Duration;
use tidewater_model::follow::Follow;
use tidewater_model::home::{GroupCall, Refusal, overloaded};
use tidewater_model::planted::planted;
use tidewater_model::sql::Access;
use tidewater_model::{GroupId, NodeId};

/// So many calls leave the queue before it is asked again whether their quotas have room.
const CALLS_IN_A_STEP: usize = 16;
/// During an overload every burst is full, and a light database's request passes through a dozen. So each
/// takes only a part of its calls. That halves such a wait, and costs an eighth of the calls that are run.
const PARTS_OF_A_BURST: usize = 3;
const FORGET_EVERY: Duration = Duration::from_secs(1);

type Queued = (CallId, NodeId, GroupId, GroupCall);

pub(crate) struct Queue {
    /// What has come in this burst. As a rule it all begins at once, and needs no order.
    arrived: Vec<Queued>,
    /// The calls that wait for a later burst.
    waiting: FairQueue<Queued>,
    /// How many those are, as of each loop's last burst.
    lengths: Tally,
    overload: Overload,
    forgot: Duration,
}

impl Queue {
    pub fn new(lengths: Tally) -> Self {
        let (arrived, overload, forgot) = Default::default();
        Self { arrived, waiting: FairQueue::new(), lengths, overload, forgot }
    }

    pub fn is_empty(&self) -> bool {
        self.arrived.is_empty() && self.waiting.is_empty()
    }

    fn fits_in(&self, burst_calls: usize) -> bool {
        self.waiting.is_empty() && self.arrived.len() <= burst_calls
    }

    fn hold(&mut self, call: Queued) {
        self.waiting.push(share_of(&call), call, self.overload.clock());
    }
}

impl Core {
    /// The call begins in [`Core::begin_new_calls`] or [`Core::take_outputs`]. If too many have come,
    /// databases take turns.
    pub fn queue_call(&mut self, id: CallId, from: NodeId, group: GroupId, what: GroupCall) {
        self.queue.arrived.push((id, from, group, what));
    }

    /// Begins the queued calls before the burst ends, unless they have to take turns.
    pub fn begin_new_calls(&mut self) {
        if !self.queue.is_empty() && self.queue.fits_in(self.env.config.burst_calls) {
            self.begin_queued_calls();
        }
    }

    pub(crate) fn begin_queued_calls(&mut self) {
        let fits = self.queue.fits_in(self.env.config.burst_calls);
        let mut calls = std::mem::take(&mut self.queue.arrived);
        if fits {
            self.begin_while_quotas_last(&mut calls);
        } else {
            self.take_in(&mut calls);
            self.refuse_overdue();
            self.begin_in_turns(&mut calls);
        }
        self.queue.arrived = calls;
        self.queue.lengths.set(self.queue.waiting.len() as u64);
    }

    fn begin_while_quotas_last(&mut self, calls: &mut Vec<Queued>) {
        self.warm(calls);
        let mut left = Vec::new();
        for call in calls.drain(..) {
            match has_quota(&mut self.groups, &call, self.env.now.steady) {
                true => self.group_call(call.0, call.1, call.2, call.3),
                false => left.push(call),
            }
        }
        if !left.is_empty() {
            self.take_in(&mut left);
        }
    }

    fn take_in(&mut self, calls: &mut Vec<Queued>) {
        metrics::counter!("tidewater_full_turns_total").increment(1);
        let (queue, now) = (&mut self.queue, self.env.now.steady);
        let lengths = [queue.waiting.len(), queue.lengths.total() as usize];
        queue.overload.begin_burst(now, lengths, &self.env.config.overload);
        if now >= queue.forgot + FORGET_EVERY {
            queue.forgot = now;
            queue.waiting.forget_idle();
        }
        calls.drain(..).for_each(|call| queue.hold(call));
    }

    fn refuse_overdue(&mut self) {
        let Queue { waiting, overload, .. } = &mut self.queue;
        let Some([clients, listeners]) = overload.deadlines_if_due(&self.env.config.overload)
        else {
            return;
        };
        let overdue = waiting.take_overdue(|share, came| {
            let deadline = if let Share::Clients(_) = share { clients } else { listeners };
            overload.clock() > came + deadline
        });
        if !overdue.is_empty() {
            overload.prolong();
            metrics::counter!("tidewater_shed_requests_total").increment(overdue.len() as u64);
        }
        for (id, ..) in overdue {
            self.env.reply(id, Err(Refusal::Failed(overloaded())));
        }
    }

    fn begin_in_turns(&mut self, step: &mut Vec<Queued>) {
        // What has begun already has the first claim on the quotas.
        for group in self.groups.values_mut() {
            group.home(&mut self.env).iter_mut().for_each(|home| home.serve_deferred());
        }
        let parts = if self.queue.overload.is_on() { PARTS_OF_A_BURST } else { 1 };
        let (now, most, mut begun) =
            (self.env.now.steady, self.env.config.burst_calls.div_ceil(parts), 0);
        loop {
            let Queue { waiting, overload, .. } = &mut self.queue;
            let next = || waiting.pop(overload.is_on(), |it| has_quota(&mut self.groups, it, now));
            step.extend(std::iter::from_fn(next).take(CALLS_IN_A_STEP.min(most - begun)));
            if step.is_empty() {
                waiting.end_burst();
                return overload.end_burst(begun);
            }
            begun += step.len();
            self.warm(step);
            step.drain(..)
                .for_each(|(id, from, group, what)| self.group_call(id, from, group, what));
        }
    }

    /// Draws what these calls will read first into the CPU's cache, and changes nothing. A call
    /// that runs alone waits for memory a dozen times in a row. Here, all of them wait together.
    fn warm(&self, calls: &[Queued]) {
        if calls.len() < 2 {
            return;
        }
        let view = |(_, _, group, call): &Queued| match call {
            GroupCall::Sql { db, .. } => self.groups.get(group)?.leader()?.warm(*db),
            _ => None,
        };
        let views: Vec<_> = calls.iter().filter_map(view).collect();
        views.iter().for_each(|view| view.warm_first_pages());
    }
}

/// Whether the burst has time left for the call's database.
fn has_quota(groups: &mut BTreeMap<GroupId, Group>, call: &Queued, now: Duration) -> bool {
    let (_, _, group, GroupCall::Sql { db, .. }) = call else { return true };
    groups.get_mut(group).and_then(Group::leader_mut).is_none_or(|it| it.quota.has_room(*db, now))
}

/// The cluster's own calls have none, so that no app's load can hold them up. Nor has an open
/// transaction, since it may hold the lock that others need.
fn share_of((_, _, group, call): &Queued) -> Option<Share> {
    match call {
        _ if *group == GroupId::CATALOG => None,
        GroupCall::Sql { db, request, .. } => {
            let is_clients = matches!(request.access, Access::ReadOnly | Access::ReadWrite);
            let is_new = request.session.transaction.is_none() || planted("shed-a-transaction");
            (is_clients && is_new).then_some(Share::Clients(*db))
        }
        GroupCall::Follow(Follow::Stand { db, .. } | Follow::Read { db, .. }) => {
            Some(Share::Listeners(*db))
        }
        _ => None,
    }
}
