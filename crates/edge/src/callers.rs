//! Stops SQL whose caller has gone. Such a caller was told nothing, so any outcome is a right one.

use crate::core::Core;
use crate::env::{CallId, Reply};
use rustc_hash::{FxHashMap, FxHashSet};
use std::sync::Arc;
use std::time::Duration;
use tidewater_engine::Client;
use tidewater_model::home::GroupReply;

const COUNT_EVERY: Duration = Duration::from_millis(50);

/// Has nothing on a call that is quick and whose caller stays, which is nearly every call.
#[derive(Default)]
pub(crate) struct Callers {
    gone: FxHashSet<CallId>,
    /// For calls that have run on another thread, and may be running now.
    slow: FxHashMap<CallId, Arc<Client>>,
    next_count: Duration,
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

    /// For a call that has had its reply.
    pub fn forget(&mut self, call: CallId) {
        if !self.gone.is_empty() || !self.slow.is_empty() {
            self.gone.remove(&call);
            self.slow.remove(&call);
        }
    }
}

impl Core {
    /// Says now and then that the shell should look for callers who have left.
    pub fn is_time_to_count_callers(&mut self) -> bool {
        let (now, next) = (self.env.now.steady, &mut self.env.callers.next_count);
        let is_time = now >= *next;
        if is_time {
            *next = now + COUNT_EVERY;
        }
        is_time
    }

    /// For a call that has had no reply yet. It still gets one, and may still commit.
    pub fn caller_left(&mut self, call: CallId) {
        let callers = &mut self.env.callers;
        if callers.gone.insert(call) {
            metrics::counter!("tidewater_abandoned_requests_total").increment(1);
            callers.slow.get(&call).inspect(|client| client.leave());
        }
    }

    /// Nobody can ever end a transaction whose id is in a reply that goes unheard.
    pub fn roll_back_if_unheard(&mut self, reply: &Reply, is_unheard: impl FnOnce() -> bool) {
        if let Ok(GroupReply::Sql(reply)) = reply
            && let Some(id) = reply.session.transaction
            && is_unheard()
        {
            for group in self.groups.values_mut() {
                if let Some(mut home) = group.home(&mut self.env) {
                    home.roll_back(id);
                }
            }
        }
    }
}
