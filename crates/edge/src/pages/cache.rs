//! A leader's views of the databases that it has used lately, evicted by a clock hand.

use super::{Extent, View};
use rustc_hash::FxHashMap;
use std::collections::VecDeque;
use tidewater_model::DbId;

/// A view with no more committed changes than this beyond its file is cheap to load again.
const CHEAP_REPLAY: u64 = 32;

#[derive(Default)]
pub struct Cache {
    views: FxHashMap<DbId, Cached>,
    /// Every cached database. One that was removed stays until the hand comes round.
    ring: VecDeque<(DbId, u64)>,
    insertions: u64,
    bytes: u64,
}

struct Cached {
    view: View,
    insertion: u64,
    used: bool,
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
        self.bytes -= cached.view.memory_bytes();
        let result = act(&mut cached.view);
        self.bytes += cached.view.memory_bytes();
        Some(result)
    }

    pub fn put(&mut self, view: View) {
        let db = view.file.db;
        if self.contains(db) {
            self.with(db, |old| *old = view);
            return;
        }
        if self.ring.len() > 2 * self.views.len() + 64 {
            let views = &self.views;
            self.ring.retain(|(db, at)| views.get(db).is_some_and(|view| view.insertion == *at));
        }
        self.insertions += 1;
        self.bytes += view.memory_bytes();
        self.ring.push_back((db, self.insertions));
        self.views.insert(db, Cached { view, insertion: self.insertions, used: true });
    }

    pub fn remove(&mut self, db: DbId) {
        if let Some(cached) = self.views.remove(&db) {
            self.bytes -= cached.view.memory_bytes();
        }
    }

    /// Works towards `target` bytes, a bounded step at a time. `extents` tells what a database's
    /// file holds, and what is committed. Uncommitted pages exist nowhere else, so they stay.
    ///
    /// A pinned view gives up only the pages that its file has, so it needn't be loaded again.
    pub fn shrink(
        &mut self,
        target: u64,
        extents: impl Fn(DbId) -> Option<(Extent, Extent)>,
        is_pinned: impl Fn(DbId) -> bool,
    ) {
        for _ in 0..self.ring.len().min(256) {
            if self.bytes <= target {
                return;
            }
            let Some((db, insertion)) = self.ring.pop_front() else { return };
            let Some(cached) = self.views.get_mut(&db).filter(|c| c.insertion == insertion) else {
                continue;
            };
            self.bytes -= cached.view.memory_bytes();
            let keep = std::mem::take(&mut cached.used)
                || extents(db).is_some_and(|(filed, committed)| {
                    let small = cached.view.memory_bytes() < 4 << 20;
                    let cheap = small && committed.revision - filed.revision <= CHEAP_REPLAY;
                    let may_go = cached.view.head == committed && !is_pinned(db);
                    let has_pages = !(may_go && cheap) && cached.view.evict(filed);
                    has_pages || !may_go
                });
            if keep {
                self.bytes += cached.view.memory_bytes();
                self.ring.push_back((db, insertion));
            } else {
                self.views.remove(&db);
            }
        }
    }
}
