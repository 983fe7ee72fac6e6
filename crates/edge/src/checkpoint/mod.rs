//! Writes what has been applied to files, so that the shared log can be trimmed.
//!
//! The order is: pages and spool files, each synced, then each group's `checkpoint` file by an atomic
//! replace, and only then any deletion. A crash at any point leaves the last checkpoint and the log
//! since, which replays over whatever reached the files, however new.

mod pace;
mod run;
mod share;

use crate::ledger::Ledger;
pub use run::Checkpointer;
pub use share::Failure;

use crate::buffer::{self, Buffer, Segment};
use crate::env::{Env, Lane};
use crate::replica::{self, Replica};
use crate::sealed::{self, Magic, Unreadable};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::{io, sync::Arc};
use tidewater_model::GroupId;
use tidewater_replication::disk::damage;
use tidewater_replication::{Base, Disk, LogId};

const MAGIC: Magic = *b"TWCKPT\x00\x01";
/// The state is in a ledger, which follows the checkpoint.
const LEDGER_MAGIC: Magic = *b"TWCKPT\x00\x02";

#[derive(Clone, Serialize, Deserialize)]
pub struct Checkpoint {
    pub generation: u64,
    pub base: Base,
    /// The files may hold anything up to this entry.
    pub settles_at: LogId,
    /// An encoded [`State`](crate::state::State), then the ends of the latest terms and its lineage.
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

    /// The stored checkpoint with its whole state, and its ledger.
    pub fn load(
        disk: &dyn Disk,
        group: GroupId,
    ) -> Result<Option<(Self, Option<Ledger>)>, Unreadable> {
        let Some(damage::Remains { bytes, .. }) = damage::read_remains(disk, &path(group))? else {
            return Ok(None);
        };
        if bytes.starts_with(&MAGIC) {
            return Ok(Some((Self::decode(&bytes)?, None)));
        }
        let (mut checkpoint, ledger): (Self, Ledger) = sealed::open(LEDGER_MAGIC, &bytes)?;
        let (mut state, rest) = postcard::take_from_bytes(&checkpoint.state)?;
        ledger.read(disk, &replica::folder(group, checkpoint.generation), &mut state)?;
        checkpoint.state = [&postcard::to_stdvec(&state)?, rest].concat().into();
        Ok(Some((checkpoint, Some(ledger))))
    }

    pub fn encode(&self) -> Vec<u8> {
        let mut bytes = Vec::new();
        sealed::seal(MAGIC, self, &mut bytes);
        bytes
    }

    /// The same checkpoint, over files that were copied while they changed.
    pub fn moved_to(self, generation: u64, settles_at: LogId) -> Self {
        Self { generation, settles_at, ..self }
    }

    pub fn segments(&self) -> impl Iterator<Item = &Arc<Segment>> {
        self.lanes.iter().flat_map(|lane| &lane.segments)
    }

    pub fn lane_mut(&mut self, lane: u32) -> &mut buffer::Lane {
        &mut self.lanes[lane as usize]
    }

    pub fn store(&self, disk: &dyn Disk, group: GroupId) -> io::Result<()> {
        disk.replace(&path(group), &self.encode())
    }

    pub fn into_replica(self, group: GroupId) -> io::Result<(Replica, Base)> {
        let (state, mut rest) = postcard::take_from_bytes(&self.state).map_err(io::Error::other)?;
        let buffer = Buffer::new(self.lanes);
        let mut replica = Replica::new(group, self.generation, self.base.id.index, state, buffer);
        replica.settles_at = self.settles_at;
        if !rest.is_empty() {
            (replica.term_ends, rest) =
                postcard::take_from_bytes(rest).map_err(io::Error::other)?;
        }
        if !rest.is_empty() {
            replica.state.lineage = postcard::from_bytes(rest).map_err(io::Error::other)?;
        }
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
        // The last process may have stopped between replacing the file and syncing its name.
        disk.sync_folder(&format!("groups/{group}"))?;
        match Checkpoint::load(disk, group).transpose() {
            None => {}
            Some(Ok((checkpoint, ledger))) => {
                keep = Some(replica::folder(group, checkpoint.generation));
                let (mut replica, base) = checkpoint.into_replica(group)?;
                replica.ledger = ledger;
                found.sound.push((replica, base));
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
    env.spawn(Lane::Files, remove, |core, removed| match removed {
        // Raft remembers the removal, and asks for it again at the next start.
        Err(error) if error.kind() == io::ErrorKind::StorageFull => {}
        removed => removed.unwrap_or_else(|error| core.env.stop(error)),
    });
}

/// Makes files durable, and their names.
pub fn sync(disk: &dyn Disk, paths: &[String]) -> io::Result<()> {
    let mut folders = BTreeSet::new();
    for path in paths {
        disk.open(path)?.sync()?;
        folders.extend(path.match_indices('/').map(|(end, _)| &path[..end]).chain([""]));
    }
    folders.into_iter().try_for_each(|folder| disk.sync_folder(folder))
}

pub fn remove_others(
    disk: &dyn Disk,
    folder: &str,
    is_used: impl Fn(&str) -> bool,
) -> io::Result<()> {
    let mut unused = disk.list(folder)?.into_iter().filter(|name| !is_used(name));
    unused.try_for_each(|name| disk.remove(&format!("{folder}/{name}")))
}
