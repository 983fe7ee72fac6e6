//! Decides when the upgrades that are too large for memory run. A group runs one at a time.
//!
//! One that has to wait, for its turn, the disk or the lake, is listed as failed, so its database
//! serves at the version that it has. One that fails on the rows is from then on only rehearsed,
//! on a snapshot and without the lock, until a rehearsal gets further. So is an upgrade of any size
//! that took long to fail.

mod delivery;

use super::commit::Place;
use super::upgrades::Failure;
use super::{Call, Home};
use crate::env::Lane;
use crate::pages::{Fault, View};
use crate::scratch::ScratchFolder;
use delivery::Delivery;
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;
use tidewater_engine::{Allowance, Budget, Rewrite, Upgraded, Writes};
use tidewater_model::{DbId, Lsn, Version};
use tidewater_replication::Disk;

/// After a try that came to nothing, a database rests for this many times as long as it took.
const REST_FACTOR: u32 = 4;
const LEAST_REST: Duration = Duration::from_secs(1);
/// A healthy lake has taken a record by this age.
const LAKE_LAG: Duration = Duration::from_secs(30);

#[derive(Default)]
pub struct Rewrites {
    running: Option<Running>,
    waiting: BTreeMap<DbId, Waiting>,
}

#[derive(Clone, Copy)]
struct Waiting {
    until: Duration,
    next: Next,
}

#[derive(Clone, Copy, PartialEq)]
enum Next {
    Run,
    /// Unless the database is still at the LSN, and its app at the version, of the last failure.
    Rehearse(Option<(Lsn, Version)>),
}

/// The upgrade's result, and the pages that it ran on. Jobs share it, so that its files are never
/// deleted on the core's thread.
type Made = Arc<Mutex<Option<(Box<Rewrite>, View)>>>;

struct Running {
    place: Place,
    to: Version,
    began: Duration,
    made: Made,
    delivery: Option<Delivery>,
    /// The upgrade is called off once this is dropped.
    _wanted: Arc<()>,
}

/// How an upgrade's own thread ended.
enum Ran {
    /// It reached a later version, and has this many pages. Zero says that the versions before the
    /// one that fails are small enough for the usual way.
    Further(u32, Failure),
    Failed(Failure),
    Refused(String),
    Faulted(Fault),
}

impl Rewrites {
    /// Whether it is for these to upgrade the database.
    pub fn has(&self, db: DbId) -> bool {
        self.waiting.contains_key(&db) || self.running.as_ref().is_some_and(|it| it.place.db == db)
    }

    /// The LSN of the rows on which the last try failed, while the database rests after it.
    pub fn failed_at(&self, db: DbId) -> Option<Lsn> {
        match self.waiting.get(&db)?.next {
            Next::Rehearse(failed_at) => failed_at.map(|(lsn, _)| lsn),
            Next::Run => None,
        }
    }
}

impl Home<'_> {
    /// Takes over an upgrade that has turned out too large for memory, with its database's lock.
    pub(super) fn rewrite(&mut self, db: DbId, call: Option<Call>) {
        call.into_iter().for_each(|call| self.enqueue(db, call));
        let until = self.env.now.steady;
        if self.active(db).failed_upgrade {
            self.leader.rewrites.waiting.insert(db, Waiting { until, next: Next::Rehearse(None) });
            self.unlock(db);
        } else if self.leader.rewrites.running.is_some() {
            self.put_off(db, until, "another large database of its group goes first");
            self.unlock(db);
        } else {
            self.start_rewrite(db, false);
        }
    }

    /// Takes over an upgrade that has just failed, after holding the writers for long.
    pub(super) fn rehearse_from_now_on(&mut self, db: DbId) {
        let failed_at = (self.active(db).position.lsn, self.begin_work(db).newest);
        let (until, next) = (self.env.now.steady, Next::Rehearse(Some(failed_at)));
        self.leader.rewrites.waiting.entry(db).or_insert(Waiting { until, next });
    }

    pub(super) fn tend_rewrites(&mut self) {
        if let Some(running) = &self.leader.rewrites.running {
            if running.delivery.is_some() {
                self.deliver();
            }
            return;
        }
        let databases = &self.replica.state.databases;
        self.leader.rewrites.waiting.retain(|db, _| databases.contains_key(db));
        let mut due = Vec::from_iter(self.leader.rewrites.waiting.clone());
        due.retain(|(_, waiting)| waiting.until <= self.env.now.steady);
        due.sort_by_key(|(_, waiting)| waiting.until);
        for (db, Waiting { next, .. }) in due {
            if !self.active(db).failed_upgrade && self.active(db).lock.is_none() {
                self.leader.rewrites.waiting.remove(&db);
                continue;
            }
            let now = Some((self.active(db).position.lsn, self.begin_work(db).newest));
            let may_start = match next {
                Next::Run => self.obstacle(db).is_none() && self.try_lock(db),
                Next::Rehearse(failed_at) => failed_at != now && self.active(db).lock.is_none(),
            };
            if may_start {
                return self.start_rewrite(db, next != Next::Run);
            }
        }
    }

    /// Why it would be no use to hold the database's writers just now.
    fn obstacle(&self, db: DbId) -> Option<String> {
        let (database, now) = (&self.replica.state.databases[&db], self.replica.state.time);
        let needs_lake =
            self.app_of(db).is_some_and(|it| it.changes_data(database.identity.version));
        if needs_lake && self.replica.buffer.oldest().is_some_and(|time| now.since(time) > LAKE_LAG)
        {
            return Some("the lake is not taking the group's records".into());
        }
        let bytes = database.stored.bytes();
        if self.env.room.left_on_disk() < 2 * bytes {
            return Some(format!("the home's disk needs {} MiB free for it", (2 * bytes) >> 20));
        }
        self.lacks_room()
    }

    /// An upgrade gives way well before anyone's writes would be refused.
    fn lacks_room(&self) -> Option<String> {
        let margin = self.env.config.buffer_bytes / 8;
        let is_short = self.env.room.admit(self.replica.id, 0, margin).is_err();
        is_short.then(|| "a member's buffer or disk is nearly full".into())
    }

    /// The caller has taken the lock, unless it is a rehearsal.
    fn start_rewrite(&mut self, db: DbId, is_rehearsal: bool) {
        self.leader.rewrites.waiting.remove(&db);
        let (wanted, made) = (Arc::new(()), Made::default());
        let (place, to) = (self.next_place(db, true), self.begin_work(db).newest);
        let (began, watch) = (self.env.now.steady, Arc::downgrade(&wanted));
        self.leader.rewrites.running =
            Some(Running { place, to, began, made: made.clone(), delivery: None, _wanted: wanted });
        let mut view = match (self.obstacle(db), self.view(db)) {
            (None, Ok(view)) => view,
            (Some(why), _) => return self.rewrite_ran(Ran::Refused(why), is_rehearsal),
            (_, Err(fault)) => return self.rewrite_ran(Ran::Faulted(fault), is_rehearsal),
        };
        tracing::info!(%db, %to, is_rehearsal, "upgrading a large database");
        let scratch =
            ScratchFolder::new(self.env, self.replica.id, move || watch.strong_count() > 0);
        let (scratch, setting) = (Some(Arc::new(scratch) as _), self.setting(db));
        let allowance = Allowance { scratch, is_large: true, ..self.allowance() };
        let work = move |disk: &dyn Disk| {
            let mut pages = view.reader(disk);
            let context = setting.context(&mut pages, Writes::Allowed, Budget::Full);
            let upgraded = setting.engine.upgrade_within(context, to, &allowance);
            match (upgraded, pages.fault.take()) {
                (_, Some(fault)) => Ran::Faulted(fault),
                (Upgraded::Rewritten { rewrite, failure }, _) => {
                    let count = rewrite.pages.count();
                    drop(pages);
                    *made.lock() = (!is_rehearsal).then_some((rewrite, view));
                    Ran::Further(count, failure)
                }
                (Upgraded::Done { commit: Some(_), failure }, _) => Ran::Further(0, failure),
                (Upgraded::Done { failure, .. }, _) => Ran::Failed(failure),
                (Upgraded::Refused(error), _) => Ran::Refused(error.message),
                (Upgraded::OverBudget | Upgraded::TooLarge, _) => unreachable!("it had no limit"),
            }
        };
        self.spawn_in(Lane::Slow, None, work, move |home, ran| home.rewrite_ran(ran, is_rehearsal));
    }

    fn running(&mut self) -> &mut Running {
        self.leader.rewrites.running.as_mut().expect("it runs until it is ended, or its term is")
    }

    fn rewrite_ran(&mut self, ran: Ran, is_rehearsal: bool) {
        let db = self.running().place.db;
        if let Ran::Faulted(fault) = &ran {
            self.note_fault(db, fault);
        }
        if is_rehearsal {
            return self.end_rehearsal(ran);
        }
        match ran {
            Ran::Further(0, Some(failure)) => {
                let before = Version(failure.0.0 - 1);
                let (until, failed_at) = self.end_rewrite();
                self.leader.rewrites.waiting.insert(db, Waiting { until, next: failed_at });
                self.unlock(db);
                self.upgrade_slowly(db, before, None, Some(failure));
            }
            Ran::Further(count, failure) => {
                tracing::info!(%db, pages = count, "a large upgrade has run, and is being stored");
                self.running().delivery = Some(Delivery::new(count, failure));
                self.deliver();
            }
            Ran::Failed(failure) => self.finish_rewrite(failure),
            Ran::Refused(why) => self.abandon_rewrite(&why),
            Ran::Faulted(fault) => self.abandon_rewrite(&fault.to_string()),
        }
    }

    fn end_rehearsal(&mut self, ran: Ran) {
        let (db, now) = (self.running().place.db, self.env.now.steady);
        let (until, failed_at) = self.end_rewrite();
        let (until, next) = match ran {
            Ran::Further(..) => (now, Next::Run),
            Ran::Failed(failure) => {
                if self.find(db).is_ok() && self.active(db).lock.is_none() {
                    self.note_outcome(db, failure);
                }
                (until, failed_at)
            }
            // The database changes too fast for a snapshot to last.
            Ran::Faulted(Fault::Overtaken) => (until, Next::Run),
            Ran::Refused(_) | Ran::Faulted(_) => (until, Next::Rehearse(None)),
        };
        self.leader.rewrites.waiting.insert(db, Waiting { until, next });
    }

    /// Returns until when the database would have to rest, and what follows if its rows are to blame.
    fn end_rewrite(&mut self) -> (Duration, Next) {
        let running = self.leader.rewrites.running.take().expect("it is ended once");
        let rest = LEAST_REST.max(REST_FACTOR * self.env.since(running.began));
        let failed_at = (Lsn(running.place.position.lsn.0 - 1), running.to);
        self.env.spawn(Lane::Any, move |_| drop(running), |_, ()| {});
        (self.env.now.steady + rest, Next::Rehearse(Some(failed_at)))
    }

    /// The upgrade has gone as far as the rows allow.
    fn finish_rewrite(&mut self, failure: Failure) {
        let (db, to) = (self.running().place.db, self.running().to);
        let (until, _) = self.end_rewrite();
        if failure.is_some() {
            let next = Next::Rehearse(Some((self.active(db).position.lsn, to)));
            self.leader.rewrites.waiting.insert(db, Waiting { until, next });
        }
        self.note_outcome(db, failure);
        self.unlock(db);
        // A version may have come meanwhile.
        self.leader.sweep.restart();
    }

    /// The node is to blame, so the upgrade runs again later.
    fn abandon_rewrite(&mut self, why: &str) {
        let db = self.running().place.db;
        tracing::warn!(%db, why, "a large upgrade is put off");
        let (until, _) = self.end_rewrite();
        self.discard_rewritten(db);
        self.put_off(db, until, why);
        self.unlock(db);
    }

    fn put_off(&mut self, db: DbId, until: Duration, why: &str) {
        metrics::counter!("tidewater_large_upgrades_total", "outcome" => "put off").increment(1);
        self.leader.rewrites.waiting.insert(db, Waiting { until, next: Next::Run });
        let cause = format!("the upgrade is large, and starts again by itself: {why}");
        let next = self.active(db).version.next();
        self.note_outcome(db, Some((next, cause)));
    }
}
