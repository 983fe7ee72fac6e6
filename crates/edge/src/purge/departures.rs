//! Rids a replica's files and the log of databases that have moved into a jurisdiction which this edge
//! is outside. So it does for the parts of a move that broke off, which may have come from one.
//!
//! The group's state remembers for ever where each database went. A mark holds a checksum of the
//! departures that the last purge covered. So neither a restart nor a jurisdiction that is declared after
//! the move lets one slip through.

use super::Progress;
use crate::env::{Env, JobKind};
use crate::group::Group;
use crate::replica::Replica;
use crate::state::Fate;
use std::collections::BTreeSet;
use std::time::Duration;
use tidewater_model::{DbId, GroupId};
use tidewater_replication::Disk;
use tidewater_replication::disk::damage;

/// A look visits every database that has ever left the group.
const LOOK_EVERY: Duration = Duration::from_millis(500);
/// A purge rewrites all of the replica. The next waits this many times as long as that took, so that a
/// stream of moves shares them.
const REST_FACTOR: u32 = 3;

#[derive(Default)]
pub struct Departures {
    /// Nothing has left, and no jurisdiction has changed, since they were listed.
    is_listed: bool,
    next_look: Duration,
    listed: Listed,
    /// The checksum in the mark, or `None` until that has been read.
    purged: Option<u32>,
    stage: Stage,
    next_purge: Duration,
    pub(super) progress: Progress,
}

#[derive(Default)]
struct Listed {
    /// Zero if there are none.
    checksum: u32,
    targets: BTreeSet<GroupId>,
    /// Those whose records the lake has yet to confirm.
    buffered: Vec<DbId>,
}

#[derive(Clone, Copy, Default)]
enum Stage {
    #[default]
    Idle,
    /// A job reads or stores the mark.
    Marking,
    Files {
        checksum: u32,
        began: Duration,
    },
    Log {
        checksum: u32,
    },
}

impl Departures {
    pub fn note_change(&mut self) {
        self.is_listed = false;
    }

    /// The groups that have taken databases whose rows may still be on this disk.
    pub(super) fn unpurged(&self) -> impl Iterator<Item = &GroupId> {
        let is_due = self.purged.is_some_and(|purged| purged != self.listed.checksum);
        self.listed.targets.iter().filter(move |_| is_due)
    }

    pub(super) fn awaits_log(&self) -> bool {
        matches!(self.stage, Stage::Log { .. })
    }
}

impl Replica {
    /// The groups that it has moved databases to or from, and whose jurisdictions this edge is outside.
    pub(super) fn closed_targets(&self, env: &Env) -> BTreeSet<GroupId> {
        let is_closed = |region| !env.config.jurisdictions.allow(region, &env.config.region);
        self.state.routes.iter().filter(|it| is_closed(&it.region)).map(|it| it.group).collect()
    }

    fn list_departures(&self, env: &Env) -> Listed {
        let (closed, mut listed) = (self.closed_targets(env), Listed::default());
        if !env.config.jurisdictions.exclude(&env.config.region) {
            return listed;
        }
        let moved = self.state.gone.iter().filter_map(|(db, gone)| {
            let Fate::MovedTo(route) = gone.fate else { return None };
            listed.targets.insert(*closed.get(&self.state.route(route).group)?);
            Some((*db, gone.epoch.0.to_le_bytes().to_vec()))
        });
        let discarded = self.state.discarded.iter().flat_map(|it| it.iter());
        let discarded = discarded.map(|(db, born)| (*db, born.to_le_bytes().to_vec()));
        // A copy that replaces the replica has another generation, and may bring the rows again.
        let mut checksum = crc32fast::Hasher::new();
        checksum.update(&self.generation.to_le_bytes());
        for (db, occasion) in moved.chain(discarded) {
            checksum.update(&db.0.to_le_bytes());
            checksum.update(&occasion);
            listed.checksum = checksum.clone().finalize().max(1);
            listed.buffered.extend((self.buffer.bytes_of(db) > 0).then_some(db));
        }
        listed
    }
}

impl Group {
    pub(super) fn tend_departures(&mut self, env: &mut Env) {
        let (now, replica) = (env.now.steady, &mut self.replica);
        if !replica.departures.is_listed && replica.departures.next_look <= now {
            let listed = replica.list_departures(env);
            let it = &mut replica.departures;
            (it.listed, it.is_listed, it.next_look) = (listed, true, now + LOOK_EVERY);
        }
        let it = &mut replica.departures;
        it.listed.buffered.retain(|db| replica.buffer.bytes_of(*db) > 0);
        match it.stage {
            Stage::Idle if it.listed.checksum == 0 => {}
            Stage::Idle if it.purged.is_none() => self.read_mark(env),
            Stage::Idle if it.purged == Some(it.listed.checksum) => {}
            Stage::Idle if it.listed.buffered.is_empty() && it.next_purge <= now => {
                it.progress.settle(replica.applied);
                it.stage = Stage::Files { checksum: it.listed.checksum, began: now };
            }
            Stage::Files { checksum, began } => {
                if self.rewrite_files(env, |replica| &mut replica.departures.progress) {
                    env.raft.condemn_log();
                    let it = &mut self.replica.departures;
                    it.next_purge =
                        now + REST_FACTOR * (now - began).min(env.config.checkpoint_every);
                    it.stage = Stage::Log { checksum };
                }
            }
            Stage::Log { checksum } if env.raft.is_log_purged() => self.store_mark(env, checksum),
            Stage::Idle | Stage::Marking | Stage::Log { .. } => {}
        }
    }

    /// A mark that can't be read only costs another purge.
    fn read_mark(&mut self, env: &mut Env) {
        self.with_mark(env, |disk, path| {
            let bytes = damage::read_remains(disk, path).ok().flatten().map(|it| it.bytes);
            bytes.and_then(|it| it.try_into().ok()).map_or(0, u32::from_le_bytes)
        });
    }

    fn store_mark(&mut self, env: &mut Env, checksum: u32) {
        self.with_mark(env, move |disk, path| {
            if let Err(error) = disk.replace(path, &checksum.to_le_bytes()) {
                tracing::warn!(%error, "a purge will be repeated after the next start");
            }
            checksum
        });
    }

    /// `work` gives the checksum of the departures that have been purged.
    fn with_mark(
        &mut self,
        env: &mut Env,
        work: impl FnOnce(&dyn Disk, &str) -> u32 + Send + 'static,
    ) {
        let path = format!("purged-{}", self.replica.id);
        self.replica.departures.stage = Stage::Marking;
        let work = move |disk: &dyn Disk| work(disk, &path);
        env.spawn_for(self.key(), JobKind::Files, work, |group, _, purged| {
            let it = &mut group.replica.departures;
            (it.purged, it.stage) = (Some(purged), Stage::Idle);
        });
    }
}
