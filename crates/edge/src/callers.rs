//! The table of calls that have had no reply yet, and what is known of each one's caller.
//!
//! SQL whose caller has gone is stopped. Such a caller was told nothing, so any outcome is a right one.
//! But its client may then read to find out. So a write commits only while its caller's lease lasts.

use crate::core::Core;
use crate::env::{CallId, Reply};
use crate::staged;
use rustc_hash::FxHashMap;
use std::sync::{Arc, Weak};
use std::time::Duration;
use tidewater_engine::Client;
use tidewater_model::home::GroupReply;
use tidewater_model::sql::TransactionId;
use tidewater_model::{Code, Error, GroupId};

#[derive(Default)]
pub(crate) struct Callers {
    waiting: FxHashMap<CallId, Waiting>,
    /// How many of their callers have gone.
    gone: usize,
}

#[derive(Default)]
struct Waiting {
    /// On the steady clock. A call that has no lease may commit at any time.
    lease_ends: Option<Duration>,
    has_left: bool,
    /// Set once it has run on another thread, where it may be running now.
    slow: Option<SlowCall>,
}

pub(crate) struct SlowCall {
    pub client: Arc<Client>,
    pub group: GroupId,
    pub may_write: bool,
}

impl Callers {
    pub fn has_left(&self, call: CallId) -> bool {
        self.have_any_left() && self.waiting.get(&call).is_some_and(|it| it.has_left)
    }

    pub fn have_any_left(&self) -> bool {
        self.gone > 0
    }

    /// For the very step that logs the call's commit. A caller that is still there sends it again.
    pub fn check_lease(&self, call: CallId, now: Duration) -> Result<(), Error> {
        if self.waiting.get(&call).and_then(|it| it.lease_ends).is_none_or(|ends| now < ends) {
            return Ok(());
        }
        metrics::counter!("tidewater_lapsed_writes_total").increment(1);
        Err(Code::NotHome.error(
            "the write was not applied, as the node that passed it on has not been heard from: \
             send it again",
        ))
    }

    /// The client is told if the caller leaves.
    pub fn follow(&mut self, call: CallId, slow: SlowCall) {
        if self.has_left(call) {
            slow.client.leave();
        }
        self.waiting.entry(call).or_default().slow = Some(slow);
    }

    fn slow_calls(&self) -> impl Iterator<Item = &SlowCall> {
        self.waiting.values().flat_map(|it| &it.slow)
    }

    /// For a term that has ended. Its SQL would only use up the time that the next leader can give it.
    pub fn stop_all_of(&self, group: GroupId) {
        self.slow_calls().filter(|it| it.group == group).for_each(|it| it.client.leave());
    }

    /// For a call whose write of this size has begun to be logged, and so counts as the log's.
    pub fn pass_on_memory(&self, call: CallId, bytes: usize) {
        let slow = self.waiting.get(&call).and_then(|it| it.slow.as_ref());
        slow.inspect(|it| it.client.pass_on_memory(staged::COPIES * bytes));
    }

    /// For a call that has had its reply.
    pub fn forget(&mut self, call: CallId) {
        self.gone -= usize::from(self.waiting.remove(&call).is_some_and(|it| it.has_left));
    }
}

impl Core {
    /// One for each call that may write on another thread, which dies once that has had its reply.
    pub fn slow_writes(&self) -> Vec<Weak<Client>> {
        let writes = self.env.callers.slow_calls().filter(|it| it.may_write);
        writes.map(|it| Arc::downgrade(&it.client)).collect()
    }

    /// Must come before the call itself.
    pub fn start_lease(&mut self, call: CallId, ends: Duration) {
        self.env.callers.waiting.entry(call).or_default().lease_ends = Some(ends);
    }

    pub fn renew_lease(&mut self, call: CallId, ends: Duration) {
        if let Some(waiting) = self.env.callers.waiting.get_mut(&call) {
            waiting.lease_ends = waiting.lease_ends.map(|known| known.max(ends));
        }
    }

    /// For a call that has a lease. It still gets one, and may commit under its lease.
    pub fn caller_left(&mut self, call: CallId) {
        let callers = &mut self.env.callers;
        let Some(waiting) = callers.waiting.get_mut(&call) else { return };
        if !std::mem::replace(&mut waiting.has_left, true) {
            callers.gone += 1;
            metrics::counter!("tidewater_abandoned_requests_total").increment(1);
            waiting.slow.as_ref().inspect(|it| it.client.leave());
        }
    }

    /// For the reply to a caller who has gone. Nobody can ever end a transaction that it left open.
    pub fn reply_unheard(&mut self, reply: &Reply) {
        let Some(id) = open_transaction(reply) else { return };
        self.env.wants_burst = true;
        for group in self.groups.values_mut() {
            if let Some(home) = group.home(&mut self.env) {
                home.leader.locks.roll_back(id);
            }
        }
    }
}

pub(crate) fn open_transaction(reply: &Reply) -> Option<TransactionId> {
    let Ok(GroupReply::Sql(reply)) = reply else { return None };
    reply.session.transaction
}
