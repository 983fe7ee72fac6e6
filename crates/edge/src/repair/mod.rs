//! Replaces damaged pages and spool files with a peer's. Until then, whatever needs them waits.

mod pages;
mod spool;

use crate::buffer::Segment;
use crate::env::{Env, JobKind};
use crate::files::Failure;
use crate::group::Group;
use crate::pages::{FileId, WholePages};
use crate::peer::{Body, PeerMessage};
use crate::replica::Replica;
use rand::seq::IndexedRandom;
use rustc_hash::FxBuildHasher;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::{hash::BuildHasher, io, ops::Range, sync::Arc, time::Duration};
use tidewater_model::record::Record;
use tidewater_model::{DbId, GroupId, NodeId};
use tidewater_replication::{Disk, LogId};

/// Pages are fetched four blocks at a time, since damage seldom stops at one.
const SPAN_PAGES: u32 = 4 * crate::packs::BLOCK_PAGES;
const ASKED_AT_ONCE: usize = 16;
const ASK_EVERY: Duration = Duration::from_millis(300);
const OVERDUE_AFTER: Duration = Duration::from_secs(10);
const MOST_NAMED: usize = 10;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Message {
    /// Asks for a span as of a revision, or as near to it as the peer can get.
    WantPages {
        file: FileId,
        span: u32,
        revision: u64,
    },
    /// Those of the span's pages that are sound at the peer.
    Pages {
        file: FileId,
        span: u32,
        revision: u64,
        pages: WholePages,
    },
    WantRecords {
        queue: u32,
        numbers: Range<u64>,
    },
    Records {
        queue: u32,
        first: u64,
        records: Vec<Record>,
    },
    /// The last committed entry of each recent term. A member that is too far behind for the leader's
    /// log hears of no commits, and may hold the last sound records in entries that it hasn't applied.
    Committed(Vec<LogId>),
}

impl Message {
    /// Names what it lends in this group, if anything.
    pub fn load(&self, group: GroupId) -> Option<u64> {
        match self {
            Self::Pages { file, span, .. } => {
                Some(FxBuildHasher.hash_one((group, file.db, file.born, span)))
            }
            Self::Records { queue, first, .. } => {
                Some(FxBuildHasher.hash_one((group, queue, first)))
            }
            _ => None,
        }
    }
}

#[derive(Default)]
pub struct Repairs {
    /// The damaged pages of each span.
    spans: BTreeMap<(FileId, u32), BTreeSet<u32>>,
    /// Since when each of those spans has been asked for.
    asked_since: BTreeMap<(FileId, u32), Duration>,
    /// By queue and end.
    segments: BTreeMap<(u32, u64), Arc<Segment>>,
    next_ask: Duration,
    being_written: usize,
    /// Counts of the repairs that were written: ever, as of the latest checkpoint's end, and
    /// as of the last that was stored.
    replaced: u64,
    saving: u64,
    saved: u64,
}

impl Repairs {
    pub fn want_pages(&mut self, file: FileId, pages: &[u32]) {
        for number in pages {
            let damaged = self.spans.entry((file, number / SPAN_PAGES)).or_default();
            if damaged.insert(*number) && damaged.len() == 1 {
                tracing::warn!(db = %file.db, page = number, "a page is damaged: asking a peer");
                metrics::counter!("tidewater_damage_found_total").increment(1);
            }
        }
    }

    fn note_mended(&mut self, file: FileId, span: u32, pages: &[u32]) {
        let Some(damaged) = self.spans.get_mut(&(file, span)) else { return };
        let before = damaged.len();
        pages.iter().for_each(|number| _ = damaged.remove(number));
        metrics::counter!("tidewater_repairs_total").increment((damaged.len() < before).into());
        if damaged.is_empty() {
            self.spans.remove(&(file, span));
            self.asked_since.remove(&(file, span));
        }
    }

    /// Some of the databases with a page that has been asked for in vain.
    pub fn unmended(&self, now: Duration) -> impl Iterator<Item = DbId> {
        let overdue = self.asked_since.iter().filter(|(_, since)| now >= **since + OVERDUE_AFTER);
        BTreeSet::from_iter(overdue.map(|((file, _), _)| file.db)).into_iter().take(MOST_NAMED)
    }

    pub fn want_segment(&mut self, segment: Arc<Segment>, error: &io::Error) {
        tracing::warn!(file = segment.name(), %error, "a spool file is unreadable: asking a peer");
        self.segments.insert((segment.queue, segment.end), segment);
    }

    /// Whether the files and the stored checkpoint are free of all known damage.
    fn is_idle(&self) -> bool {
        self.spans.is_empty()
            && self.segments.is_empty()
            && self.being_written == 0
            && self.saved == self.replaced
    }

    pub fn note_saved(&mut self) {
        self.saved = self.saving;
    }

    pub fn note_saving(&mut self) {
        self.saving = self.replaced;
    }

    pub fn ask(&mut self, env: &mut Env, replica: &Replica) {
        if (self.spans.is_empty() && self.segments.is_empty()) || env.now.steady < self.next_ask {
            return;
        }
        self.next_ask = env.now.steady + ASK_EVERY;
        let stored =
            |file: &FileId| replica.state.stored(file.db).filter(|it| it.born == file.born);
        self.spans.retain(|(file, _), damaged| {
            damaged.split_off(&stored(file).map_or(0, |it| it.extent.pages));
            !damaged.is_empty()
        });
        let since = |span| (span, self.asked_since.get(&span).copied().unwrap_or(env.now.steady));
        self.asked_since = self.spans.keys().copied().map(since).collect();
        let confirmed = |queue: u32| replica.buffer.queues[queue as usize].confirmed;
        self.segments.retain(|(queue, end), _| confirmed(*queue) < *end);
        let pages = self.spans.keys().filter_map(|&(file, span)| {
            Some(Message::WantPages { file, span, revision: stored(&file)?.extent.revision })
        });
        let records = self.segments.values().map(|it| Message::WantRecords {
            queue: it.queue,
            numbers: it.first.max(confirmed(it.queue))..it.end,
        });
        let (peers, applied) = (env.peers(replica.id), replica.last_applied());
        let about = |message| PeerMessage::new(replica.id, Body::Repair { applied, message });
        let wants: Vec<_> = records.chain(pages).collect();
        for peer in peers.iter().filter(|_| !wants.is_empty()) {
            env.send(*peer, about(Message::Committed(replica.committed_ends())));
        }
        for want in wants.choose_multiple(&mut env.random, ASKED_AT_ONCE) {
            if let Some(peer) = peers.choose(&mut env.random) {
                env.send(*peer, about(want.clone()));
            }
        }
    }
}

impl Group {
    pub fn receive_repair(
        &mut self,
        env: &mut Env,
        from: NodeId,
        applied: LogId,
        message: Message,
    ) {
        match message {
            Message::Pages { .. } | Message::Records { .. }
                if !env.raft.shares_history(self.replica.id, applied) => {}
            Message::WantPages { file, span, revision } => {
                self.lend_pages(env, from, file, span, revision)
            }
            Message::Pages { file, span, revision, pages } => {
                self.take_pages(env, file, span, revision, pages)
            }
            Message::Committed(ends) => env.raft.learn_committed(self.replica.id, &ends),
            Message::WantRecords { queue, numbers } => self.lend_records(env, from, queue, numbers),
            Message::Records { queue, first, records } => {
                self.take_records(env, queue, first, records)
            }
        }
    }

    fn lend(
        &self,
        env: &mut Env,
        to: NodeId,
        read: impl FnOnce(&dyn Disk) -> Option<Message> + Send + 'static,
    ) {
        let (id, applied) = (self.replica.id, self.replica.last_applied());
        // In line with checkpoints, so that the files hold still.
        env.spawn(JobKind::Files, read, move |core, message| {
            let Some(message) = message else { return };
            let message = PeerMessage::new(id, Body::Repair { applied, message });
            // The member asks on a timer, and can't know that its answer is still on a narrow link.
            if message.load().is_none_or(|load| !core.env.on_their_way.contains(&load)) {
                core.env.send(to, message);
            }
        });
    }

    /// What `write` wrote counts once a checkpoint names it, and the lender may be about to leave.
    /// So one is called for, as soon as no more repairs are about to follow.
    fn write_repair<T: Send + 'static>(
        &mut self,
        env: &mut Env,
        write: impl FnOnce(&dyn Disk) -> Result<T, Failure> + Send + 'static,
        then: impl FnOnce(&mut Group, io::Result<T>) + Send + 'static,
    ) {
        self.repairs.being_written += 1;
        env.spawn_for(self.key(), JobKind::Files, write, |group, env, written| {
            group.repairs.being_written -= 1;
            match written {
                Ok(written) => then(group, Ok(written)),
                Err(Failure::Write(error)) => {
                    tracing::error!(%error, "a repair could not be written");
                    return then(group, Err(error));
                }
                Err(Failure::Sync(error)) => return env.stop(error),
            }
            let repairs = &mut group.repairs;
            (repairs.replaced, repairs.next_ask) = (repairs.replaced + 1, env.now.steady);
            env.wants_checkpoint |= repairs.spans.is_empty() && repairs.segments.is_empty();
            if let Some(mut home) = group.home(env) {
                home.retry_parked();
            }
        });
    }

    /// Whether the files and the stored checkpoint are free of all known damage. If only a
    /// checkpoint is lacking for that, it calls for one.
    pub fn is_mended(&self, env: &mut Env) -> bool {
        let repairs = &self.repairs;
        env.wants_checkpoint |= repairs.spans.is_empty() && repairs.saving < repairs.replaced;
        repairs.is_idle() && !self.replica.saving.is_damaged()
    }
}
