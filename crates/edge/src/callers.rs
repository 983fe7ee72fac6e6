//! Stops SQL whose caller has gone. Such a caller was told nothing, so any outcome is a right one.

use crate::core::Core;
use crate::env::{CallId, Reply};
use crate::staged;
use rustc_hash::{FxHashMap, FxHashSet};
use std::sync::Arc;
use tidewater_engine::Client;
use tidewater_model::home::GroupReply;
use tidewater_model::sql::TransactionId;

/// Has nothing on a call that is quick and whose caller stays, which is nearly every call.
#[derive(Default)]
pub(crate) struct Callers {
    gone: FxHashSet<CallId>,
    /// For calls that have run on another thread, and may be running now.
    slow: FxHashMap<CallId, Arc<Client>>,
}

impl Callers {
    pub fn has_left(&self, call: CallId) -> bool {
        self.gone.contains(&call)
    }

    pub fn have_any_left(&self) -> bool {
        !self.gone.is_empty()
    }

    /// The client is told if the caller leaves.
    pub fn follow(&mut self, call: CallId, client: Arc<Client>) {
        if self.has_left(call) {
            client.leave();
        }
        self.slow.insert(call, client);
    }

    /// For a call whose write of this size has begun to be logged, and so counts as the log's.
    pub fn pass_on_memory(&self, call: CallId, bytes: usize) {
        self.slow.get(&call).inspect(|client| client.pass_on_memory(staged::COPIES * bytes));
    }

    /// For a call that has had its reply.
    pub fn forget(&mut self, call: CallId) {
        if !self.gone.is_empty() || !self.slow.is_empty() {
            self.gone.remove(&call);
            self.slow.remove(&call);
        }
    }
}

impl Core {
    /// For a call that has had no reply yet. It still gets one, and may still commit.
    pub fn caller_left(&mut self, call: CallId) {
        let callers = &mut self.env.callers;
        if callers.gone.insert(call) {
            metrics::counter!("tidewater_abandoned_requests_total").increment(1);
            callers.slow.get(&call).inspect(|client| client.leave());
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
