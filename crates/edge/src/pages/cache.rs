//! A leader's views of the databases that it has used lately.

use super::{Extent, Fetched, Hint, Lasting, View};
use rustc_hash::FxHashMap;
use std::collections::VecDeque;
use tidewater_model::DbId;

/// A view with no more committed changes than this beyond its file is cheap to load again.
const CHEAP_REPLAY: u64 = 4;
/// A view that is larger than this takes too long to free on the loop.
const SMALL_VIEW_BYTES: u64 = 512 << 10;
/// Hints are drawn from this many uses of views, with this many blocks for each at most, and in all.
const SAMPLED_USES: usize = 64;
const HINTS_FOR_A_USE: usize = 64;
const HINTS: usize = 512;

#[derive(Default)]
pub struct Cache {
    views: FxHashMap<DbId, Cached>,
    /// Every cached database, from the clock's hand on. One that was removed stays until the hand comes.
    ring: VecDeque<(DbId, u64)>,
    /// How many of them the hand has passed in this lap.
    passed: usize,
    /// The first uses since hints were last taken. Busy databases are the likeliest to be here.
    sampled: Vec<DbId>,
    /// What was fetched before the term began. Each view takes its part as it is loaded.
    pub inherited: FxHashMap<DbId, Fetched>,
    /// Large views that have been removed, for another thread to free.
    pub removed: Vec<View>,
    insertions: u64,
    bytes: u64,
}

struct Cached {
    view: View,
    insertion: u64,
    used: bool,
}

/// What one step of the clock's hand has come across.
#[derive(Default)]
pub struct Step {
    pub passed_bytes: u64,
    /// Pages that would have gone if the packs had them.
    pub stuck_bytes: u64,
}

impl Cache {
    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    pub fn contains(&self, db: DbId) -> bool {
        self.views.contains_key(&db)
    }

    /// Doesn't count as a use.
    pub fn get(&self, db: DbId) -> Option<&View> {
        self.views.get(&db).map(|cached| &cached.view)
    }

    pub fn with<T>(&mut self, db: DbId, act: impl FnOnce(&mut View) -> T) -> Option<T> {
        let cached = self.views.get_mut(&db)?;
        cached.used = true;
        self.sampled.extend((self.sampled.len() < SAMPLED_USES).then_some(db));
        self.bytes -= cached.view.memory_bytes();
        let result = act(&mut cached.view);
        cached.view.keep_fetched();
        self.bytes += cached.view.memory_bytes();
        Some(result)
    }

    /// Keeps the pages that a snapshot has read, but for those that have changed since.
    pub fn adopt(&mut self, fetched: Fetched) {
        if !fetched.is_empty() {
            self.with(fetched.file.db, |view| view.adopt(fetched));
        }
    }

    /// Makes a snapshot outlast its database's later changes.
    pub fn protect(&mut self, snapshot: View) -> Lasting {
        let newest = self.views.get_mut(&snapshot.file.db);
        Lasting::new(snapshot, newest.map(|cached| &mut cached.view))
    }

    pub fn take_hints(&mut self, mut random: impl FnMut() -> u32) -> Vec<Hint> {
        let sampled = std::mem::take(&mut self.sampled);
        let distinct = (0..).zip(&sampled).filter(|(at, db)| !sampled[..*at].contains(db));
        let hints = distinct.flat_map(|(_, db)| self.hints(*db, random()).take(HINTS_FOR_A_USE));
        hints.take(HINTS).collect()
    }

    /// A large database gives only the part that `random` picks.
    pub fn hints(&self, db: DbId, random: u32) -> impl Iterator<Item = Hint> {
        let blocks = self.get(db).into_iter().flat_map(move |view| view.table.used_again(random));
        blocks.map(move |(block, pages)| Hint { db, block, pages })
    }

    pub fn put(&mut self, mut view: View) {
        let db = view.file.db;
        if self.contains(db) {
            self.with(db, |old| old.replace(view));
            return;
        }
        if self.ring.len() > 2 * self.views.len() + 64 {
            let views = &self.views;
            self.ring.retain(|(db, at)| views.get(db).is_some_and(|view| view.insertion == *at));
        }
        view.keep_fetched();
        if let Some(pages) = self.inherited.remove(&db) {
            view.adopt(pages);
        }
        self.insertions += 1;
        self.bytes += view.memory_bytes();
        self.ring.push_back((db, self.insertions));
        self.passed += 1;
        self.views.insert(db, Cached { view, insertion: self.insertions, used: true });
    }

    pub fn remove(&mut self, db: DbId) {
        if let Some(cached) = self.views.remove(&db) {
            self.bytes -= cached.view.memory_bytes();
            self.removed
                .extend(Some(cached.view).filter(|it| it.memory_bytes() > SMALL_VIEW_BYTES));
        }
    }

    /// Moves the clock's hand over some pages, or gives `None` at the end of a lap. `extents` tells
    /// what a database's file holds, and what is committed. A pinned view stays, if only empty.
    pub fn evict_some(
        &mut self,
        extents: impl Fn(DbId) -> Option<(Extent, Extent)>,
        is_pinned: impl Fn(DbId) -> bool,
    ) -> Option<Step> {
        if self.passed >= self.ring.len() {
            self.passed = 0;
            return None;
        }
        let (db, insertion) = self.ring.pop_front()?;
        let Some(cached) = self.views.get_mut(&db).filter(|it| it.insertion == insertion) else {
            return Some(Step::default());
        };
        let Some((filed, committed)) = extents(db) else {
            self.remove(db);
            return Some(Step::default());
        };
        self.bytes -= cached.view.memory_bytes();
        let passed = cached.view.evict(filed);
        self.bytes += cached.view.memory_bytes();
        let passed_bytes = passed.bytes + size_of::<View>() as u64;
        let is_cheap = passed.is_first && committed.revision - filed.revision <= CHEAP_REPLAY;
        if !passed.is_last {
            self.ring.push_front((db, insertion));
        } else if !std::mem::take(&mut cached.used)
            && (cached.view.is_empty() || is_cheap && !passed.has_wanted)
            // Uncommitted pages exist nowhere else.
            && cached.view.head == committed
            && !cached.view.has_snapshots()
            && !is_pinned(db)
        {
            self.remove(db);
            return Some(Step { passed_bytes, stuck_bytes: 0 });
        } else {
            self.ring.push_back((db, insertion));
            self.passed += 1;
        }
        Some(Step { passed_bytes, stuck_bytes: passed.stuck_bytes })
    }
}
