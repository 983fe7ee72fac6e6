//! Stops SQL whose caller has gone. Such a caller was told nothing, so any outcome is a right one.
//!
//! But its client may then read to find out. So a write commits only while its caller's lease lasts.

use crate::core::Core;
use crate::env::{CallId, Reply};
use crate::staged;
use rustc_hash::{FxHashMap, FxHashSet};
use std::sync::Arc;
use std::time::Duration;
use tidewater_engine::Client;
use tidewater_model::home::GroupReply;
use tidewater_model::sql::TransactionId;
use tidewater_model::{Code, Error, GroupId};

#[derive(Default)]
pub(crate) struct Callers {
    gone: FxHashSet<CallId>,
    /// For calls that have run on another thread, and may be running now.
    slow: FxHashMap<CallId, (GroupId, Arc<Client>)>,
    /// When each ends, on the steady clock. A call that has none may commit at any time.
    leases: FxHashMap<CallId, Duration>,
}

impl Callers {
    pub fn has_left(&self, call: CallId) -> bool {
        self.gone.contains(&call)
    }

    pub fn have_any_left(&self) -> bool {
        !self.gone.is_empty()
    }

    /// For the very step that logs the call's commit. A caller that is still there sends it again.
    pub fn check_lease(&self, call: CallId, now: Duration) -> Result<(), Error> {
        if self.leases.get(&call).is_none_or(|ends| now < *ends) {
            return Ok(());
        }
        metrics::counter!("tidewater_lapsed_writes_total").increment(1);
        Err(Code::NotHome.error(
            "the write was not applied, as the node that passed it on has not been heard from: \
             send it again",
        ))
    }

    /// The client is told if the caller leaves.
    pub fn follow(&mut self, call: CallId, group: GroupId, client: Arc<Client>) {
        if self.has_left(call) {
            client.leave();
        }
        self.slow.insert(call, (group, client));
    }

    /// For a term that has ended. The next leader runs these calls again, in what is left of their time.
    pub fn stop_work_of(&self, group: GroupId) {
        self.slow.values().filter(|it| it.0 == group).for_each(|(_, client)| client.leave());
    }

    /// For a call whose write of this size has begun to be logged, and so counts as the log's.
    pub fn pass_on_memory(&self, call: CallId, bytes: usize) {
        self.slow.get(&call).inspect(|(_, client)| client.pass_on_memory(staged::COPIES * bytes));
    }

    /// For a call that has had its reply.
    pub fn forget(&mut self, call: CallId) {
        self.leases.remove(&call);
        if !self.gone.is_empty() || !self.slow.is_empty() {
            self.gone.remove(&call);
            self.slow.remove(&call);
        }
    }
}

impl Core {
    /// Must come before the call itself.
    pub fn start_lease(&mut self, call: CallId, ends: Duration) {
        self.env.callers.leases.insert(call, ends);
    }

    pub fn renew_lease(&mut self, call: CallId, ends: Duration) {
        self.env.callers.leases.entry(call).and_modify(|known| *known = ends.max(*known));
    }

    /// For a call that has had no reply yet. It still gets one, and may commit under its lease.
    pub fn caller_left(&mut self, call: CallId) {
        let callers = &mut self.env.callers;
        if callers.gone.insert(call) {
            metrics::counter!("tidewater_abandoned_requests_total").increment(1);
            callers.slow.get(&call).inspect(|(_, client)| client.leave());
        }
    }

    /// For the reply to a caller who has gone. Nobody can ever end a transaction that it left open.
    pub fn reply_unheard(&mut self, call: CallId, reply: &Reply) {
        self.env.callers.forget(call);
        let Some(id) = open_transaction(reply) else { return };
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
