//! Decides when the upgrades that are too large for memory run.
//!
//! One that has to wait, for another, the disk or the lake, is listed as failed, so its database
//! serves the clients that name a version that it has. Once a request needs it, it does without the
//! lake if it can. One that fails on the rows is from then on only rehearsed, on a snapshot and without
//! the lock, until a rehearsal gets further. So is an upgrade of any size that took long to fail.

mod delivery;
mod writes;

use super::Home;
use crate::env::JobKind;
use crate::leader::{Call, Delivery, Key, NextTry, PUT_OFF, Try, UpgradeFailure};
use crate::pages::Fault;
use crate::scratch::ScratchFolder;
use std::sync::Arc;
use std::time::Duration;
use tidewater_engine::{Allowance, Budget, Upgraded, Writes};
use tidewater_model::{DbId, Version};
use tidewater_replication::Disk;

/// A healthy lake has taken a record by this age.
const LAKE_LAG: Duration = Duration::from_secs(30);

/// How an upgrade's own thread ended.
enum Ending {
    /// It reached a later version, and has this many pages. Zero says that the versions before the
    /// one that fails are small enough for the usual way.
    Further(u32, UpgradeFailure),
    Failed(UpgradeFailure),
    Refused(String),
    Faulted(Fault),
}

impl Home<'_> {
    /// Takes over an upgrade that has turned out too large for memory, with its database's lock.
    pub(super) fn rewrite(&mut self, db: DbId, key: Key, call: Option<Call>) {
        let until = self.env.now.steady;
        if let Some(call) = call {
            self.leader.rewrites.ask_for(db, until);
            self.enqueue(db, call);
        }
        if self.latest(db).failed_upgrade {
            self.leader.rewrites.wait(db, until, NextTry::Rehearse(None));
            self.release(key);
        } else if self.leader.rewrites.running().is_some() {
            self.put_off(db, until, "another large database of its group goes first");
            self.release(key);
        } else {
            self.start_rewrite(db, Some(key));
        }
    }

    /// Takes over an upgrade that has just failed, after holding the writers for long. `newest` is the
    /// app's version then, unless the node was to blame.
    pub(super) fn rehearse_from_now_on(&mut self, db: DbId, newest: Option<Version>) {
        let failed_at = newest.map(|newest| (self.latest(db).position.lsn, newest));
        let (until, next) = (self.env.now.steady, NextTry::Rehearse(failed_at));
        self.leader.rewrites.wait_unless_waiting(db, until, next);
    }

    pub(super) fn tend_rewrites(&mut self) {
        if self.leader.rewrites.delivery().is_some() {
            return self.deliver();
        }
        self.start_due_write();
        if self.leader.rewrites.running().is_some() {
            return;
        }
        for (db, next) in self.leader.rewrites.due(&self.replica.state, self.env.now.steady) {
            if !self.latest(db).failed_upgrade && !self.lock(db).is_held() {
                self.leader.rewrites.forget(db);
                continue;
            }
            let now = Some((self.latest(db).position.lsn, self.begin_work(db).newest));
            let may_start = match next {
                NextTry::Run => self.obstacle(db).is_none() && !self.lock(db).is_held(),
                NextTry::Rehearse(failed_at) => {
                    failed_at != now && !self.lock(db).is_held() && !self.is_failure_held(db)
                }
            };
            if may_start {
                let key = (next == NextTry::Run).then(|| self.lock(db).take());
                return self.start_rewrite(db, key);
            }
        }
    }

    /// Whether an upgrade that a request has asked for waits for more than its turn.
    pub(super) fn is_upgrade_blocked(&mut self, db: DbId) -> bool {
        !self.may_buffer(db) || self.obstacle(db).is_some()
    }

    /// Why it would be no use to hold the database's writers just now.
    fn obstacle(&mut self, db: DbId) -> Option<String> {
        let may_buffer = self.may_buffer(db);
        let (database, now) = (&self.replica.state.databases[&db], self.replica.state.time);
        let needs_lake = !may_buffer
            && self.app_of(db).is_some_and(|it| it.changes_data(database.identity.version));
        if needs_lake && self.replica.buffer.oldest().is_some_and(|time| now.since(time) > LAKE_LAG)
        {
            return Some("the lake is not taking the group's records".into());
        }
        let bytes = database.stored.bytes();
        if self.env.room.left_on_disk() < 2 * bytes {
            return Some(format!("the home's disk needs {} MiB free for it", (2 * bytes) >> 20));
        }
        self.lacks_room(0)
    }

    /// Whether the upgrade's rows may wait in the buffer. That shortens the outage that everybody's
    /// writes can last, so it is only for one that a request needs.
    fn may_buffer(&mut self, db: DbId) -> bool {
        let needed = self.leader.rewrites.room_needed(db).copied();
        self.leader.rewrites.write().is_none()
            && needed.is_some_and(|bytes| self.lacks_room(bytes).is_none())
    }

    /// An upgrade gives way well before anyone's writes would be refused.
    fn lacks_room(&self, adding: u64) -> Option<String> {
        let margin = self.env.config.buffer_bytes / 8;
        let is_short = self.env.room.admit(self.replica.id, 0, margin + adding).is_err();
        is_short.then(|| "a member's buffer or disk is nearly full".into())
    }

    fn release_rewritten(&mut self) {
        let key = self.leader.rewrite_key.take().expect("only a rehearsal runs without the lock");
        self.release(key);
    }

    /// Without the lock, it is a rehearsal.
    fn start_rewrite(&mut self, db: DbId, key: Option<Key>) {
        let is_rehearsal = key.is_none();
        self.leader.rewrite_key = key;
        let (position, to) = (self.next_place(db, true).position, self.begin_work(db).newest);
        let (made, wanted) =
            self.leader.rewrites.start(Try { db, position, to, began: self.env.now.steady });
        let mut view = match (self.obstacle(db), self.view(db)) {
            (None, Ok(view)) => view,
            (Some(why), _) => return self.rewrite_ran(Ending::Refused(why), is_rehearsal),
            (_, Err(fault)) => return self.rewrite_ran(Ending::Faulted(fault), is_rehearsal),
        };
        tracing::info!(%db, %to, is_rehearsal, "upgrading a large database");
        let scratch =
            ScratchFolder::new(self.env, self.replica.id, move || wanted.strong_count() > 0);
        let (scratch, setting) = (Some(Arc::new(scratch) as _), self.setting(db));
        let allowance = Allowance { scratch, is_large: true, ..self.allowance_of(db) };
        let work = move |disk: &dyn Disk| {
            let mut pages = view.reader(disk);
            let context = setting.context(&mut pages, Writes::Allowed, Budget::Full);
            let upgraded = setting.engine.upgrade_within(context, to, &allowance);
            match (upgraded, pages.fault.take()) {
                (_, Some(fault)) => Ending::Faulted(fault),
                (Upgraded::Rewritten { rewrite, failure }, _) => {
                    let count = rewrite.pages.count();
                    drop(pages);
                    *made.lock() = (!is_rehearsal).then_some((rewrite, view));
                    Ending::Further(count, failure)
                }
                (Upgraded::Done { commit: Some(_), failure }, _) => Ending::Further(0, failure),
                (Upgraded::Done { failure, .. }, _) => Ending::Failed(failure),
                (Upgraded::Refused(error), _) => Ending::Refused(error.message),
                (Upgraded::OverBudget | Upgraded::TooLarge, _) => unreachable!("it had no limit"),
            }
        };
        self.spawn_in(JobKind::Slow, None, work, move |home, ran| {
            home.rewrite_ran(ran, is_rehearsal)
        });
    }

    fn running(&self) -> Try {
        self.leader.rewrites.running().expect("it runs until it is ended, or its term is")
    }

    fn rewrite_ran(&mut self, ran: Ending, is_rehearsal: bool) {
        let db = self.running().db;
        if let Ending::Faulted(fault) = &ran {
            self.note_fault(db, fault);
        }
        if is_rehearsal {
            return self.end_rehearsal(ran);
        }
        match ran {
            Ending::Further(0, Some(failure)) => {
                let before = Version(failure.0.0 - 1);
                let (until, failed_at) = self.leader.rewrites.end(self.env);
                self.leader.rewrites.wait(db, until, failed_at);
                self.release_rewritten();
                self.upgrade_slowly(db, before, None, Some(failure));
            }
            Ending::Further(count, failure) => {
                tracing::info!(%db, pages = count, "a large upgrade has run, and is being stored");
                self.leader.rewrites.begin_delivery(Delivery::new(count, failure));
                self.deliver();
            }
            Ending::Failed(failure) => self.finish_rewrite(failure),
            Ending::Refused(why) => self.abandon_rewrite(&why),
            Ending::Faulted(fault) => self.abandon_rewrite(&fault.to_string()),
        }
    }

    fn end_rehearsal(&mut self, ran: Ending) {
        let (db, now) = (self.running().db, self.env.now.steady);
        let (until, failed_at) = self.leader.rewrites.end(self.env);
        let (until, next) = match ran {
            Ending::Further(..) => (now, NextTry::Run),
            Ending::Failed(failure) => {
                if self.find(db).is_ok() && !self.lock(db).is_held() {
                    self.note_outcome(db, failure);
                    (until, failed_at)
                } else {
                    // It may still be listed as put off, and the lock's holder may write nothing.
                    (until, NextTry::Rehearse(None))
                }
            }
            // The database changes too fast for a snapshot to last.
            Ending::Faulted(Fault::Overtaken) => (until, NextTry::Run),
            Ending::Refused(_) | Ending::Faulted(_) => (until, NextTry::Rehearse(None)),
        };
        self.leader.rewrites.wait(db, until, next);
    }

    /// The upgrade has gone as far as the rows allow.
    fn finish_rewrite(&mut self, failure: UpgradeFailure) {
        let Try { db, to, .. } = self.running();
        self.leader.rewrites.note_upgraded(db);
        let (until, _) = self.leader.rewrites.end(self.env);
        if failure.is_some() {
            let next = NextTry::Rehearse(Some((self.latest(db).position.lsn, to)));
            self.leader.rewrites.wait(db, until, next);
        }
        self.note_outcome(db, failure);
        self.release_rewritten();
        // A version may have come meanwhile.
        self.leader.sweep.restart();
    }

    /// The node is to blame, so an upgrade runs again later.
    fn abandon_rewrite(&mut self, why: &str) {
        if self.leader.rewrites.write().is_some() {
            return self.end_large_write(Err(writes::rolled_back(why)));
        }
        let db = self.running().db;
        tracing::warn!(%db, why, "a large upgrade is put off");
        self.drop_buffered_parts();
        let (until, _) = self.leader.rewrites.end(self.env);
        self.discard_rewritten(db);
        self.put_off(db, until, why);
        self.release_rewritten();
    }

    fn put_off(&mut self, db: DbId, until: Duration, why: &str) {
        metrics::counter!("tidewater_large_upgrades_total", "outcome" => "put off").increment(1);
        self.leader.rewrites.wait(db, until, NextTry::Run);
        let cause = format!("{PUT_OFF}: {why}");
        let next = self.latest(db).version.next();
        self.note_outcome(db, Some((next, cause)));
    }
}
