//! Sends a whole group to a member that lags behind the leader's log.
//!
//! The leader sends its last checkpoint and then its files, as they are, while it goes on writing
//! them. That is no worse than a torn checkpoint: replaying the log mends it. So a copy takes no
//! snapshot and pauses nothing. The receiver builds it beside its old replica, and swaps at the end.

mod reader;

use crate::checkpoint::{self, Checkpoint};
use crate::env::{Env, Lane};
use crate::group::Group;
use crate::peer::{Body, PeerMessage};
use crate::replica::{self, Replica};
use bytes::Bytes;
use rand::Rng;
use reader::{Reader, list_files};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::{io, time::Duration};
use tidewater_model::{GroupId, NodeId};
use tidewater_replication::{Base, Disk, Index, LogId};

const PARCELS_IN_CHUNK: usize = 4;
/// After this many copies have ended at damage that stays, the next goes as it is.
const STRICT_ATTEMPTS: u32 = 3;
const RESEND_AFTER: Duration = Duration::from_secs(1);
/// Either end gives up after this long without progress.
const PATIENCE: Duration = Duration::from_secs(15);
/// The most log that the leader keeps in memory for the sake of a copy.
const HELD_LOG_BYTES: u64 = 2 << 30;
/// What the checkpoint is called while it travels with the files.
const CHECKPOINT: &str = "copied-checkpoint";

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Chunk {
    /// Also the generation of the replica that it makes.
    copy: u64,
    number: u64,
    pieces: Vec<Piece>,
    /// Set on the last chunk: no file holds anything from beyond this entry.
    settles_at: Option<LogId>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Piece {
    /// Within the replica's folder.
    path: String,
    offset: u64,
    bytes: Bytes,
}

#[derive(Default)]
pub struct Copies {
    /// Members whose copy waits until this node has checked its own files, and since when that
    /// has been held up by repairs.
    waiting: BTreeMap<NodeId, Duration>,
    sending: BTreeMap<NodeId, Sending>,
    /// How many copies in a row have ended at damage.
    failures: u32,
    receiving: Option<Receiving>,
    /// A checkpoint that Raft has not been told of, so that it keeps the log that a copy needs.
    withheld: Option<Index>,
}

struct Sending {
    copy: u64,
    /// Away while it reads.
    reader: Option<Reader>,
    unanswered: Option<Chunk>,
    sent: Duration,
    progressed: Duration,
}

struct Receiving {
    copy: u64,
    next: u64,
    writing: bool,
    installing: bool,
    progressed: Duration,
}

impl Copies {
    pub fn is_installing(&self) -> bool {
        self.receiving.as_ref().is_some_and(|receiving| receiving.installing)
    }

    pub fn stop_sending(&mut self) {
        self.waiting.clear();
        self.sending.clear();
    }

    pub fn checkpointed(&mut self, env: &mut Env, group: GroupId, index: Index) {
        match self.sending.is_empty() {
            true => env.raft.checkpointed(group, index),
            false => self.withheld = Some(index),
        }
    }

    fn sending(&mut self, member: NodeId, copy: u64) -> Option<&mut Sending> {
        self.sending.get_mut(&member).filter(|sending| sending.copy == copy)
    }
}

impl Group {
    pub fn start_copy(&mut self, env: &mut Env, member: NodeId) {
        let Copies { waiting, sending, .. } = &mut self.copies;
        if !sending.contains_key(&member) && !waiting.contains_key(&member) {
            waiting.insert(member, env.now.steady);
            self.scrub.hurry();
        }
    }

    /// Damage that was copied could replace the last sound replica, so it is repaired first. If no
    /// peer can repair it, or the group can't commit without this member, the copy goes anyway.
    fn start_checked_copies(&mut self, env: &mut Env) {
        if self.scrub.is_hurrying() && self.replica.is_settled() {
            self.copies.waiting.values_mut().for_each(|since| *since = env.now.steady);
            return self.scrub_some(env);
        }
        for (member, since) in std::mem::take(&mut self.copies.waiting) {
            if self.repairs.is_idle() || env.since(since) > PATIENCE {
                self.send_copy(env, member);
            } else {
                self.copies.waiting.insert(member, since);
            }
        }
    }

    fn send_copy(&mut self, env: &mut Env, member: NodeId) {
        let (id, copy, now) = (self.replica.id, env.random.random(), env.now.steady);
        tracing::info!(group = %id, %member, "sending a copy");
        let sending = Sending { copy, reader: None, unanswered: None, sent: now, progressed: now };
        self.copies.sending.insert(member, sending);
        let folder = self.replica.pages.folder.clone();
        let strict = self.scrub.has_checkpointed && self.copies.failures < STRICT_ATTEMPTS;
        let open = move |disk: &dyn Disk| Reader::open(disk, id, folder, strict);
        env.spawn_for(self.key(), Lane::Files, open, move |group, env, reader| match reader {
            Ok(reader) => group.send_chunk(env, member, copy, 0, reader),
            Err(error) => {
                tracing::error!(group = %id, %error, "no copy can be made until the next checkpoint");
                env.wants_checkpoint = true;
                group.copies.sending.remove(&member);
            }
        });
    }

    fn send_chunk(
        &mut self,
        env: &mut Env,
        member: NodeId,
        copy: u64,
        number: u64,
        mut reader: Reader,
    ) {
        let room = PARCELS_IN_CHUNK * env.config.parcel_bytes;
        let read = move |disk: &dyn Disk| (reader.read(disk, room), reader);
        env.spawn_for(self.key(), Lane::Files, read, move |group, env, (pieces, reader)| {
            let Some(sending) = group.copies.sending(member, copy) else { return };
            let pieces = match pieces {
                Ok(pieces) => pieces,
                Err(error) => {
                    tracing::warn!(%error, "a copy starts again, once its files are repaired");
                    group.copies.sending.remove(&member);
                    group.copies.failures += 1;
                    return group.start_copy(env, member);
                }
            };
            let newest = group.replica.last_applied().max(group.replica.settles_at);
            let settles_at = reader.is_done().then_some(newest);
            let chunk = Chunk { copy, number, pieces, settles_at };
            env.send(member, PeerMessage::new(group.replica.id, Body::Copy(chunk.clone())));
            (sending.reader, sending.unanswered) = (Some(reader), Some(chunk));
            (sending.sent, sending.progressed) = (env.now.steady, env.now.steady);
        });
    }

    pub fn chunk_received(&mut self, env: &mut Env, member: NodeId, copy: u64, number: u64) {
        let Some(sending) = self.copies.sending(member, copy) else { return };
        let Some(chunk) = sending.unanswered.take_if(|chunk| chunk.number == number) else {
            return;
        };
        match (chunk.settles_at, sending.reader.take()) {
            (None, Some(reader)) => self.send_chunk(env, member, copy, number + 1, reader),
            // Lingering gives Raft time to hear from the member before it asks for another copy.
            _ => {
                sending.progressed = (env.now.steady + 2 * RESEND_AFTER).saturating_sub(PATIENCE);
                self.copies.failures = 0;
            }
        }
    }

    pub fn tend_copies(&mut self, env: &mut Env) {
        if !self.copies.waiting.is_empty() {
            self.start_checked_copies(env);
        }
        let (id, copies) = (self.replica.id, &mut self.copies);
        copies.sending.retain(|member, sending| {
            if let Some(chunk) =
                sending.unanswered.as_ref().filter(|_| env.since(sending.sent) > RESEND_AFTER)
            {
                env.send(*member, PeerMessage::new(id, Body::Copy(chunk.clone())));
                sending.sent = env.now.steady;
            }
            env.since(sending.progressed) < PATIENCE
                && env.raft.uncheckpointed_bytes() < HELD_LOG_BYTES
        });
        if let Some(index) = copies.withheld.take() {
            copies.checkpointed(env, id, index);
        }
        let is_stalled = |it: &mut Receiving| !it.writing && env.since(it.progressed) > PATIENCE;
        if let Some(stalled) = copies.receiving.take_if(is_stalled) {
            discard(env, replica::folder(id, stalled.copy));
        }
    }

    pub fn receive_chunk(&mut self, env: &mut Env, from: NodeId, chunk: Chunk) {
        let (id, now, Chunk { copy, number, .. }) = (self.replica.id, env.now.steady, &chunk);
        let (copy, number) = (*copy, *number);
        let answer = move |env: &mut Env| {
            env.send(from, PeerMessage::new(id, Body::Copied { copy, chunk: number }));
        };
        if copy == self.replica.generation {
            return answer(env);
        }
        let is_other = |it: &Receiving| it.copy != copy && !it.writing;
        if number == 0
            && env.raft.leader(id) == Some(from)
            && self.copies.receiving.as_ref().is_none_or(is_other)
        {
            let fresh =
                Receiving { copy, next: 0, writing: false, installing: false, progressed: now };
            if let Some(old) = self.copies.receiving.replace(fresh) {
                discard(env, replica::folder(id, old.copy));
            }
        }
        let Some(receiving) = self.copies.receiving.as_mut().filter(|it| it.copy == copy) else {
            return;
        };
        if number < receiving.next {
            return answer(env);
        }
        if number > receiving.next || receiving.writing {
            return;
        }
        (receiving.writing, receiving.installing) = (true, chunk.settles_at.is_some());
        let applied = self.replica.applied;
        let write = move |disk: &dyn Disk| write_chunk(disk, id, chunk, applied);
        env.spawn_for(self.key(), Lane::Files, write, move |group, env, written| match written {
            Ok(Written::Part) => {
                let receiving = group.copies.receiving.as_mut().expect("it stays while it writes");
                (receiving.next, receiving.writing, receiving.progressed) =
                    (number + 1, false, env.now.steady);
                answer(env);
            }
            Ok(Written::Whole(copied)) => {
                group.install(env, copied.0, copied.1);
                answer(env);
            }
            Ok(Written::Useless(error)) => {
                tracing::warn!(group = %id, %error, "a copy was dropped");
                group.copies.receiving = None;
                discard(env, replica::folder(id, copy));
            }
            Err(error) => env.stop(error),
        });
    }

    fn install(&mut self, env: &mut Env, replica: Replica, base: Base) {
        tracing::info!(group = %replica.id, index = base.id.index, "installed a copy");
        metrics::counter!("tidewater_copies_installed_total").increment(1);
        discard(env, self.replica.pages.folder.to_string());
        self.copies = Copies::default();
        env.raft.install(replica.id, base);
        self.replace_replica(env, replica);
        self.scrub.hurry();
    }
}

enum Written {
    Part,
    Whole(Box<(Replica, Base)>),
    /// The copy can't be used, and the old replica is untouched.
    Useless(io::Error),
}

/// An error means that a sync failed.
fn write_chunk(
    disk: &dyn Disk,
    group: GroupId,
    chunk: Chunk,
    applied: Index,
) -> io::Result<Written> {
    let folder = replica::folder(group, chunk.copy);
    for Piece { path, offset, bytes } in &chunk.pieces {
        let written =
            disk.create(&format!("{folder}/{path}")).and_then(|f| f.write_at(bytes, *offset));
        if let Err(error) = written {
            return Ok(Written::Useless(error));
        }
    }
    let Some(settles_at) = chunk.settles_at else { return Ok(Written::Part) };
    let path = format!("{folder}/{CHECKPOINT}");
    let checkpoint = match Checkpoint::decode(&disk.read(&path)?.unwrap_or_default()) {
        Ok(copied) if copied.base.id.index > applied => copied,
        Ok(_) => {
            return Ok(Written::Useless(io::Error::other("the member has caught up without it")));
        }
        Err(error) => return Ok(Written::Useless(io::Error::other(error))),
    };
    let checkpoint = checkpoint.moved_to(chunk.copy, settles_at);
    let paths = list_files(disk, &folder)?.into_iter().map(|path| format!("{folder}/{path}"));
    checkpoint::sync(disk, &paths.collect::<Vec<_>>())?;
    match disk.remove(&path).and_then(|()| checkpoint.store(disk, group)) {
        Err(error) if error.kind() == io::ErrorKind::StorageFull => {
            return Ok(Written::Useless(error));
        }
        stored => stored?,
    }
    Ok(Written::Whole(Box::new(checkpoint.into_replica(group)?)))
}

fn discard(env: &mut Env, folder: String) {
    env.spawn(
        Lane::Files,
        move |disk| disk.remove_folder(&folder),
        |_, removed| {
            if let Err(error) = removed {
                tracing::warn!(%error, "an old replica stays on the disk until the next start");
            }
        },
    );
}
