//! Makes calls wait, for a database's lock, the next upkeep or the next burst, and runs them again.

use super::Home;
use crate::env::CallId;
use crate::leader::{Call, Key, Latest, Lock, count_shed};
use tidewater_model::{Code, DbId, GroupId};

impl Home<'_> {
    /// For a database that is here.
    pub fn lock(&mut self, db: DbId) -> Lock<'_> {
        self.leader.locks.of(&self.replica.state, db)
    }

    /// For a database that is here.
    pub(super) fn latest(&mut self, db: DbId) -> &mut Latest {
        self.lock(db).latest()
    }

    pub(super) fn release(&mut self, key: Key) {
        self.leader.locks.release(key);
    }

    /// Holds a call until the database's lock is free.
    pub(super) fn enqueue(&mut self, db: DbId, call: Call) {
        let queued = self.lock(db).enqueue(call);
        self.refuse_unless(queued);
    }

    /// Holds a call until one of the database's slow reads has ended.
    pub(super) fn enqueue_read(&mut self, call: Call) {
        let queued = self.lock(call.db()).enqueue_read(call);
        self.refuse_unless(queued);
    }

    fn refuse_unless(&mut self, queued: Result<(), CallId>) {
        if let Err(call) = queued {
            let message = "too many requests are waiting for this database: try again later";
            self.refuse(call, Code::Unavailable.error(message));
        }
    }

    /// Runs queued calls in order, for as long as what they wait for stays free.
    pub(super) fn serve_freed(&mut self) {
        while let Some(db) = self.leader.locks.take_freed() {
            self.seal_if_waiting(db);
            for _ in 0..self.leader.locks.queued(db) {
                let Some(call) = self.leader.locks.dequeue(db) else { break };
                self.dispatch(call);
            }
        }
    }

    /// Drops what the leader knew of a database that has left or changed epoch, and runs its queue.
    pub fn forget_activity(&mut self, db: DbId) {
        self.leader.locks.forget(db).into_iter().for_each(|call| self.dispatch(call));
    }

    /// Tries a call again shortly. Once it has waited too long it is refused, for this reason.
    pub(super) fn park(&mut self, call: Call, reason: &str) {
        if let Err(call) = self.leader.parked.add(self.env, call) {
            self.refuse(call, Code::Unavailable.error(format!("{reason}: try again")));
        }
    }

    pub fn retry_parked(&mut self) {
        self.leader.parked.take_if(|_| true).into_iter().for_each(|call| self.dispatch(call));
    }

    /// Tries a call again in the next burst.
    pub(super) fn defer(&mut self, call: Call) {
        if let Err(call) = self.leader.deferred.add(self.env, call) {
            self.shed(call);
        }
    }

    pub fn serve_deferred(&mut self) {
        let deferred = self.leader.deferred.take(self.env.now.steady);
        deferred.into_iter().for_each(|call| self.dispatch(call));
    }

    /// Its calls are the cluster's own, so they don't give way to the load of the node's other groups.
    pub(super) fn is_catalog(&self) -> bool {
        self.replica.id == GroupId::CATALOG
    }

    pub(super) fn shed(&mut self, call: CallId) {
        self.refuse(call, count_shed());
    }
}
