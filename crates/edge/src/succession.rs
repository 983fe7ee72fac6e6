//! Has the next leader fetch the busy databases' pages before a planned handover.
//!
//! The old leader serves meanwhile. It waits only so long, and not at all if it is unfit, so none of
//! this decides more than speed.

use crate::core::Core;
use crate::env::{Env, JobKind};
use crate::group::Group;
use crate::home::Leader;
use crate::pages::{Fetched, Hint, View};
use crate::peer::{Body, PeerMessage};
use rustc_hash::FxHashMap;
use std::time::Duration;
use tidewater_engine::PAGE_BYTES;
use tidewater_model::{DbId, NodeId};
use tidewater_replication::Disk;

/// As long as the notice that a stopping node gives its balancer by default.
const LONGEST_WAIT: Duration = Duration::from_secs(2);
/// Pages that no view has taken by then are dropped.
const KEPT_FOR: Duration = Duration::from_secs(10);
/// A smaller cache fills again unnoticed, unless it is a good part of the node's.
const SMALL_CACHE_BYTES: u64 = 4 << 20;
/// About what a disk fetches in that wait, beside its usual work.
const MOST_PAGES: u64 = 32_768;
const JOBS: usize = 4;

#[derive(Default)]
pub struct Succession {
    heir: Option<Heir>,
    /// The leader that has asked this node to prepare, until it is answered.
    asker: Option<NodeId>,
    /// What is still to be fetched, by database and from the end.
    wanted: Vec<Vec<Hint>>,
    jobs: usize,
    fetched: FxHashMap<DbId, Fetched>,
    kept_until: Option<Duration>,
}

/// The member that this leader has asked to prepare.
struct Heir {
    node: NodeId,
    asked: Duration,
    is_prepared: bool,
}

impl Succession {
    /// Gives what has been fetched for the term.
    pub fn begin_term(&mut self, now: Duration) -> FxHashMap<DbId, Fetched> {
        let rest = Self { jobs: self.jobs, kept_until: Some(now + KEPT_FOR), ..Self::default() };
        std::mem::replace(self, rest).fetched
    }

    pub fn note_prepared(&mut self, node: NodeId) {
        self.heir.iter_mut().for_each(|heir| heir.is_prepared |= heir.node == node);
    }
}

impl Core {
    /// Hands over every group that this node leads, once their next leaders are prepared.
    pub fn begin_to_stop(&mut self) {
        self.stopping_since.get_or_insert(self.env.now.steady);
        self.prepare_heirs();
    }

    /// Whether it has taken over a busy group since the last call.
    pub fn take_surge(&mut self) -> bool {
        std::mem::take(&mut self.env.expects_surge)
    }

    pub(crate) fn prepare_heirs(&mut self) {
        if self.env.raft.has_abdicated() {
            return;
        }
        let mut awaits_any = false;
        for (id, group) in &mut self.groups {
            let heir = self.env.raft.heir(*id, self.stopping_since.is_some());
            let must_wait = group.prepare_heir(&mut self.env, heir);
            self.env.raft.set_awaits_heir(*id, must_wait);
            awaits_any |= must_wait && heir.is_some();
        }
        if self.stopping_since.is_some_and(|it| !awaits_any || self.env.since(it) >= LONGEST_WAIT) {
            self.abdicate();
        }
    }
}

impl Group {
    /// Returns whether a handover should wait.
    fn prepare_heir(&mut self, env: &mut Env, node: Option<NodeId>) -> bool {
        self.succession.heir.take_if(|it| env.since(it.asked) >= KEPT_FOR);
        if let Some(heir) = self.succession.heir.as_ref().filter(|it| Some(it.node) == node) {
            return !heir.is_prepared && env.since(heir.asked) < LONGEST_WAIT;
        }
        let small = SMALL_CACHE_BYTES.min(env.config.page_cache_bytes / 16);
        let Some(leader) = self.leader().filter(|it| it.cache.bytes() > small) else {
            return false;
        };
        if let Some(node) = node {
            let hints = most_wanted(leader, env);
            env.send(node, PeerMessage::new(self.replica.id, Body::Prepare(hints)));
            self.succession.heir = Some(Heir { node, asked: env.now.steady, is_prepared: false });
        }
        true
    }

    pub fn prepare_to_lead(&mut self, env: &mut Env, asker: NodeId, hints: &[Hint]) {
        if env.raft.leader(self.replica.id) == Some(asker) && !self.is_leading() {
            let Succession { wanted, kept_until, .. } = &mut self.succession;
            *wanted = hints.chunk_by(|a, b| a.db == b.db).rev().map(Vec::from).collect();
            *kept_until = Some(env.now.steady + KEPT_FOR);
            self.succession.asker = Some(asker);
            self.fetch_wanted(env);
        }
    }

    fn fetch_wanted(&mut self, env: &mut Env) {
        while self.succession.jobs < JOBS
            && let Some(hints) = self.succession.wanted.pop()
        {
            self.start_fetching(env, hints[0].db, hints);
        }
        if let Some(asker) = self.succession.asker.take_if(|_| self.succession.jobs == 0) {
            env.send(asker, PeerMessage::new(self.replica.id, Body::Prepared));
        }
    }

    fn start_fetching(&mut self, env: &mut Env, db: DbId, hints: Vec<Hint>) {
        let Some(database) = self.replica.state.databases.get(&db) else { return };
        let (packs, backlog) =
            (self.replica.pages.packs.clone(), self.replica.pages.backlog(db, &database.stored));
        let fetch = move |disk: &dyn Disk| {
            let mut view = View::load(packs, &backlog);
            hints.iter().for_each(|hint| hint.fetch(disk, &mut view));
            view.take_fetched()
        };
        self.succession.jobs += 1;
        env.spawn_for(self.key(), JobKind::Any, fetch, move |group, env, pages| {
            group.succession.jobs -= 1;
            if group.succession.asker.is_some() {
                group.succession.fetched.insert(db, pages);
            }
            group.fetch_wanted(env);
        });
    }

    pub fn drop_unused_inheritance(&mut self, env: &mut Env) {
        if self.succession.kept_until.take_if(|until| *until <= env.now.steady).is_some() {
            (self.succession.asker, self.succession.wanted) = Default::default();
            let unused = match self.home(env) {
                Some(home) => std::mem::take(&mut home.leader.cache.inherited),
                None => std::mem::take(&mut self.succession.fetched),
            };
            if !unused.is_empty() {
                env.discard(unused);
            }
        }
    }
}

/// The pages that the leader keeps using, those of its busiest databases first.
fn most_wanted(leader: &Leader, env: &Env) -> Vec<Hint> {
    let mut rates = Vec::from_iter(leader.locks.rates(env.now.steady));
    rates.sort_unstable_by(|a, b| b.1.total_cmp(&a.1).then(a.0.cmp(&b.0)));
    let mut room = MOST_PAGES.min(env.config.page_cache_bytes / 2 / PAGE_BYTES as u64);
    let fits = |hint: &Hint| {
        let had_room = room > 0;
        room = room.saturating_sub(hint.pages.count_ones().into());
        had_room
    };
    rates.into_iter().flat_map(|(db, _)| leader.cache.hints(db, 0)).take_while(fits).collect()
}
