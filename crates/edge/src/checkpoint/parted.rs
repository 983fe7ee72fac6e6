//! Keeps a replica of a history that its group has left, which may have writes that are nowhere else.
//!
//! It goes to `parted/`, where only an operator looks, with its log since the checkpoint. Its loop tells
//! the shared log nothing meanwhile, as that would drop those entries. So a crash leaves them in one place or both.

use super::load::load_from;
use crate::env::{Env, JobKind};
use crate::replica::Replica;
use rand::Rng;
use std::io;
use tidewater_model::GroupId;
use tidewater_replication::{Base, Disk, Extract, LogId};

pub fn set_aside(env: &mut Env, group: GroupId, log: Extract, served: LogId) {
    let aside = format!("parted/{group}-{:016x}", env.random.random::<u64>());
    env.last_set_aside.insert(group, (aside.clone(), served));
    let move_aside = move |disk: &dyn Disk| {
        let folder = format!("groups/{group}");
        disk.replace(&format!("{folder}/{}", Extract::path()), &log.0)?;
        disk.sync_folder(&folder)?;
        disk.rename(&folder, &aside)?;
        tracing::warn!(%group, folder = aside, "its replica is kept until you delete it");
        [&aside, "parted", "groups"].into_iter().try_for_each(|it| disk.sync_folder(it))
    };
    env.replicas_going_aside += 1;
    env.spawn(JobKind::Files, move_aside, move |core, moved| match moved {
        Ok(()) => core.env.replicas_going_aside -= 1,
        Err(error) => core.env.stop(io::Error::new(
            error.kind(),
            format!(
                "group {group} has left the history of this edge's replica, which may have the only \
                 copy of some writes, and can't be moved to parted/: {error}"
            ),
        )),
    });
}

/// Deletes the replica that was last set aside, if the `copy` that is now stored has all its writes.
pub fn drop_if_contained(env: &mut Env, group: GroupId, copy: &Base) {
    let Some((folder, served)) = env.last_set_aside.remove(&group) else { return };
    if served.index > 0 && copy.continues(served) {
        tracing::info!(%group, folder, "the group has all that replica's writes, so it is deleted");
        let delete = move |disk: &dyn Disk| {
            let is_alone = disk.list("parted")?.iter().all(|it| folder == format!("parted/{it}"));
            disk.remove_folder(if is_alone { "parted" } else { &folder })
        };
        env.spawn(JobKind::Files, delete, |_, deleted| {
            if let Err(error) = deleted {
                tracing::warn!(%error, "a replica stays in parted/ until you delete it");
            }
        });
    }
}

/// The replica in `parted/{name}` as of its last entry, unless some of it can't be read.
pub fn load_parted(disk: &dyn Disk, name: &str) -> Option<Replica> {
    let (folder, group) =
        (format!("parted/{name}"), GroupId(name.split('-').next()?.parse().ok()?));
    let checkpoint = load_from(disk, &folder, group, 0).ok()?;
    let Some(log) = disk.read(&format!("{folder}/{}", Extract::path())).ok()? else {
        // 0.4.0 kept no log.
        return checkpoint.map(|(replica, _)| replica);
    };
    let (mut replica, base) =
        checkpoint.unwrap_or_else(|| (Replica::empty(group, 0), Default::default()));
    for (id, data) in Extract(log).entries()?.iter().filter(|(id, _)| id.index > base.id.index) {
        replica.apply(*id, data).ok()?;
    }
    Some(replica)
}
