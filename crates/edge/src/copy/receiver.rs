//! Takes a copy's chunks, and swaps the copy in once it is whole and checked.

use super::salvage::Salvage;
use super::{CHECKPOINT, Chunk, Copies, LONGEST_SILENCE, Piece};
use crate::checkpoint::Checkpoint;
use crate::env::{Env, JobKind};
use crate::files::Failure;
use crate::group::Group;
use crate::packs::Packs;
use crate::peer::{Body, PeerMessage};
use crate::replica::{self, Replica};
use std::{io, sync::Arc, time::Duration};
use tidewater_formats::stored::COPY;
use tidewater_model::{GroupId, NodeId};
use tidewater_replication::{Base, Disk, LogId};

pub struct Receiving {
    from: NodeId,
    copy: u64,
    packs: Arc<Packs>,
    next: u64,
    writing: bool,
    installing: bool,
    progressed: Duration,
}

enum Written {
    Part,
    /// Every file is here, and some are not checked yet.
    Arrived(Box<Salvage>),
    Stored(Box<(Replica, Base)>),
}

impl Copies {
    pub fn is_installing(&self) -> bool {
        self.receiving.as_ref().is_some_and(|receiving| receiving.installing)
    }

    pub(super) fn drop_if_stalled(&mut self, env: &mut Env, id: GroupId) {
        let is_stalled =
            |it: &mut Receiving| !it.writing && env.since(it.progressed) > LONGEST_SILENCE;
        if let Some(stalled) = self.receiving.take_if(is_stalled) {
            discard(env, replica::folder(id, stalled.copy));
        }
    }
}

impl Group {
    pub fn receive_chunk(&mut self, env: &mut Env, from: NodeId, chunk: Chunk) {
        let (id, now, Chunk { copy, number, .. }) = (self.replica.id, env.now.steady, &chunk);
        let (copy, number) = (*copy, *number);
        let copied = PeerMessage::new(id, Body::Copied { copy, chunk: number });
        if copy == self.replica.generation {
            return env.send(from, copied);
        }
        let is_other = |it: &Receiving| it.copy != copy && !it.writing;
        if number == 0
            && env.raft.leader(id) == Some(from)
            && self.copies.receiving.as_ref().is_none_or(is_other)
        {
            let fresh = Receiving {
                from,
                copy,
                packs: Packs::empty(replica::folder(id, copy).into(), copy),
                next: 0,
                writing: false,
                installing: false,
                progressed: now,
            };
            if let Some(old) = self.copies.receiving.replace(fresh) {
                discard(env, replica::folder(id, old.copy));
            }
        }
        let Some(receiving) = self.copies.receiving.as_mut().filter(|it| it.copy == copy) else {
            return;
        };
        if number < receiving.next {
            return env.send(from, copied);
        }
        if receiving.installing {
            return env.send(from, PeerMessage::new(id, Body::Installing(copy)));
        }
        if number > receiving.next || receiving.writing {
            return;
        }
        (receiving.writing, receiving.installing) = (true, chunk.is_last);
        let (packs, pack_bytes) = (receiving.packs.clone(), env.config.pack_bytes());
        self.write_copy(env, move |disk| write_chunk(disk, id, chunk, packs, pack_bytes));
    }

    /// If `write` fails, the copy can't be used, and the old replica is untouched.
    fn write_copy(
        &mut self,
        env: &mut Env,
        write: impl FnOnce(&dyn Disk) -> Result<Written, Failure> + Send + 'static,
    ) {
        env.spawn_for(self.key(), JobKind::Files, write, |group, env, written| {
            let receiving = group.copies.receiving.as_mut().expect("it stays while it writes");
            let (id, &Receiving { from, copy, next, .. }) = (group.replica.id, &*receiving);
            match written {
                Ok(Written::Part) => {
                    (receiving.next, receiving.writing, receiving.progressed) =
                        (next + 1, false, env.now.steady);
                }
                Ok(Written::Arrived(salvage)) => return group.salvage(env, salvage),
                Ok(Written::Stored(copied)) => group.install(env, copied.0, copied.1),
                Err(Failure::Write(error)) => {
                    tracing::warn!(group = %id, %error, "a copy was dropped");
                    group.copies.receiving = None;
                    return discard(env, replica::folder(id, copy));
                }
                Err(Failure::Sync(error)) => return env.stop(error),
            }
            env.send(from, PeerMessage::new(id, Body::Copied { copy, chunk: next }));
        });
    }

    fn salvage(&mut self, env: &mut Env, mut salvage: Box<Salvage>) {
        let (id, applied) = (self.replica.id, self.replica.last_applied());
        // Another history has other pages and records under the same numbers.
        if !salvage.checkpoint.base.continues(applied) {
            return self.write_copy(env, move |disk| store(disk, id, *salvage, applied));
        }
        env.raft.learn_committed(id, &std::mem::take(&mut salvage.committed));
        let was_empty = env.raft.status(id).is_some_and(|status| status.last.index == 0);
        if was_empty || salvage.is_done() {
            return self.write_copy(env, move |disk| store(disk, id, *salvage, applied));
        }
        let old_pieces = salvage.old_pieces(&self.replica);
        let pack_bytes = env.config.pack_bytes();
        self.write_copy(env, move |disk| {
            salvage.step(disk, old_pieces, pack_bytes).map(|()| Written::Arrived(salvage))
        });
    }

    fn install(&mut self, env: &mut Env, replica: Replica, base: Base) {
        tracing::info!(group = %replica.id, index = base.id.index, "installed a copy");
        metrics::counter!("tidewater_copies_installed_total").increment(1);
        discard(env, self.replica.pages.folder.to_string());
        self.copies = Copies::default();
        env.raft.install(replica.id, base);
        self.replace_replica(env, replica);
        self.scrub.make_urgent();
    }
}

fn write_chunk(
    disk: &dyn Disk,
    group: GroupId,
    chunk: Chunk,
    packs: Arc<Packs>,
    pack_bytes: u64,
) -> Result<Written, Failure> {
    let (folder, mut writer) = (&packs.folder, packs.writer(disk, pack_bytes));
    for piece in &chunk.pieces {
        match piece {
            Piece::Block(block) => writer.add_block(block),
            Piece::File { path, offset, bytes } => {
                disk.create(&format!("{folder}/{path}"))?.write_at(bytes, *offset)?
            }
        }
    }
    writer.commit()?;
    if !chunk.is_last {
        return Ok(Written::Part);
    }
    let path = format!("{folder}/{CHECKPOINT}");
    let bytes = disk.read(&path)?.unwrap_or_default();
    disk.remove(&path)?;
    let mut checkpoint: Checkpoint = COPY.open(&bytes).map_err(io::Error::other)?;
    checkpoint.generation = chunk.copy;
    let copied = checkpoint.clone().into_replica(group, |_| Ok(packs.clone()));
    Ok(Written::Arrived(Box::new(Salvage::new(checkpoint, &copied.map_err(io::Error::other)?.0))))
}

fn store(
    disk: &dyn Disk,
    group: GroupId,
    Salvage { checkpoint, packs, .. }: Salvage,
    applied: LogId,
) -> Result<Written, Failure> {
    if checkpoint.base.id <= applied {
        return Err(io::Error::other("the member has caught up without it").into());
    }
    let copied = checkpoint.into_replica(group, |_| Ok(packs));
    let (mut replica, base) = copied.map_err(io::Error::other)?;
    replica.store_copy(disk, base.clone())?;
    Ok(Written::Stored(Box::new((replica, base))))
}

fn discard(env: &mut Env, folder: String) {
    env.spawn(
        JobKind::Files,
        move |disk| disk.remove_folder(&folder),
        |_, removed| {
            if let Err(error) = removed {
                tracing::warn!(%error, "an old replica stays on the disk until the next start");
            }
        },
    );
}
