//! The watches that other nodes keep on this group's databases. See [`tidewater_model::follow`].
//!
//! A watch holds no records, only the LSN up to which it has had news of each database. So one that
//! is never asked for its news costs no more memory as time passes, and no writer waits for it.

use crate::env::CallId;
use rustc_hash::FxHashMap;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;
use tidewater_model::follow::WatchId;
use tidewater_model::planted::planted;
use tidewater_model::{DbId, Lsn};

/// A call that has had no news for this long is answered all the same.
const LONGEST_WAIT: Duration = Duration::from_secs(2);
/// A watch ends once nobody has waited on it for this long.
const LIFE: Duration = Duration::from_secs(10);
/// Each node has one, and perhaps a few that it has given up. Past this, the oldest is lost.
const MOST_WATCHES: usize = 4096;

#[derive(Default)]
pub struct Watches {
    all: BTreeMap<WatchId, Watch>,
    /// How many versions the group had when that was last looked at.
    versions: usize,
}

#[derive(Default)]
struct Watch {
    told: FxHashMap<DbId, Lsn>,
    /// Those that may have news.
    stirred: BTreeSet<DbId>,
    edits: u64,
    waits: u64,
    waiting: Option<CallId>,
    last_asked: Duration,
}

/// A call that is to be answered now, with the LSN after which each database's news begins.
pub struct NewsDue {
    pub watch: WatchId,
    pub call: CallId,
    pub databases: Vec<(DbId, Lsn)>,
}

impl Watches {
    pub fn is_empty(&self) -> bool {
        self.all.is_empty()
    }

    pub fn open(&mut self, id: WatchId, now: Duration) -> Option<CallId> {
        self.all.insert(id, Watch { last_asked: now, ..Watch::default() });
        (self.all.len() > MOST_WATCHES).then(|| self.all.pop_first()?.1.waiting)?
    }

    /// Says whether the watch is still there. An edit that comes again changes nothing.
    pub fn edit(&mut self, id: WatchId, number: u64, databases: &[(DbId, Option<Lsn>)]) -> bool {
        let Some(watch) = self.all.get_mut(&id) else { return false };
        if number != watch.edits {
            return number < watch.edits;
        }
        watch.edits += 1;
        for &(db, after) in databases {
            watch.set(db, after);
            watch.stirred.extend(after.map(|_| db));
        }
        true
    }

    /// Holds the call, unless the watch is gone or its caller may have missed some news.
    pub fn wait(&mut self, id: WatchId, number: u64, call: CallId, now: Duration) -> bool {
        let is_next = |it: &&mut Watch| {
            it.waiting.is_none() && (it.waits == number || planted("overlook-lost-news"))
        };
        let Some(watch) = self.all.get_mut(&id).filter(is_next) else { return false };
        (watch.waits, watch.waiting, watch.last_asked) = (number + 1, Some(call), now);
        true
    }

    pub fn stir(&mut self, db: DbId) {
        for watch in self.all.values_mut().filter(|watch| watch.told.contains_key(&db)) {
            watch.stirred.insert(db);
        }
    }

    /// A release may retire the version of any follower.
    pub fn note_versions(&mut self, count: usize) {
        if std::mem::replace(&mut self.versions, count) != count {
            self.all.values_mut().for_each(|it| it.stirred.extend(it.told.keys()));
        }
    }

    pub fn take_due(&mut self, now: Duration) -> Vec<NewsDue> {
        let due = |(id, watch): (&WatchId, &mut Watch)| {
            let is_due = !watch.stirred.is_empty() || watch.last_asked + LONGEST_WAIT <= now;
            let call = watch.waiting.take_if(|_| is_due)?;
            let stirred = std::mem::take(&mut watch.stirred).into_iter();
            let databases = stirred.map(|db| (db, watch.told[&db])).collect();
            Some(NewsDue { watch: *id, call, databases })
        };
        self.all.iter_mut().filter_map(due).collect()
    }

    pub fn note_told(&mut self, id: WatchId, db: DbId, last: Option<Lsn>) {
        self.all.get_mut(&id).expect("its news was due").set(db, last);
    }

    pub fn forget_unused(&mut self, now: Duration) {
        self.all.retain(|_, watch| watch.waiting.is_some() || now < watch.last_asked + LIFE);
    }

    pub fn waiting_calls(&self) -> impl Iterator<Item = CallId> {
        self.all.values().filter_map(|watch| watch.waiting)
    }
}

impl Watch {
    fn set(&mut self, db: DbId, told: Option<Lsn>) {
        self.stirred.remove(&db);
        match told {
            Some(lsn) => self.told.insert(db, lsn),
            None => self.told.remove(&db),
        };
    }
}
