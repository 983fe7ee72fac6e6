//! Reads groups' checkpoints.

use super::{Checkpoint, Saving, path, warn_of_leftovers};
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

/// `None` if the group has no checkpoint. `seed` is for [`Packs::new`].
pub fn load(
    disk: &dyn Disk,
    group: GroupId,
    seed: u64,
) -> Result<Option<(Replica, Base)>, Unreadable> {
    load_from(disk, &format!("groups/{group}"), group, seed)
}

/// As [`load`], wherever the group's folder lies.
pub fn load_from(
    disk: &dyn Disk,
    top: &str,
    group: GroupId,
    seed: u64,
) -> Result<Option<(Replica, Base)>, Unreadable> {
    let file = format!("{top}/checkpoint");
    let Some(damage::Remains { bytes, .. }) = damage::read_remains(disk, &file)? else {
        return Ok(None);
    };
    let (checkpoint, ledger, packs): (Checkpoint, Ledger, Vec<Pack>) = CHECKPOINT.open(&bytes)?;
    let folder = replica::folder_in(top, checkpoint.generation);
    let complete = |state: &mut State| {
        let index = ledger.read(disk, &folder, state)?;
        Ok(Packs::new(folder.into(), index, packs, seed))
    };
    let (mut replica, base) = checkpoint.into_replica(group, complete)?;
    replica.saving = Saving::new(Some(ledger));
    Ok(Some((replica, base)))
}

#[derive(Default)]
pub struct Found {
    pub sound: Vec<(Replica, Base)>,
    /// Groups whose checkpoint was damaged, and has been removed.
    pub damaged: Vec<GroupId>,
}

/// Those that have a folder.
pub fn groups(disk: &dyn Disk) -> io::Result<Vec<GroupId>> {
    Ok(disk.list("groups")?.iter().filter_map(|name| name.parse().ok().map(GroupId)).collect())
}

/// Reads every group's checkpoint, and removes the files that none of them names.
pub fn load_all(disk: &dyn Disk, seed: u64) -> io::Result<Found> {
    let mut found = Found::default();
    for group in groups(disk)? {
        let (folder, mut keep) = (format!("groups/{group}"), None);
        // The last process may have stopped between replacing the file and syncing its name.
        disk.sync_folder(&folder)?;
        match load(disk, group, seed) {
            Ok(None) => {}
            Ok(Some((replica, base))) => {
                let (packs, ledger) = (&replica.pages.packs, replica.saving.ledger());
                warn_of_leftovers(packs.remove_unused(disk));
                warn_of_leftovers(Ledger::remove_all_but(ledger, disk, &packs.folder));
                keep = Some(packs.folder.to_string());
                found.sound.push((replica, base));
            }
            Err(Unreadable::Damaged) => {
                tracing::error!(%group, "the checkpoint is damaged, so a peer will send a copy");
                disk.remove(&path(group))?;
                disk.sync_folder(&folder)?;
                found.damaged.push(group);
            }
            Err(error) => return Err(io::Error::other(format!("{}: {error}", path(group)))),
        }
        for name in disk.list(&folder)? {
            let inner = format!("{folder}/{name}");
            if !name.starts_with("checkpoint") && keep.as_ref() != Some(&inner) {
                warn_of_leftovers(disk.remove_folder(&inner));
            }
        }
    }
    Ok(found)
}
