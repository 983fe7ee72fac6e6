//! Writes what has been applied to files, so that the shared log can be trimmed.
//!
//! The order is: packs, the ledger and spool files, each synced, then the group's `checkpoint` file by
//! an atomic replace, and only then any deletion. Nothing that a checkpoint names is ever written
//! again, so a crash at any point leaves the last one whole, and the log since.

mod load;
mod pace;
mod parted;
mod rounds;
mod run;
mod share;

pub use load::{groups, load, load_all};
pub use parted::{drop_if_contained, load_parted, set_aside};
pub use rounds::Rounds;
pub use run::Checkpointer;
pub use share::Saving;

use crate::buffer::{self, Buffer, Segment};
use crate::env::{Env, JobKind};
use crate::files::Failure;
use crate::ledger::Ledger;
use crate::packs::{Pack, Packs};
use crate::replica::Replica;
use crate::sealed::Unreadable;
use crate::state::State;
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use std::{io, sync::Arc};
use tidewater_formats::{codec, stored::CHECKPOINT};
use tidewater_model::GroupId;
use tidewater_replication::{Base, Disk, LogId};

/// A group as of one entry, but for its pages.
#[derive(Clone, Serialize, Deserialize)]
pub struct Checkpoint {
    pub generation: u64,
    pub base: Base,
    /// An encoded [`State`], with the ends of the latest terms. In the `checkpoint` file the state
    /// lacks what the ledger holds.
    state: Bytes,
    queues: Vec<buffer::Queue>,
    /// What `state` will be made of as it is stored. The chunks of a large write may be in it, and
    /// encoding those would hold the core for longer than an election takes.
    #[serde(skip)]
    unencoded: Option<Arc<(State, Vec<LogId>)>>,
}

pub fn path(group: GroupId) -> String {
    format!("groups/{group}/checkpoint")
}

fn encode_state(state: &State, term_ends: &[LogId]) -> Bytes {
    codec::encode(&(state, term_ends)).into()
}

impl Checkpoint {
    /// With the whole state, of a replica that has just been loaded.
    pub fn whole(replica: &Replica, base: Base) -> Self {
        let state = encode_state(&replica.state, &replica.term_ends);
        Self {
            generation: replica.generation,
            base,
            state,
            queues: replica.buffer.queues.clone(),
            unencoded: None,
        }
    }

    /// Without the queues, and without what the ledger holds.
    fn brief(replica: &Replica, base: Base) -> Self {
        let unencoded = Some(Arc::new((replica.state.without_ledger(), replica.term_ends.clone())));
        Self {
            generation: replica.generation,
            base,
            state: Bytes::new(),
            queues: Vec::new(),
            unencoded,
        }
    }

    /// Those that have files.
    pub fn segments(&self) -> impl Iterator<Item = &Arc<Segment>> {
        self.queues.iter().flat_map(|queue| &queue.segments).filter(|it| it.has_file())
    }

    pub fn queue_mut(&mut self, queue: u32) -> &mut buffer::Queue {
        &mut self.queues[queue as usize]
    }

    /// `complete` adds whatever the state lacks, and gives the packs.
    pub fn into_replica(
        self,
        group: GroupId,
        complete: impl FnOnce(&mut State) -> Result<Arc<Packs>, Unreadable>,
    ) -> Result<(Replica, Base), Unreadable> {
        let (mut state, term_ends): (State, _) = codec::decode(&self.state)?;
        state.cluster_version.check_is_known()?;
        let (packs, buffer) = (complete(&mut state)?, Buffer::new(self.queues));
        if let Some(converted) = std::mem::take(&mut state.whole_versions).convert() {
            state.versions = converted;
        }
        let mut replica =
            Replica::new(group, self.generation, self.base.id.index, state, buffer, packs);
        (replica.term_ends, replica.incarnation) = (term_ends, self.base.id.incarnation);
        Ok((replica, self.base))
    }

    /// All that it names must be durable.
    fn store(
        &mut self,
        disk: &dyn Disk,
        group: GroupId,
        ledger: Ledger,
        packs: Vec<Pack>,
    ) -> Result<(), Failure> {
        if let Some((state, term_ends)) = self.unencoded.take().as_deref() {
            self.state = encode_state(state, term_ends);
        }
        let mut bytes = Vec::new();
        CHECKPOINT.seal(&(&*self, ledger, packs), &mut bytes);
        self.state = Bytes::new();
        disk.replace(&path(group), &bytes).map_err(|error| match error.kind() {
            // Nothing relies on the new file until it has been stored without error.
            io::ErrorKind::StorageFull => Failure::Write(error),
            _ => Failure::Sync(error),
        })
    }
}

/// Begins with what would name the rest.
pub fn remove_files(disk: &dyn Disk, group: GroupId) -> io::Result<()> {
    let folder = format!("groups/{group}");
    if disk.list(&folder)?.is_empty() {
        return Ok(());
    }
    disk.remove(&path(group))?;
    disk.sync_folder(&folder)?;
    disk.remove_folder(&folder)
}

/// Deletes all that the node has of a group.
pub fn remove_group(env: &mut Env, group: GroupId) {
    let remove = move |disk: &dyn Disk| remove_files(disk, group);
    env.spawn(JobKind::Files, remove, |core, removed| match removed {
        // Raft remembers the removal, and asks for it again at the next start.
        Err(error) if error.kind() == io::ErrorKind::StorageFull => {}
        removed => removed.unwrap_or_else(|error| core.env.stop(error)),
    });
}

fn warn_of_leftovers(removed: io::Result<()>) {
    if let Err(error) = removed {
        tracing::warn!(%error, "files that are no longer needed could not be removed");
    }
}
