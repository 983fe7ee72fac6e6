//! Writes what has been applied to files, so that the shared log can be trimmed.
//!
//! The order is: pages and spool files, one sync, then each group's `checkpoint` file by an atomic
//! replace, and only then any deletion. A crash at any point leaves the last checkpoint and the log
//! since, which replays over whatever reached the files.

use crate::buffer::{self, Buffer};
use crate::core::Core;
use crate::env::{Env, Lane};
use crate::group::{Group, GroupKey};
use crate::pages::{Backlog, Extent, FileId, file};
use crate::replica::{self, Replica};
use crate::sealed::{self, Magic, Unreadable};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::{io, sync::Arc, time::Duration};
use tidewater_model::GroupId;
use tidewater_model::planted::planted;
use tidewater_replication::{Base, Disk, LogId};

const MAGIC: Magic = *b"TWCKPT\x00\x01";
/// Up to this many files are synced one by one: `syncfs` would also wait for everyone else's.
const FEW_FILES: usize = 48;
/// A group in which only time passes is checkpointed this many times less often.
const IDLE_FACTOR: u32 = 10;
const RETRY_AFTER: Duration = Duration::from_secs(2);

#[derive(Serialize, Deserialize)]
pub struct Checkpoint {
    pub generation: u64,
    pub base: Base,
    /// The files may hold anything up to this entry.
    pub settles_at: LogId,
    /// An encoded [`State`](crate::state::State).
    state: Bytes,
    lanes: Vec<buffer::Lane>,
}

pub fn path(group: GroupId) -> String {
    format!("groups/{group}/checkpoint")
}

impl Checkpoint {
    pub fn decode(bytes: &[u8]) -> Result<Self, Unreadable> {
        sealed::open(MAGIC, bytes)
    }

    /// The same checkpoint, over files that were copied while they changed.
    pub fn moved_to(self, generation: u64, settles_at: LogId) -> Self {
        Self { generation, settles_at, ..self }
    }

    pub fn store(&self, disk: &dyn Disk, group: GroupId) -> io::Result<()> {
        let mut bytes = Vec::new();
        sealed::seal(MAGIC, self, &mut bytes);
        disk.replace(&path(group), &bytes)
    }

    pub fn into_replica(self, group: GroupId) -> io::Result<(Replica, Base)> {
        let state = postcard::from_bytes(&self.state).map_err(io::Error::other)?;
        let buffer = Buffer::new(self.lanes);
        let mut replica = Replica::new(group, self.generation, self.base.id.index, state, buffer);
        replica.settles_at = self.settles_at;
        Ok((replica, self.base))
    }
}

#[derive(Default)]
pub struct Found {
    pub sound: Vec<(Replica, Base)>,
    /// Groups whose checkpoint was damaged, and has been removed.
    pub damaged: Vec<GroupId>,
}

/// Reads every group's checkpoint, and removes the folders that none of them names.
pub fn load_all(disk: &dyn Disk) -> io::Result<Found> {
    let mut found = Found::default();
    for group in disk.list("groups")?.iter().filter_map(|name| name.parse().ok().map(GroupId)) {
        let mut keep = None;
        match disk.read(&path(group))?.map(|bytes| Checkpoint::decode(&bytes)) {
            None => {}
            Some(Ok(checkpoint)) => {
                keep = Some(replica::folder(group, checkpoint.generation));
                found.sound.push(checkpoint.into_replica(group)?);
            }
            Some(Err(Unreadable::Damaged)) => {
                tracing::error!(%group, "the checkpoint is damaged, so a peer will send a copy");
                disk.remove(&path(group))?;
                disk.sync_folder(&format!("groups/{group}"))?;
                found.damaged.push(group);
            }
            Some(Err(error)) => return Err(io::Error::other(format!("{}: {error}", path(group)))),
        }
        for name in disk.list(&format!("groups/{group}"))? {
            let folder = format!("groups/{group}/{name}");
            if !name.starts_with("checkpoint") && keep.as_ref() != Some(&folder) {
                disk.remove_folder(&folder)?;
            }
        }
    }
    Ok(found)
}

/// Deletes all that the node has of a group, beginning with what would name the rest.
pub fn remove_group(env: &mut Env, group: GroupId) {
    let remove = move |disk: &dyn Disk| {
        let folder = format!("groups/{group}");
        if disk.list(&folder)?.is_empty() {
            return Ok(());
        }
        disk.remove(&path(group))?;
        disk.sync_folder(&folder)?;
        disk.remove_folder(&folder)
    };
    env.spawn(Lane::Files, remove, |core, removed| removed.unwrap_or_else(|e| core.env.stop(e)));
}

pub struct Checkpointer {
    running: bool,
    last: Duration,
    not_before: Duration,
}

impl Checkpointer {
    pub fn new(now: Duration) -> Self {
        Self { running: false, last: now, not_before: now }
    }
}

/// One group's share of a checkpoint.
struct Share {
    key: GroupKey,
    folder: Arc<str>,
    checkpoint: Checkpoint,
    backlogs: Vec<Backlog>,
    trash: Vec<FileId>,
    /// What was written: each file's new extent, and its damaged pages.
    written: Vec<(FileId, Extent, Vec<u32>)>,
}

enum Failure {
    /// Nothing is lost, and the next checkpoint writes it all again.
    Write(io::Error),
    Sync(io::Error),
}

impl Core {
    pub(crate) fn checkpoint_if_due(&mut self) {
        let (env, checkpointer) = (&mut self.env, &mut self.checkpointer);
        let growth: u64 =
            self.groups.values().map(|group| group.replica.pages.growth_bytes()).sum();
        env.room.unwritten = growth + env.applied_bytes;
        let every = match self.groups.values().any(|group| group.replica.has_news()) {
            false => IDLE_FACTOR * env.config.checkpoint_every,
            true if env.room.left_on_disk() == 0 => RETRY_AFTER.min(env.config.checkpoint_every),
            true => env.config.checkpoint_every,
        };
        let is_due = env.wants_checkpoint
            || env.applied_bytes.max(growth / 4) >= env.config.checkpoint_bytes
            || env.since(checkpointer.last) >= every;
        if !is_due || checkpointer.running || env.now.steady < checkpointer.not_before {
            return;
        }
        env.wants_checkpoint = false;
        let mut shares: Vec<_> = self.groups.values_mut().filter_map(|g| g.share(env)).collect();
        (checkpointer.running, checkpointer.last) = (true, env.now.steady);
        let (covered, segment_bytes) = (env.applied_bytes, env.config.parcel_bytes as u64);
        let write = move |disk: &dyn Disk| write(disk, &mut shares, segment_bytes).map(|()| shares);
        env.spawn(Lane::Files, write, move |core, written| {
            core.finish_checkpoint(written, covered)
        });
    }

    fn finish_checkpoint(&mut self, written: Result<Vec<Share>, Failure>, covered: u64) {
        self.checkpointer.running = false;
        match written {
            Ok(shares) => {
                metrics::counter!("tidewater_checkpoints_total").increment(1);
                self.env.applied_bytes -= covered;
                self.measure_disk();
                for share in shares {
                    if let Some((group, env)) = self.group_by_key(share.key) {
                        group.checkpointed(env, share);
                    }
                }
            }
            Err(Failure::Write(error)) => {
                tracing::warn!(%error, "a checkpoint failed, and will be tried again");
                self.checkpointer.not_before = self.env.now.steady + RETRY_AFTER;
            }
            Err(Failure::Sync(error)) => self.env.stop(error),
        }
    }
}

impl Replica {
    /// Whether a checkpoint would write or free any file but its own.
    fn has_news(&self) -> bool {
        !self.pages.is_clean() || self.buffer.has_news() || !self.state.trash.is_empty()
    }
}

impl Group {
    fn share(&mut self, env: &Env) -> Option<Share> {
        let replica = &mut self.replica;
        if !replica.is_settled() || self.copies.is_installing() || replica.applied == 0 {
            return None;
        }
        let base = env.raft.base(replica.id)?;
        assert_eq!(base.id.index, replica.applied, "every committed entry has been applied");
        let checkpoint = Checkpoint {
            generation: replica.generation,
            settles_at: base.id,
            state: postcard::to_stdvec(&replica.state).expect("the state encodes").into(),
            lanes: replica.buffer.lanes.clone(),
            base,
        };
        let backlogs = replica.pages.backlogs();
        replica.buffer.has_dropped_files = false;
        self.repairs.note_writing(&backlogs);
        let (folder, trash) = (replica.pages.folder.clone(), replica.state.trash.clone());
        Some(Share { key: replica.key(), folder, checkpoint, backlogs, trash, written: Vec::new() })
    }

    fn checkpointed(&mut self, env: &mut Env, share: Share) {
        for (file, extent, damaged) in share.written {
            self.replica.pages.written(file, extent);
            self.repairs.want_pages(file, &damaged);
        }
        self.scrub.has_checkpointed = true;
        self.repairs.note_saved();
        self.replica.buffer.spooled(share.checkpoint.lanes);
        self.replica.state.trash.drain(..share.trash.len());
        self.copies.checkpointed(env, self.replica.id, share.checkpoint.base.id.index);
    }
}

fn write(disk: &dyn Disk, shares: &mut [Share], segment_bytes: u64) -> Result<(), Failure> {
    let mut touched = Vec::new();
    for share in shares.iter_mut() {
        share.write_files(disk, segment_bytes, &mut touched).map_err(Failure::Write)?;
    }
    if !planted("checkpoint-without-sync") {
        sync(disk, &touched).map_err(Failure::Sync)?;
    }
    for share in shares {
        share.checkpoint.store(disk, share.key.id).map_err(|error| match error.kind() {
            // Nothing relies on the new file until it has been stored without error.
            io::ErrorKind::StorageFull => Failure::Write(error),
            _ => Failure::Sync(error),
        })?;
        if let Err(error) = share.remove_unused(disk) {
            tracing::warn!(%error, "files that are no longer needed could not be removed");
        }
    }
    Ok(())
}

/// Makes files durable, and their names.
pub fn sync(disk: &dyn Disk, paths: &[String]) -> io::Result<()> {
    if paths.len() > FEW_FILES {
        return disk.sync_all();
    }
    let mut folders = BTreeSet::new();
    for path in paths {
        disk.open(path)?.sync()?;
        folders.extend(path.match_indices('/').map(|(end, _)| &path[..end]).chain([""]));
    }
    folders.into_iter().try_for_each(|folder| disk.sync_folder(folder))
}

impl Share {
    fn write_files(
        &mut self,
        disk: &dyn Disk,
        segment_bytes: u64,
        touched: &mut Vec<String>,
    ) -> io::Result<()> {
        for backlog in std::mem::take(&mut self.backlogs) {
            let damaged = backlog.write(disk, &self.folder)?;
            self.written.push((backlog.file, backlog.extent(), damaged));
            if touched.len() <= FEW_FILES {
                touched.push(file::path(&self.folder, backlog.file));
            }
        }
        for (number, lane) in (0..).zip(&mut self.checkpoint.lanes) {
            *lane = std::mem::take(lane).spool(number, segment_bytes, |segment, bytes| {
                touched.push(segment.path(&self.folder));
                disk.create(&segment.path(&self.folder))?.write_at(bytes, 0)
            })?;
        }
        Ok(())
    }

    fn remove_unused(&self, disk: &dyn Disk) -> io::Result<()> {
        for id in &self.trash {
            disk.remove(&file::path(&self.folder, *id))?;
        }
        let segments = self.checkpoint.lanes.iter().flat_map(|lane| &lane.segments);
        let used: BTreeSet<_> = segments.map(|segment| segment.name()).collect();
        let spool = format!("{}/spool", self.folder);
        let unused = disk.list(&spool)?.into_iter().filter(|name| !used.contains(name));
        unused.into_iter().try_for_each(|name| disk.remove(&format!("{spool}/{name}")))
    }
}
