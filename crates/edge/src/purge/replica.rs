//! One replica's part in a purge. A copy that replaces the replica begins again.

use crate::env::{Env, JobKind};
use crate::group::Group;
use crate::packs::Packs;
use crate::replica::Replica;
use std::{io, time::Duration};
use tidewater_model::erasure::{Purge, Wave};
use tidewater_model::planted::planted;
use tidewater_model::{DbId, GroupId, SnapshotId};
use tidewater_replication::{Disk, Index};

const LOOK_EVERY: Duration = Duration::from_millis(250);

/// Picks a replica's purge for erasures, or that for departures. They may overlap.
type Which = fn(&mut Replica) -> &mut Progress;

#[derive(Default)]
pub struct Progress {
    batch: SnapshotId,
    /// From this entry on, the log has nothing of the databases.
    settled_at: Index,
    stage: Stage,
    /// Why the last look at its files failed.
    failure: Option<String>,
}

#[derive(Default)]
enum Stage {
    /// Until it has caught up, and the databases have left its state and its buffer.
    #[default]
    Holding,
    /// Until a checkpoint has dropped their blocks and spool files.
    Checkpointing,
    /// A job is out.
    Looking,
    /// Until these files are gone.
    Emptying {
        condemned: Vec<String>,
        looked: Duration,
    },
    Emptied,
}

impl Replica {
    pub fn is_emptying(&self) -> bool {
        self.purge.is_emptying() || self.departures.progress.is_emptying()
    }

    pub(super) fn holds(&self, db: DbId) -> bool {
        self.state.stored(db).is_some() || self.buffer.bytes_of(db) > 0
    }

    fn is_past(&self, order: &Purge) -> bool {
        // The catalog's group has no other database, and a retired one logs nothing more.
        self.id == GroupId::CATALOG
            || self.state.retired
            || (self.state.time >= order.deleted_by && self.state.staged.is_empty())
    }
}

impl Group {
    /// Says whether it is done.
    pub(super) fn tend_purge(&mut self, env: &mut Env, order: &Purge) -> bool {
        if self.replica.purge.batch != order.batch {
            self.replica.purge = Progress { batch: order.batch, ..Progress::default() };
        }
        let replica = &mut self.replica;
        if replica.purge.is_holding()
            && (env.raft.is_written_off(replica.id)
                || planted("purge-before-the-delete")
                || replica.is_past(order) && !order.databases.iter().any(|db| replica.holds(*db)))
        {
            replica.purge.settle(replica.applied);
        }
        let Progress { settled_at, ref stage, .. } = replica.purge;
        if matches!(stage, Stage::Checkpointing) && order.wave == Wave::Settle {
            return env.raft.trimmed(replica.id).dropped >= settled_at;
        }
        self.rewrite_files(env, |replica| &mut replica.purge)
    }

    /// Takes a purge that has settled through its other stages, and says whether it is done.
    pub(super) fn rewrite_files(&mut self, env: &mut Env, which: Which) -> bool {
        let (id, replica) = (self.replica.id, &mut self.replica);
        let (trimmed, Progress { settled_at, stage, .. }) = (env.raft.trimmed(id), which(replica));
        match stage {
            Stage::Emptied => return trimmed.dropped >= *settled_at,
            Stage::Checkpointing if trimmed.checkpointed >= *settled_at => {
                let packs = replica.pages.packs.clone();
                replica.saving.condemn_ledger();
                self.look(env, which, move |disk| condemn(disk, id, &packs));
            }
            Stage::Emptying { condemned, looked } if env.since(*looked) >= LOOK_EVERY => {
                // A copy on its way may have linked the packs before they went.
                if condemned.is_empty() && !self.copies.is_receiving() {
                    *stage = Stage::Emptied;
                } else {
                    let condemned = std::mem::take(condemned);
                    self.look(env, which, move |disk| still_there(disk, condemned));
                }
            }
            _ => {}
        }
        false
    }

    /// `find` gives the condemned files that are left.
    fn look(
        &mut self,
        env: &mut Env,
        which: Which,
        find: impl FnOnce(&dyn Disk) -> io::Result<Vec<String>> + Send + 'static,
    ) {
        let batch = which(&mut self.replica).batch;
        which(&mut self.replica).stage = Stage::Looking;
        env.spawn_for(self.key(), JobKind::Files, find, move |group, env, found| {
            let (id, replica) = (group.replica.id, &mut group.replica);
            if which(replica).batch == batch {
                let failure = found.as_ref().err().map(io::Error::to_string);
                if let Some(error) = &failure
                    && failure != which(replica).failure
                {
                    tracing::warn!(group = %id, error, "a purge will be tried again");
                }
                which(replica).failure = failure;
                // A checkpoint that was under way may have put a new one among the condemned files.
                let ledger = replica.saving.ledger().map(|ledger| ledger.name());
                if ledger.is_some_and(|name| found.iter().flatten().any(|it| it.ends_with(&name))) {
                    replica.saving.condemn_ledger();
                }
                which(replica).stage = match found {
                    Ok(condemned) => Stage::Emptying { condemned, looked: env.now.steady },
                    Err(_) => Stage::Checkpointing,
                };
            }
        });
    }

    pub(super) fn purge_waits_for(&self, env: &Env) -> Option<String> {
        let (id, Progress { settled_at, stage, .. }) = (self.replica.id, &self.replica.purge);
        let trimmed = env.raft.trimmed(id);
        match stage {
            Stage::Holding => {
                Some(format!("waits for group {id} to catch up and ship its records"))
            }
            _ if (trimmed.dropped + 1..=trimmed.checkpointed).contains(settled_at) => {
                Some(log_is_kept(env, id))
            }
            _ => {
                let error = self.replica.purge.failure.as_ref()?;
                Some(format!("has failed to look at the files of group {id}: {error}"))
            }
        }
    }

    /// A group that was written off logs no delete, and has writes that are nowhere else.
    pub(super) fn keeps_erased(&self, env: &Env, order: &Purge) -> Option<(String, Vec<DbId>)> {
        let id = Some(self.replica.id).filter(|id| env.raft.is_written_off(*id))?;
        let kept =
            Vec::from_iter(order.databases.iter().copied().filter(|db| self.replica.holds(*db)));
        (!kept.is_empty()).then(|| (format!("groups/{id}"), kept))
    }
}

impl Progress {
    pub(super) fn is_holding(&self) -> bool {
        matches!(self.stage, Stage::Holding)
    }

    /// From this entry on, neither the log nor the buffer has anything of the databases.
    pub(super) fn settle(&mut self, at: Index) {
        (self.settled_at, self.stage) = (at, Stage::Checkpointing);
    }

    pub(super) fn awaits_checkpoint(&self, env: &Env, group: GroupId) -> bool {
        match self.stage {
            Stage::Checkpointing => env.raft.trimmed(group).checkpointed < self.settled_at,
            _ => self.is_emptying(),
        }
    }

    pub(super) fn is_over(&self, batch: SnapshotId) -> bool {
        self.batch == batch && matches!(self.stage, Stage::Emptied)
    }

    fn is_emptying(&self) -> bool {
        match &self.stage {
            Stage::Emptying { condemned, .. } => !condemned.is_empty(),
            stage => matches!(stage, Stage::Looking),
        }
    }
}

pub(super) fn log_is_kept(env: &Env, group: GroupId) -> String {
    match env.raft.is_written_off(group) {
        true => format!("keeps the log of group {group}, which was written off: empty its folder"),
        false => format!("keeps the log of group {group} until every member has it"),
    }
}

/// Every file of the group but its checkpoint and its spool, which hold only what is live.
fn condemn(disk: &dyn Disk, group: GroupId, packs: &Packs) -> io::Result<Vec<String>> {
    if planted("keep-the-packs") {
        return Ok(Vec::new());
    }
    packs.condemn();
    let (own, top) = (&packs.folder, format!("groups/{group}"));
    let scratch = format!("{top}/scratch");
    let mut condemned = Vec::new();
    for folder in [&format!("{own}/packs"), &format!("{own}/ledger"), &scratch, &top] {
        let names = disk.list(folder)?.into_iter().filter(|name| !name.starts_with("checkpoint"));
        condemned.extend(names.map(|name| format!("{folder}/{name}")));
    }
    condemned.retain(|path| **path != **own && *path != scratch);
    Ok(condemned)
}

/// Those that it leaves out can't come back in a crash.
fn still_there(disk: &dyn Disk, paths: Vec<String>) -> io::Result<Vec<String>> {
    let parts = Vec::from_iter(paths.iter().filter_map(|path| path.rsplit_once('/')));
    let mut left = Vec::new();
    for together in parts.chunk_by(|a, b| a.0 == b.0) {
        let (folder, before) = (together[0].0, left.len());
        let names = disk.list(folder)?;
        let there =
            together.iter().filter(|it| names.binary_search_by(|name| (**name).cmp(it.1)).is_ok());
        left.extend(there.map(|(_, name)| format!("{folder}/{name}")));
        if left.len() - before < together.len() {
            disk.sync_folder(folder)?;
        }
    }
    Ok(left)
}
