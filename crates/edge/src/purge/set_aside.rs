//! The folders that no running replica has: leftovers, and replicas of another history.

use crate::checkpoint;
use std::io;
use tidewater_model::{DbId, GroupId};
use tidewater_replication::Disk;

/// Makes sure that the groups which a loop has left, and the replicas that it has replaced, stay gone.
pub fn remove_leftovers(
    disk: &dyn Disk,
    is_the_loops: impl FnMut(&GroupId) -> bool,
    held: &[GroupId],
) -> io::Result<()> {
    for group in &Vec::from_iter(checkpoint::groups(disk)?.into_iter().filter(is_the_loops)) {
        match held.contains(group) {
            true => disk.sync_folder(&format!("groups/{group}"))?,
            false => checkpoint::remove_files(disk, *group)?,
        }
    }
    match disk.sync_folder("groups") {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        synced => synced,
    }
}

/// Each folder under `parted/` that has ever had some of these databases, with those.
pub fn holding(disk: &dyn Disk, databases: &[DbId]) -> io::Result<Vec<(String, Vec<DbId>)>> {
    let mut found = Vec::new();
    for name in disk.list("parted")?.into_iter().filter(|_| !databases.is_empty()) {
        let (folder, mut held) = (format!("parted/{name}"), databases.to_vec());
        if let Some(replica) = checkpoint::load_parted(disk, &name) {
            held.retain(|db| replica.holds(*db) || replica.state.gone.contains_key(db));
        }
        found.extend((!held.is_empty()).then_some((folder, held)));
    }
    Ok(found)
}
