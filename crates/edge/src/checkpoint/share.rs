//! One group's share of a checkpoint.
//!
//! Its state is taken at the start. Its files are written later, each with all that is committed by
//! then, which replay takes in its stride. Its spool is written last, when the lake has usually
//! confirmed everything that would have gone there.

use super::Checkpoint;
use crate::env::Env;
use crate::group::{Group, GroupKey};
use crate::pages::{Backlog, Extent, FileId, file};
use bytes::Bytes;
use std::collections::BTreeSet;
use std::{io, sync::Arc};
use tidewater_model::planted::planted;
use tidewater_replication::{Base, Disk};

pub enum Failure {
    /// Nothing is lost, and the next checkpoint writes it all again.
    Write(io::Error),
    Sync(io::Error),
}

pub struct Share {
    pub key: GroupKey,
    /// The files still to write, each with the revision that it needs. The next is at the end.
    pub files: Vec<(FileId, u64)>,
    base: Base,
    state: Bytes,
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
    trash: Vec<FileId>,
}

impl Group {
    pub(super) fn begin_checkpoint(&self, env: &Env) -> Option<Share> {
        let replica = &self.replica;
        if !replica.is_settled() || replica.applied == 0 {
            return None;
        }
        let base = env.raft.base(replica.id)?;
        assert_eq!(base.id.index, replica.applied, "every committed entry has been applied");
        Some(Share {
            key: replica.key(),
            files: replica.pages.behind(),
            state: postcard::to_stdvec(&(
                &replica.state,
                &replica.term_ends,
                &replica.state.lineage,
            ))
            .expect("the state encodes")
            .into(),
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

    pub(super) fn step_written(&mut self, written: Vec<Written>) {
        for Written(file, extent, damaged) in written {
            self.replica.pages.written(file, extent);
            self.repairs.note_written(file);
            self.repairs.want_pages(file, &damaged);
        }
    }

    /// `None` if a copy is about to become the group's checkpoint.
    pub(super) fn end_checkpoint(&mut self, share: Share) -> Option<Ending> {
        if self.copies.is_installing() {
            return None;
        }
        let (replica, Share { key, base, state, lane_ends, trash, .. }) =
            (&mut self.replica, share);
        self.repairs.note_saving();
        replica.buffer.has_dropped_files = false;
        let lanes = replica.buffer.lanes.iter().zip(lane_ends).map(|(lane, end)| lane.up_to(end));
        let (generation, settles_at) = (replica.generation, replica.last_applied());
        let checkpoint = Checkpoint { generation, base, settles_at, state, lanes: lanes.collect() };
        Some(Ending { folder: replica.pages.folder.clone(), key, checkpoint, trash })
    }

    pub(super) fn checkpointed(&mut self, env: &mut Env, ending: Ending) {
        self.scrub.has_checkpointed = true;
        self.repairs.note_saved();
        self.replica.buffer.spooled(ending.checkpoint.lanes);
        self.replica.state.trash.drain(..ending.trash.len());
        self.copies.checkpointed(env, self.replica.id, ending.checkpoint.base.id.index);
    }
}

fn sync(disk: &dyn Disk, paths: &[String], one_of_many: bool) -> Result<(), Failure> {
    match () {
        () if paths.is_empty() || planted("checkpoint-without-sync") => Ok(()),
        () if one_of_many && paths.len() > 2 => disk.sync_all().map_err(Failure::Sync),
        () => super::sync(disk, paths).map_err(Failure::Sync),
    }
}

impl Step {
    /// `one_of_many` says that the whole checkpoint has too many files to sync one by one.
    pub fn write(self, disk: &dyn Disk, one_of_many: bool) -> Result<Vec<Written>, Failure> {
        let write = |it: &Backlog| Ok(Written(it.file, it.extent(), it.write(disk, &self.folder)?));
        let written =
            self.backlogs.iter().map(write).collect::<io::Result<_>>().map_err(Failure::Write)?;
        let paths: Vec<_> =
            self.backlogs.iter().map(|it| file::path(&self.folder, it.file)).collect();
        sync(disk, &paths, one_of_many).map(|()| written)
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
                sync(disk, &[path], false)
            })?;
        }
        self.checkpoint.store(disk, self.key.id).map_err(|error| match error.kind() {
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
        for id in &self.trash {
            disk.remove(&file::path(&self.folder, *id))?;
        }
        let used: BTreeSet<_> = self.checkpoint.segments().map(|segment| segment.name()).collect();
        let spool = format!("{}/spool", self.folder);
        let unused = disk.list(&spool)?.into_iter().filter(|name| !used.contains(name));
        unused.into_iter().try_for_each(|name| disk.remove(&format!("{spool}/{name}")))
    }
}
