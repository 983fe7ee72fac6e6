//! Brings a member that lags behind the leader's log up to the leader's last checkpoint.
//!
//! The leader offers every block and spool file of that checkpoint, and sends the pages and files that the
//! member lacks, and then the state. None of that is ever overwritten, so a copy pauses nothing but the
//! deletion of old packs. The receiver builds it beside its old replica, mends it from that, and swaps
//! at the end. The leader keeps the log that follows on its disk. If it runs out of room for that,
//! another round brings what changed meanwhile.

mod draft;
mod reader;
mod receiver;
mod room;
mod salvage;

use crate::buffer::Segment;
use crate::env::{Env, JobKind};
use crate::group::Group;
use crate::packs::{Block, BlockId, Held};
use crate::peer::{Body, PeerMessage};
use bytes::Bytes;
use rand::Rng;
use reader::Reader;
use receiver::Receiving;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::{sync::Arc, time::Duration};
use tidewater_model::NodeId;
use tidewater_replication::{Base, Disk};

const PARCELS_IN_CHUNK: usize = 4;
/// After this many copies have ended at damage that stays, the next goes as it is.
const STRICT_ATTEMPTS: u32 = 3;
const RESEND_AFTER: Duration = Duration::from_secs(1);
/// Either end gives up after this long without progress.
const LONGEST_SILENCE: Duration = Duration::from_secs(15);
/// No log is held for a member whose disk keeps a call waiting for this long.
const STUCK_DISK: Duration = Duration::from_secs(3);
/// What the checkpoint is called while it travels with the files.
const CHECKPOINT: &str = "copied-checkpoint";

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Chunk {
    /// Names the attempt.
    pub copy: u64,
    /// The checkpoint that is being copied, with its incarnation.
    base: Base,
    number: u64,
    pieces: Vec<Piece>,
    /// The answer says which of these to send.
    offers: Vec<Offer>,
    is_last: bool,
    /// Whether damage would have ended the attempt.
    is_checked: bool,
}

/// One of a chunk's offers, which the receiver lacks.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Want {
    place: u32,
    held: Held,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
enum Offer {
    Block(BlockId),
    Spool(Arc<Segment>),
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

impl Piece {
    fn count(&self) {
        metrics::counter!("tidewater_copied_bytes_total").increment(self.bytes() as u64);
        if let Self::Block(block) = self {
            metrics::counter!("tidewater_copied_page_bytes_total").increment(block.bytes() as u64);
        }
    }

    fn bytes(&self) -> usize {
        match self {
            Self::Block(block) => block.bytes(),
            Self::File { bytes, .. } => bytes.len(),
        }
    }
}

#[derive(Default)]
pub struct Copies {
    /// Members whose copy has not begun, and since when repairs have held it up.
    waiting: BTreeMap<NodeId, Duration>,
    sending: BTreeMap<NodeId, Sending>,
    /// How many copies in a row have ended at damage.
    failures: u32,
    receiving: Option<Receiving>,
    pub cramped: Option<room::Cramped>,
    /// The attempt that made this replica, whose sender may not have heard so.
    installed: Option<u64>,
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

    pub fn stop_sending(&mut self) {
        self.waiting.clear();
        self.sending.clear();
    }

    fn sending(&mut self, member: NodeId, copy: u64) -> Option<&mut Sending> {
        self.sending.get_mut(&member).filter(|sending| sending.copy == copy)
    }
}

impl Env {
    /// The log for laggards takes half of the disk's room at most, so that it never stops writes. So do
    /// the log's spare segments.
    pub fn bound_held_log(&mut self) {
        let room = self.raft.log_bytes().midpoint(self.room.left_on_disk());
        self.raft.set_log_room(room.min(self.config.held_log_bytes));
        self.raft.set_room_for_spares(self.room.left_on_disk());
    }

    /// A member keeps its log in memory until a checkpoint, so it gets none while those are behind.
    pub fn start_recalls(&mut self) {
        while !self.room.is_any_follower_behind()
            && let Some(recall) = self.raft.take_recall()
        {
            let read = move |disk: &dyn Disk| recall.run(disk);
            self.spawn(JobKind::Any, read, |core, recalled| core.env.raft.finish_recall(recalled));
        }
    }
}

impl Group {
    pub fn start_copy(&mut self, env: &mut Env, member: NodeId) {
        let Copies { waiting, sending, .. } = &mut self.copies;
        let can_take_it = env.raft.disk_wait_of(member) < LONGEST_SILENCE;
        if can_take_it && !sending.contains_key(&member) && !waiting.contains_key(&member) {
            waiting.insert(member, env.now.steady);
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
        env.raft.set_being_sent(id, true);
        let strict = self.copies.failures < STRICT_ATTEMPTS;
        let packs = self.replica.pages.packs.clone();
        let open = move |disk: &dyn Disk| Reader::open(disk, id, &packs, strict);
        env.spawn_for(self.key(), JobKind::Files, open, move |group, env, reader| match reader {
            Ok(reader) => group.send_chunk(env, member, copy, 0, reader),
            Err(error) => {
                tracing::error!(group = %id, %error, "no copy can be made until the next checkpoint");
                env.wants_checkpoint = true;
                group.scrub.make_urgent();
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
        env.spawn_for(self.key(), JobKind::Files, read, move |group, env, (read, reader)| {
            let Some(sending) = group.copies.sending(member, copy) else { return };
            let (pieces, offers) = match read {
                Ok(read) => read,
                Err(error) => {
                    tracing::warn!(%error, "a copy starts again, once its files are repaired");
                    group.copies.sending.remove(&member);
                    group.copies.failures += 1;
                    // There may be more, which is best found and repaired in one go.
                    group.scrub.make_urgent();
                    return group.start_copy(env, member);
                }
            };
            pieces.iter().for_each(Piece::count);
            let (base, is_last) = (reader.base.clone(), reader.is_done());
            let chunk =
                Chunk { copy, base, number, pieces, offers, is_last, is_checked: reader.strict };
            env.send(member, PeerMessage::new(group.replica.id, Body::Copy(chunk.clone())));
            (sending.reader, sending.unanswered) = (Some(reader), Some(chunk));
            (sending.sent, sending.progressed) = (env.now.steady, env.now.steady);
        });
    }

    pub fn chunk_received(
        &mut self,
        env: &mut Env,
        member: NodeId,
        copy: u64,
        number: u64,
        wanted: &[Want],
    ) {
        let Some(sending) = self.copies.sending(member, copy) else { return };
        let Some(chunk) = sending.unanswered.take_if(|chunk| chunk.number == number) else {
            return;
        };
        match (chunk.is_last, sending.reader.take()) {
            (false, Some(mut reader)) => {
                let offer =
                    |it: &Want| Some((chunk.offers.get(it.place as usize)?.clone(), it.held));
                reader.want(wanted.iter().filter_map(offer));
                self.send_chunk(env, member, copy, number + 1, reader);
            }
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
            if env.on_their_way.contains(&sending.copy) {
                // Only a chunk's first journey is progress, or a member that ignores it would never be given up.
                if sending.progressed == sending.sent {
                    sending.progressed = env.now.steady;
                }
                sending.sent = env.now.steady;
            }
            if let Some(chunk) =
                sending.unanswered.as_ref().filter(|_| env.since(sending.sent) > RESEND_AFTER)
            {
                env.send(*member, PeerMessage::new(id, Body::Copy(chunk.clone())));
                sending.sent = env.now.steady;
            }
            env.since(sending.progressed) < LONGEST_SILENCE
        });
        let takes_it = |member: &NodeId| env.raft.disk_wait_of(*member) < STUCK_DISK;
        env.raft.set_being_sent(id, copies.sending.keys().any(takes_it));
        copies.drop_if_stalled(env, &self.replica);
        env.raft.set_being_copied(id, copies.receiving.is_some());
    }
}
