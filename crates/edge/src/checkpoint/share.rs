//! One group's share of a checkpoint.
//!
//! Its state is taken at the start. Its files are written later, each with all that is committed by
//! then, which replay takes in its stride. Its spool is written last, when the lake has usually
//! confirmed everything that would have gone there.

use super::{Checkpoint, LEDGER_MAGIC};
use crate::env::Env;
use crate::group::{Group, GroupKey};
use crate::ledger::{Ledger, News};
use crate::pages::{Backlog, Extent, FileId, file};
use bytes::Bytes;
use rand::Rng;
use std::collections::BTreeSet;
use std::{io, sync::Arc};
use tidewater_model::planted::planted;
use tidewater_replication::{Base, Disk};

pub enum Failure {
    /// Nothing is lost, and the next checkpoint writes it all again.
    Write(io::Error),
    Sync(io::Error),
}

impl From<io::Error> for Failure {
    fn from(error: io::Error) -> Self {
        Self::Write(error)
    }
}

pub struct Share {
    pub key: GroupKey,
    /// The files still to write, each with the revision that it needs. The next is at the end.
    pub files: Vec<(FileId, u64)>,
    base: Base,
    state: Bytes,
    ledger: Ledger,
    news: News,
    lane_ends: Vec<u64>,
    trash: Vec<FileId>,
}

/// Some of a group's files.
pub struct Step {
    folder: Arc<str>,
    backlogs: Vec<Backlog>,
}

/// A file's new extent, and its damaged pages.
pub struct Written(FileId, Extent, Vec<u32>);

/// What is left once the files are written.
pub struct Ending {
    folder: Arc<str>,
    key: GroupKey,
    checkpoint: Checkpoint,
    ledger: Ledger,
    news: Option<News>,
    trash: Vec<FileId>,
}

impl Group {
    /// Takes a bounded step, and says whether a checkpoint can begin.
    pub(super) fn prepare_checkpoint(&mut self) -> bool {
        let replica = &mut self.replica;
        replica.ledger.take_if(|ledger| ledger.is_worn(256 << 10));
        if replica.ledger.is_none() && !std::mem::replace(&mut replica.is_restating, true) {
            replica.state.begin_restating();
        }
        replica.state.restate_some(2048)
    }

    pub(super) fn begin_checkpoint(&mut self, env: &mut Env) -> Option<Share> {
        let replica = &mut self.replica;
        if !replica.is_settled() || replica.applied == 0 {
            return None;
        }
        let base = env.raft.base(replica.id)?;
        assert_eq!(base.id.index, replica.applied, "every committed entry has been applied");
        let ledger = replica.ledger.take().unwrap_or_else(|| Ledger::new(env.random.random()));
        replica.is_restating = false;
        let encode = |state: &crate::state::State| {
            postcard::to_stdvec(&(state, &replica.term_ends, &state.lineage))
        };
        Some(Share {
            state: replica.state.without_ledger(encode).expect("the state encodes").into(),
            news: replica.state.take_news(&ledger),
            ledger,
            key: replica.key(),
            files: replica.pages.behind(),
            lane_ends: replica.buffer.lanes.iter().map(|lane| lane.end).collect(),
            trash: replica.state.trash.clone(),
            base,
        })
    }

    pub(super) fn next_step(&mut self, share: &mut Share, bytes: u64) -> Step {
        let (mut backlogs, mut cost) = (Vec::new(), 0);
        while let Some(&(file, revision)) = share.files.last().filter(|_| cost < bytes) {
            let Some(backlog) = self.replica.pages.lacking(file, revision) else {
                share.files.pop();
                continue;
            };
            // After a crash the file may be ahead of a prefix, which would then look like damage.
            if backlog.cost_bytes() > 8 * bytes && self.scrub.has_checkpointed {
                backlogs.push(backlog.prefix(8 * bytes));
                break;
            }
            cost += backlog.cost_bytes();
            backlogs.push(backlog.clone());
            share.files.pop();
        }
        self.repairs.note_writing(&backlogs);
        Step { folder: self.replica.pages.folder.clone(), backlogs }
    }

    pub(super) fn step_written(&mut self, env: &mut Env, (step, written): (Step, Vec<Written>)) {
        let mut garbage = Vec::new();
        for Written(file, extent, damaged) in written {
            garbage.extend(self.replica.pages.written(file, extent));
            self.repairs.note_written(file);
            self.repairs.want_pages(file, &damaged);
        }
        env.discard((step, garbage));
    }

    /// `None` if a copy is about to become the group's checkpoint.
    pub(super) fn end_checkpoint(&mut self, share: Share) -> Option<Ending> {
        if self.copies.is_installing() {
            return None;
        }
        let (replica, Share { key, base, state, lane_ends, trash, ledger, news, .. }) =
            (&mut self.replica, share);
        self.repairs.note_saving();
        replica.buffer.has_dropped_files = false;
        let lanes = replica.buffer.lanes.iter().zip(lane_ends).map(|(lane, end)| lane.up_to(end));
        let (generation, settles_at) = (replica.generation, replica.last_applied());
        let checkpoint = Checkpoint { generation, base, settles_at, state, lanes: lanes.collect() };
        Some(Ending {
            folder: replica.pages.folder.clone(),
            key,
            checkpoint,
            trash,
            ledger,
            news: Some(news),
        })
    }

    pub(super) fn checkpointed(&mut self, env: &mut Env, ending: Ending) {
        (self.scrub.has_checkpointed, self.replica.ledger) = (true, Some(ending.ledger));
        self.repairs.note_saved();
        self.replica.buffer.spooled(ending.checkpoint.lanes);
        self.replica.state.trash.drain(..ending.trash.len());
        self.copies.checkpointed(env, self.replica.id, ending.checkpoint.base.id.index);
    }
}

fn sync(disk: &dyn Disk, paths: &[String]) -> Result<(), Failure> {
    match () {
        () if paths.is_empty() || planted("checkpoint-without-sync") => Ok(()),
        () => super::sync(disk, paths).map_err(Failure::Sync),
    }
}

impl Step {
    pub fn write(self, disk: &dyn Disk) -> Result<(Self, Vec<Written>), Failure> {
        let write = |it: &Backlog| Ok(Written(it.file, it.extent(), it.write(disk, &self.folder)?));
        let written =
            self.backlogs.iter().map(write).collect::<io::Result<_>>().map_err(Failure::Write)?;
        let paths: Vec<_> =
            self.backlogs.iter().map(|it| file::path(&self.folder, it.file)).collect();
        sync(disk, &paths).map(|()| (self, written))
    }
}

impl Ending {
    pub fn write(mut self, disk: &dyn Disk, segment_bytes: u64) -> Result<Self, Failure> {
        for (number, lane) in (0..).zip(&mut self.checkpoint.lanes) {
            *lane = std::mem::take(lane).spool(number, segment_bytes, |segment, bytes| {
                let path = segment.path(&self.folder);
                disk.create(&path)
                    .and_then(|file| file.write_at(bytes, 0))
                    .map_err(Failure::Write)?;
                sync(disk, &[path])
            })?;
        }
        let (news, mut bytes) = (self.news.take().expect("it is written once"), Vec::new());
        self.ledger = self.ledger.append(disk, &self.folder, news)?;
        crate::sealed::seal(LEDGER_MAGIC, &(&self.checkpoint, self.ledger), &mut bytes);
        disk.replace(&super::path(self.key.id), &bytes).map_err(|error| match error.kind() {
            // Nothing relies on the new file until it has been stored without error.
            io::ErrorKind::StorageFull => Failure::Write(error),
            _ => Failure::Sync(error),
        })?;
        if let Err(error) = self.remove_unused(disk) {
            tracing::warn!(%error, "files that are no longer needed could not be removed");
        }
        Ok(self)
    }

    fn remove_unused(&self, disk: &dyn Disk) -> io::Result<()> {
        Ledger::remove_all_but(Some(self.ledger), disk, &self.folder)?;
        for id in &self.trash {
            disk.remove(&file::path(&self.folder, *id))?;
        }
        let used: BTreeSet<_> = self.checkpoint.segments().map(|segment| segment.name()).collect();
        let spool = format!("{}/spool", self.folder);
        let unused = disk.list(&spool)?.into_iter().filter(|name| !used.contains(name));
        unused.into_iter().try_for_each(|name| disk.remove(&format!("{spool}/{name}")))
    }
}
