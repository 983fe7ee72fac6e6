//! Replaces damaged pages and spool files with a peer's. Until then, whatever needs them waits.

mod pages;
mod spool;

use crate::buffer::Segment;
use crate::checkpoint;
use crate::env::{Env, Lane};
use crate::group::Group;
use crate::pages::{Backlog, FileId, WholePages};
use crate::peer::{Body, PeerMessage};
use crate::replica::Replica;
use rand::seq::IndexedRandom;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::{io, ops::Range, sync::Arc, time::Duration};
use tidewater_model::NodeId;
use tidewater_model::record::Record;
use tidewater_replication::{Disk, LogId};

/// Pages are fetched in aligned blocks, since damage seldom stops at one.
const BLOCK_PAGES: u32 = 256;
const ASKED_AT_ONCE: usize = 16;
const ASK_EVERY: Duration = Duration::from_millis(300);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Message {
    /// Asks for a block as of a revision, or as near to it as the peer can get.
    WantPages {
        file: FileId,
        block: u32,
        revision: u64,
    },
    /// Those of the block's pages that are sound at the peer.
    Pages {
        file: FileId,
        block: u32,
        revision: u64,
        pages: WholePages,
    },
    WantRecords {
        lane: u32,
        numbers: Range<u64>,
    },
    Records {
        lane: u32,
        first: u64,
        records: Vec<Record>,
    },
    /// The last committed entry of each recent term. A member that is too far behind for the leader's
    /// log hears of no commits, and may hold the last sound records in entries that it hasn't applied.
    Committed(Vec<LogId>),
}

#[derive(Default)]
pub struct Repairs {
    /// The damaged pages of each block.
    blocks: BTreeMap<(FileId, u32), BTreeSet<u32>>,
    /// By lane and end.
    segments: BTreeMap<(u32, u64), Arc<Segment>>,
    /// The revision to which a checkpoint is taking each file, or tried to.
    writing: BTreeMap<FileId, u64>,
    next_ask: Duration,
    being_written: usize,
    /// Counts of the spool files that were replaced: ever, as of the latest checkpoint's start, and
    /// as of the last that was stored.
    replaced: u64,
    saving: u64,
    saved: u64,
}

impl Repairs {
    pub fn want_pages(&mut self, file: FileId, pages: &[u32]) {
        for number in pages {
            let damaged = self.blocks.entry((file, number / BLOCK_PAGES)).or_default();
            if damaged.insert(*number) && damaged.len() == 1 {
                tracing::warn!(db = %file.db, page = number, "a page is damaged: asking a peer");
                metrics::counter!("tidewater_damage_found_total").increment(1);
            }
        }
    }

    fn note_mended(&mut self, file: FileId, block: u32, pages: &[u32]) {
        let Some(damaged) = self.blocks.get_mut(&(file, block)) else { return };
        let before = damaged.len();
        pages.iter().for_each(|number| _ = damaged.remove(number));
        metrics::counter!("tidewater_repairs_total").increment((damaged.len() < before).into());
        if damaged.is_empty() {
            self.blocks.remove(&(file, block));
        }
    }

    pub fn want_segment(&mut self, segment: Arc<Segment>, error: &io::Error) {
        tracing::warn!(file = segment.name(), %error, "a spool file is unreadable: asking a peer");
        self.segments.insert((segment.lane, segment.end), segment);
    }

    /// Whether the files and the stored checkpoint are free of all known damage.
    pub fn is_idle(&self) -> bool {
        let is_asking = !self.blocks.is_empty() || !self.segments.is_empty();
        !is_asking && self.being_written == 0 && self.saved == self.replaced
    }

    pub fn note_saved(&mut self) {
        self.saved = self.saving;
    }

    pub fn note_saving(&mut self) {
        self.saving = self.replaced;
    }

    pub fn note_writing(&mut self, backlogs: &[Backlog]) {
        self.writing.extend(backlogs.iter().map(|it| (it.file, it.extent().revision)));
    }

    pub fn note_written(&mut self, file: FileId) {
        self.writing.remove(&file);
    }

    pub fn ask(&mut self, env: &mut Env, replica: &Replica) {
        if (self.blocks.is_empty() && self.segments.is_empty()) || env.now.steady < self.next_ask {
            return;
        }
        self.next_ask = env.now.steady + ASK_EVERY;
        let stored =
            |file: &FileId| replica.state.stored(file.db).filter(|it| it.born == file.born);
        self.blocks.retain(|(file, _), damaged| {
            damaged.split_off(&stored(file).map_or(0, |it| it.extent.pages));
            !damaged.is_empty()
        });
        let confirmed = |lane: u32| replica.buffer.lanes[lane as usize].confirmed;
        self.segments.retain(|(lane, end), _| confirmed(*lane) < *end);
        let pages = self.blocks.keys().filter_map(|&(file, block)| {
            Some(Message::WantPages { file, block, revision: stored(&file)?.extent.revision })
        });
        let records = self.segments.values().map(|it| Message::WantRecords {
            lane: it.lane,
            numbers: it.first.max(confirmed(it.lane))..it.end,
        });
        let peers = env.peers(replica.id);
        let wants: Vec<_> = records.chain(pages).collect();
        for peer in peers.iter().filter(|_| !wants.is_empty()) {
            let committed = Body::Repair(Message::Committed(replica.committed_ends()));
            env.send(*peer, PeerMessage::new(replica.id, committed));
        }
        for want in wants.choose_multiple(&mut env.random, ASKED_AT_ONCE) {
            if let Some(peer) = peers.choose(&mut env.random) {
                env.send(*peer, PeerMessage::new(replica.id, Body::Repair(want.clone())));
            }
        }
    }
}

impl Group {
    pub fn receive_repair(&mut self, env: &mut Env, from: NodeId, message: Message) {
        match message {
            Message::WantPages { file, block, revision } => {
                self.lend_pages(env, from, file, block, revision)
            }
            Message::Pages { file, block, revision, pages } => {
                self.take_pages(env, file, block, revision, pages)
            }
            Message::Committed(ends) => env.raft.learn_committed(self.replica.id, &ends),
            Message::WantRecords { lane, numbers } => self.lend_records(env, from, lane, numbers),
            Message::Records { lane, first, records } => {
                self.take_records(env, lane, first, records)
            }
        }
    }

    fn lend(
        &self,
        env: &mut Env,
        to: NodeId,
        read: impl FnOnce(&dyn Disk) -> Option<Message> + Send + 'static,
    ) {
        let id = self.replica.id;
        // In line with checkpoints, so that the files hold still.
        env.spawn(Lane::Files, read, move |core, message| {
            if let Some(message) = message {
                core.env.send(to, PeerMessage::new(id, Body::Repair(message)));
            }
        });
    }

    /// `write` returns the file that it wrote. That is synced, as the lender may be about to leave.
    fn write_repair<T: Send + 'static>(
        &mut self,
        env: &mut Env,
        write: impl FnOnce(&dyn Disk) -> io::Result<(String, T)> + Send + 'static,
        then: impl FnOnce(&mut Group, &mut Env, io::Result<T>) + Send + 'static,
    ) {
        let write = move |disk: &dyn Disk| match write(disk) {
            Ok((path, written)) => checkpoint::sync(disk, &[path]).map(|()| Ok(written)),
            Err(error) => Ok(Err(error)),
        };
        self.repairs.being_written += 1;
        env.spawn_for(self.key(), Lane::Files, write, |group, env, synced| {
            let written = match synced {
                Ok(written) => written,
                Err(error) => return env.stop(error),
            };
            group.repairs.being_written -= 1;
            if let Err(error) = &written {
                tracing::error!(%error, "a repair could not be written");
                return then(group, env, written);
            }
            then(group, env, written);
            group.repairs.next_ask = env.now.steady;
            if let Some(mut home) = group.home(env) {
                home.retry_parked();
            }
        });
    }
}
