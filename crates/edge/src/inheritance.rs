//! The pages that a follower has fetched for the day that it leads.
//!
//! A group's first heir keeps the few that are used most, against a crash. Before a planned
//! [handover](crate::handover), the leader names many more. They are as of one revision, and a view takes
//! only those that nothing has changed since, so stale ones are merely useless.

use crate::chores::next_turn;
use crate::core::Core;
use crate::env::{Env, JobKind};
use crate::group::Group;
use crate::pages::{Fetched, Hint, View};
use crate::peer::{Body, PeerMessage};
use std::collections::BTreeMap;
use std::time::Duration;
use tidewater_engine::PAGE_BYTES;
use tidewater_model::updates::Since;
use tidewater_model::{DbId, NodeId};
use tidewater_replication::Disk;

/// An edge keeps this part of its cache's size as an heir, up to so many pages. They must be read again
/// after each checkpoint, so more would make every request dearer. See journal/warm-heirs.md.
const CACHE_PARTS: u64 = 8;
const MOST_PAGES: u64 = 16_384;
const REFRESH_EVERY: Duration = Duration::from_secs(1);
/// It takes this many refreshes to fill that.
const REFRESHES: u64 = 16;
/// Pages that no checkpoint has made useless make way after this.
const KEPT_FOR: Duration = Duration::from_secs(120);
/// The same for those of a handover, and for those that no view has taken in a new term.
const AWAITED_FOR: Duration = Duration::from_secs(10);
const JOBS: usize = 4;
const DATABASES_IN_A_JOB: usize = 8;

#[derive(Default)]
pub struct Inheritance {
    kept: BTreeMap<DbId, Kept>,
    /// What is still to be fetched, by database and from the end.
    wanted: Vec<Vec<Hint>>,
    jobs: usize,
    /// The leader that has asked this node to prepare, until it is answered.
    asker: Option<(NodeId, Since<4, ()>)>,
    next_refresh: Duration,
    /// On a leader, the member that has last said that it is prepared.
    pub prepared: Option<NodeId>,
}

struct Kept {
    fetched: Fetched,
    revision: u64,
    pages: u64,
    until: Duration,
}

impl Inheritance {
    /// Gives what has been fetched for the term.
    pub fn begin_term(&mut self, now: Duration) -> impl Iterator<Item = (DbId, Fetched)> + use<> {
        let rest = Self { jobs: self.jobs, next_refresh: now + AWAITED_FOR, ..Self::default() };
        std::mem::replace(self, rest).kept.into_iter().map(|(db, kept)| (db, kept.fetched))
    }
}

fn pages_in(hints: &[Hint]) -> u64 {
    hints.iter().map(|hint| u64::from(hint.pages.count_ones())).sum()
}

impl Core {
    pub(crate) fn tend_inheritances(&mut self) {
        let Self { env, groups, .. } = self;
        let pages = MOST_PAGES.min(env.config.page_cache_bytes / CACHE_PARTS / PAGE_BYTES as u64);
        // A node is first heir in a third of its groups.
        let share = pages / (env.config.loops * groups.len().div_ceil(3).max(1)) as u64;
        let now = env.now.steady;
        for group in groups.values_mut().filter(|it| now >= it.inheritance.next_refresh) {
            group.inheritance.next_refresh = next_turn(group.replica.id, now, REFRESH_EVERY);
            group.refresh_inheritance(env, share);
        }
    }
}

impl Group {
    fn refresh_inheritance(&mut self, env: &mut Env, most_pages: u64) {
        if let Some(home) = self.home(env) {
            let unused = std::mem::take(&mut home.leader.cache.inherited);
            return if !unused.is_empty() {
                env.discard(unused)
            };
        }
        let (replica, kept) = (&self.replica, &mut self.inheritance.kept);
        let is_useless = |db: &DbId, it: &mut Kept| {
            let filed = replica.state.stored(*db).map(|stored| replica.pages.filed(stored));
            env.now.steady >= it.until || filed.is_none_or(|filed| filed.revision > it.revision)
        };
        let useless = Vec::from_iter(kept.extract_if(.., is_useless));
        if !useless.is_empty() {
            env.discard(useless);
        }
        let room = most_pages.saturating_sub(kept.values().map(|it| it.pages).sum());
        if room == 0 || self.inheritance.jobs > 0 || !env.raft.is_first_heir(replica.id) {
            return;
        }
        let mut room = room.min(most_pages.div_ceil(REFRESHES));
        let mut wanted = self.hints.favourites(most_pages.div_ceil(4));
        wanted.retain(|hints| {
            let (pages, had) = (pages_in(hints), kept.get(&hints[0].db).map_or(0, |it| it.pages));
            let is_taken = room > 0 && pages > 2 * had;
            room = room.saturating_sub(if is_taken { pages } else { 0 });
            is_taken
        });
        self.inheritance.wanted = wanted;
        self.fetch_wanted(env, KEPT_FOR);
    }

    pub fn prepare_to_lead(&mut self, env: &mut Env, asker: NodeId, hints: Since<4, Vec<Hint>>) {
        if env.raft.leader(self.replica.id) == Some(asker) && !self.is_leading() {
            self.inheritance.wanted =
                hints.chunk_by(|a, b| a.db == b.db).rev().map(Vec::from).collect();
            self.inheritance.asker = Some((asker, hints.map(drop)));
            self.fetch_wanted(env, AWAITED_FOR);
        }
    }

    fn fetch_wanted(&mut self, env: &mut Env, life: Duration) {
        while self.inheritance.jobs < JOBS && !self.inheritance.wanted.is_empty() {
            let wanted = &mut self.inheritance.wanted;
            let lots = wanted.split_off(wanted.len().saturating_sub(DATABASES_IN_A_JOB));
            self.start_fetching(env, lots, life);
        }
        if let Some((asker, version)) =
            self.inheritance.asker.take_if(|_| self.inheritance.jobs == 0)
        {
            env.send(asker, PeerMessage::new(self.replica.id, Body::Prepared(version)));
        }
    }

    fn start_fetching(&mut self, env: &mut Env, lots: Vec<Vec<Hint>>, life: Duration) {
        let (state, store) = (&self.replica.state, &self.replica.pages);
        let plan = |hints: Vec<Hint>| {
            let db = hints[0].db;
            Some((db, store.backlog(db, state.stored(db)?), hints))
        };
        let plans = Vec::from_iter(lots.into_iter().filter_map(plan));
        let (packs, until) = (store.packs.clone(), env.now.steady + life);
        let fetch = move |disk: &dyn Disk| {
            let mut all = Vec::new();
            for (db, backlog, hints) in plans {
                let mut view = View::load(packs.clone(), &backlog);
                hints.iter().for_each(|hint| hint.fetch(disk, &mut view));
                let (revision, pages) = (view.head.revision, pages_in(&hints));
                all.push((db, Kept { fetched: view.take_fetched(), revision, pages, until }));
            }
            all
        };
        self.inheritance.jobs += 1;
        env.spawn_for(self.key(), JobKind::Any, fetch, move |group, env, all| {
            group.inheritance.jobs -= 1;
            match group.is_leading() {
                true => env.discard(all),
                false => group.inheritance.kept.extend(all),
            }
            let is_asked = group.inheritance.asker.is_some();
            group.fetch_wanted(env, if is_asked { AWAITED_FOR } else { life });
        });
    }
}
