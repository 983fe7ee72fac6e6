//! Converts a group's folder that 0.3.1 or earlier left, once, before the node serves.
//!
//! Each step ends with a checkpoint, and the next deletes only what that no longer needs. So after a kill the
//! next start goes on from the last one. The first already makes earlier versions refuse the folder.
//!
//! Spool files and the shared log are left as they are. They are soon gone, and until then
//! [`tidewater_formats::earlier`] reads them.

pub mod loose;
#[cfg(test)]
pub(crate) mod tests;
pub mod versions;

use crate::Config;
use crate::checkpoint::{self, Checkpoint};
use crate::files::Failure;
use crate::ledger::Ledger;
use crate::packs::{Pack, Packs};
use crate::replica::{self, Replica};
use crate::sealed::Unreadable;
use crate::state::State;
use std::io;
use tidewater_formats::stored::CHECKPOINT;
use tidewater_model::GroupId;
use tidewater_replication::disk::damage;
use tidewater_replication::{Base, Disk};

/// A step fills about this many packs, or half of the disk's free space.
const STEP_PACKS: u64 = 16;

/// It leaves a checkpoint that it can't read for [`checkpoint::load_all`] to deal with.
pub fn convert_all(disk: &dyn Disk, config: &Config) -> io::Result<()> {
    checkpoint::groups(disk)?.into_iter().try_for_each(|group| convert(disk, group, config))
}

fn convert(disk: &dyn Disk, group: GroupId, config: &Config) -> io::Result<()> {
    loop {
        let (replica, base) = match load(disk, group, !config.raft.seed) {
            Ok(Some(loaded)) => loaded,
            Err(Unreadable::Disk(error)) => return Err(error),
            Ok(None) | Err(_) => return Ok(()),
        };
        tracing::info!(%group, "converting the files of an earlier version of Tidewater");
        step(disk, replica, base, config).map_err(|failure| explained(group, failure))?;
    }
}

fn explained(group: GroupId, failure: Failure) -> io::Error {
    let (Failure::Write(error) | Failure::Sync(error)) = failure;
    let advice = match damage::is_damage(&error) {
        true => {
            ". If the disk keeps failing, start this edge on an empty folder, and its peers send copies"
        }
        false => "",
    };
    let message = format!(
        "can't convert the files of group {group}: {error}. Nothing is lost, and the next \
             start goes on from here{advice}"
    );
    io::Error::new(error.kind(), message)
}

/// `None` if there is nothing to convert.
fn load(disk: &dyn Disk, group: GroupId, seed: u64) -> Result<Option<(Replica, Base)>, Unreadable> {
    let Some(stored) = damage::read_remains(disk, &checkpoint::path(group))? else {
        return Ok(None);
    };
    let (checkpoint, ledger, packs): (Checkpoint, Option<Ledger>, Vec<Pack>) =
        CHECKPOINT.open(&stored.bytes)?;
    let folder = replica::folder(group, checkpoint.generation);
    if CHECKPOINT.is_of(&stored.bytes) && !loose::has_any(disk, &folder)? {
        return Ok(None);
    }
    let complete = |state: &mut State| {
        let index = match ledger {
            Some(ledger) => ledger.read(disk, &folder, state)?,
            None => loose::index(state.files()),
        };
        Ok(Packs::new(folder.into(), index, packs, seed))
    };
    let (mut replica, base) = checkpoint.into_replica(group, complete)?;
    replica.saving = checkpoint::Saving::new(ledger);
    Ok(Some((replica, base)))
}

fn step(disk: &dyn Disk, mut replica: Replica, base: Base, config: &Config) -> Result<(), Failure> {
    let packs = replica.pages.packs.clone();
    // The last process may have stopped between replacing the checkpoint and syncing its name.
    disk.sync_folder(&format!("groups/{}", replica.id))?;
    // This frees what the last step copied, or what it wrote in vain.
    packs.remove_unused(disk)?;
    loose::remove_unused(disk, &packs)?;
    let bytes = (STEP_PACKS * config.pack_bytes()).min(disk.free_bytes()? / 2);
    loose::pack_some(disk, &packs, config.pack_bytes(), bytes)?;
    let ledger = replica.saving.ledger().map_or(config.raft.seed, |last| last.id.wrapping_add(1));
    replica.store_whole(disk, base, ledger)
}
