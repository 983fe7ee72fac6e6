//! Takes a copy's chunks, and swaps the copy in once it is whole and checked.

use super::draft::Draft;
use super::salvage::Salvage;
use super::{Chunk, Copies, LONGEST_SILENCE, Want};
use crate::env::{Env, JobKind};
use crate::files::Failure;
use crate::group::Group;
use crate::peer::{Body, PeerMessage};
use crate::replica::{self, Replica};
use rand::Rng;
use std::{io, time::Duration};
use tidewater_model::{GroupId, NodeId};
use tidewater_replication::{Base, Disk, LogId};

/// How long a member that is still behind keeps its draft for another attempt.
const DRAFT_LIFE: Duration = Duration::from_secs(600);

pub struct Receiving {
    from: NodeId,
    /// The present attempt, and what it is a copy of.
    copy: u64,
    base: Base,
    generation: u64,
    /// Away while it writes, and until the first chunk has made it.
    draft: Option<Box<Draft>>,
    next: u64,
    /// The answer to the chunk before that.
    wanted: Vec<Want>,
    writing: bool,
    installing: bool,
    /// If so, all its files are checked once it is installed.
    may_be_damaged: bool,
    progressed: Duration,
}

enum Written {
    Part(Box<Draft>, Vec<Want>),
    /// Every file is here, and some are not checked yet.
    Arrived(Box<Salvage>),
    Stored(Box<(Replica, Base)>),
}

impl Copies {
    pub fn is_receiving(&self) -> bool {
        self.receiving.is_some()
    }

    pub fn is_installing(&self) -> bool {
        self.receiving.as_ref().is_some_and(|receiving| receiving.installing)
    }

    pub(super) fn drop_if_stalled(&mut self, env: &mut Env, replica: &Replica) {
        let is_stalled = |it: &mut Receiving| {
            let is_behind = replica.applied < it.base.id.index;
            let patience = if is_behind { DRAFT_LIFE } else { LONGEST_SILENCE };
            !it.writing && env.since(it.progressed) > patience
        };
        if let Some(stalled) = self.receiving.take_if(is_stalled) {
            discard(env, replica::folder(replica.id, stalled.generation));
        }
    }

    fn begin_receiving(&mut self, env: &mut Env, id: GroupId, from: NodeId, copy: u64, base: Base) {
        let (mut generation, mut draft) = (env.random.random(), None);
        if let Some(old) = self.receiving.take() {
            // Another history has other pages under the same revisions.
            if old.base.id == base.id || base.continues(old.base.id) || old.base.continues(base.id)
            {
                metrics::counter!("tidewater_copies_resumed_total").increment(1);
                (generation, draft) = (old.generation, old.draft);
            } else {
                discard(env, replica::folder(id, old.generation));
            }
        }
        self.receiving = Some(Receiving {
            from,
            copy,
            base,
            generation,
            draft,
            next: 0,
            wanted: Vec::new(),
            writing: false,
            installing: false,
            may_be_damaged: false,
            progressed: env.now.steady,
        });
    }
}

impl Group {
    pub fn receive_chunk(&mut self, env: &mut Env, from: NodeId, chunk: Chunk) {
        let (id, copy, number) = (self.replica.id, chunk.copy, chunk.number);
        let copied = |wanted| PeerMessage::new(id, Body::Copied { copy, chunk: number, wanted });
        if self.copies.installed == Some(copy) {
            return env.send(from, copied(Vec::new()));
        }
        let is_other = |it: &Receiving| it.copy != copy && !it.writing;
        if number == 0
            && env.raft.leader(id) == Some(from)
            && chunk.base.id > self.replica.last_applied()
            && self.copies.receiving.as_ref().is_none_or(is_other)
        {
            self.copies.begin_receiving(env, id, from, copy, chunk.base.clone());
        }
        let Some(receiving) = self.copies.receiving.as_mut().filter(|it| it.copy == copy) else {
            return;
        };
        if number + 1 == receiving.next {
            return env.send(from, copied(receiving.wanted.clone()));
        }
        if receiving.installing {
            return env.send(from, PeerMessage::new(id, Body::Installing(copy)));
        }
        if number != receiving.next || receiving.writing {
            return;
        }
        (receiving.writing, receiving.installing) = (true, chunk.is_last);
        receiving.may_be_damaged = !chunk.is_checked;
        let (draft, generation) = (receiving.draft.take(), receiving.generation);
        let pack_bytes = env.config.pack_bytes();
        self.write_copy(env, move |disk| {
            let new = || Box::new(Draft::new(disk, id, generation, &chunk.base));
            let mut draft = draft.unwrap_or_else(new);
            let wanted = draft.take(disk, &chunk, pack_bytes)?;
            match chunk.is_last {
                true => Ok(Written::Arrived(Box::new(draft.finish(disk, pack_bytes)?))),
                false => Ok(Written::Part(draft, wanted)),
            }
        });
    }

    /// If `write` fails, the copy can't be used, and the old replica is untouched.
    fn write_copy(
        &mut self,
        env: &mut Env,
        write: impl FnOnce(&dyn Disk) -> Result<Written, Failure> + Send + 'static,
    ) {
        env.spawn_for(self.key(), JobKind::Files, write, |group, env, written| {
            let receiving = group.copies.receiving.as_mut().expect("it stays while it writes");
            let (id, &Receiving { from, copy, generation, next, may_be_damaged, .. }) =
                (group.replica.id, &*receiving);
            let wanted = match written {
                Ok(Written::Part(draft, wanted)) => {
                    (receiving.draft, receiving.wanted) = (Some(draft), wanted.clone());
                    (receiving.next, receiving.writing, receiving.progressed) =
                        (next + 1, false, env.now.steady);
                    wanted
                }
                Ok(Written::Arrived(salvage)) => {
                    receiving.may_be_damaged |= salvage.came_damaged;
                    return group.salvage(env, salvage);
                }
                Ok(Written::Stored(copied)) => {
                    group.install(env, copy, copied.0, copied.1);
                    if may_be_damaged {
                        group.scrub.make_urgent();
                    }
                    Vec::new()
                }
                Err(Failure::Write(error)) => {
                    tracing::warn!(group = %id, %error, "a copy was dropped");
                    let dropped = group.copies.receiving.take().expect("it stays while it writes");
                    group.note_dropped_copy(env, dropped.base, &error);
                    return discard(env, replica::folder(id, generation));
                }
                Err(Failure::Sync(error)) => return env.stop(error),
            };
            env.send(from, PeerMessage::new(id, Body::Copied { copy, chunk: next, wanted }));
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

    fn install(&mut self, env: &mut Env, copy: u64, replica: Replica, base: Base) {
        tracing::info!(group = %replica.id, index = base.id.index, "installed a copy");
        metrics::counter!("tidewater_copies_installed_total").increment(1);
        discard(env, self.replica.pages.folder.to_string());
        self.copies = Copies { installed: Some(copy), ..Copies::default() };
        crate::checkpoint::drop_if_contained(env, replica.id, &base);
        env.raft.install(replica.id, base);
        self.replace_replica(env, replica);
    }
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
