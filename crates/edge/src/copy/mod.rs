//! Sends a whole group to a member that lags behind the leader's log.
//!
//! The leader sends its last checkpoint: every block with its chain folded in, the spool files and the
//! state. None of that is ever overwritten, so a copy pauses nothing but the deletion of old packs.
//! The receiver builds it beside its old replica, mends it from that, and swaps at the end.

mod reader;
mod receiver;
mod salvage;

use crate::env::{Env, JobKind};
use crate::group::Group;
use crate::packs::Block;
use crate::peer::{Body, PeerMessage};
use bytes::Bytes;
use rand::Rng;
use reader::Reader;
use receiver::Receiving;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::time::Duration;
use tidewater_model::{GroupId, NodeId};
use tidewater_replication::{Disk, Index};

const PARCELS_IN_CHUNK: usize = 4;
/// After this many copies have ended at damage that stays, the next goes as it is.
const STRICT_ATTEMPTS: u32 = 3;
const RESEND_AFTER: Duration = Duration::from_secs(1);
/// Either end gives up after this long without progress.
const LONGEST_SILENCE: Duration = Duration::from_secs(15);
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
    is_last: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
enum Piece {
    Block(Block),
    /// Some of a spool file or of the checkpoint. The path is within the replica's folder.
    File {
        path: String,
        offset: u64,
        bytes: Bytes,
    },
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

impl Copies {
    pub fn note_installing(&mut self, env: &Env, member: NodeId, copy: u64) {
        if let Some(sending) = self.sending(member, copy).filter(|it| it.unanswered.is_some()) {
            sending.progressed = env.now.steady;
        }
    }

    pub fn is_sending(&self) -> bool {
        !self.sending.is_empty()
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
            self.scrub.make_urgent();
        }
    }

    /// Damage that was copied could replace the last sound replica, so it is repaired first. If no
    /// peer can repair it, or the group can't commit without this member, the copy goes anyway.
    fn start_checked_copies(&mut self, env: &mut Env) {
        if self.scrub.is_urgent() {
            self.copies.waiting.values_mut().for_each(|since| *since = env.now.steady);
            return self.scrub_some(env);
        }
        for (member, since) in std::mem::take(&mut self.copies.waiting) {
            if self.is_mended(env) || env.since(since) > LONGEST_SILENCE {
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
        let strict = self.copies.failures < STRICT_ATTEMPTS;
        let open = move |disk: &dyn Disk| Reader::open(disk, id, strict);
        env.spawn_for(self.key(), JobKind::Files, open, move |group, env, reader| match reader {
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
        env.spawn_for(self.key(), JobKind::Files, read, move |group, env, (pieces, reader)| {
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
            let chunk = Chunk { copy, number, pieces, is_last: reader.is_done() };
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
        match (chunk.is_last, sending.reader.take()) {
            (false, Some(reader)) => self.send_chunk(env, member, copy, number + 1, reader),
            // Lingering gives Raft time to hear from the member before it asks for another copy.
            _ => {
                sending.progressed =
                    (env.now.steady + 2 * RESEND_AFTER).saturating_sub(LONGEST_SILENCE);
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
            env.since(sending.progressed) < LONGEST_SILENCE
                && env.raft.uncheckpointed_bytes() < HELD_LOG_BYTES
        });
        if let Some(index) = copies.withheld.take() {
            copies.checkpointed(env, id, index);
        }
        copies.drop_if_stalled(env, id);
    }
}
