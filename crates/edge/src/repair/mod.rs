//! Replaces damaged pages and spool files with a peer's. Until then, whatever needs them waits.

mod lending;
mod pages;
mod spool;

use crate::buffer::Segment;
use crate::env::{Env, JobKind};
use crate::files::Failure;
use crate::group::Group;
use crate::pages::{FileId, WholePages};
use crate::peer::{Body, PeerMessage};
use crate::replica::Replica;
use lending::Lending;
use rand::seq::{IndexedRandom, IteratorRandom};
use rustc_hash::FxBuildHasher;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::{hash::BuildHasher, io, ops::Range, sync::Arc, time::Duration};
use tidewater_model::record::Record;
use tidewater_model::updates::Since;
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
        /// A read has failed, so the peer may yet have the others.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        may_have_more: Option<Since<5, bool>>,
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

/// What one ask is for.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Need {
    Span(FileId, u32),
    /// By queue and end.
    Segment(u32, u64),
}

impl Message {
    fn need(&self) -> Option<Need> {
        match self {
            Self::WantPages { file, span, .. } => Some(Need::Span(*file, *span)),
            Self::WantRecords { queue, numbers } => Some(Need::Segment(*queue, numbers.end)),
            _ => None,
        }
    }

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

/// What is wrong with one span.
#[derive(Default)]
struct Damage {
    pages: BTreeSet<u32>,
    /// Since when it has been asked for, with no page mended.
    asked_since: Option<Duration>,
    /// Whether the last answer had none of those pages.
    is_hard_to_find: bool,
    /// The members that could read the span, and have none of them.
    lacking: BTreeSet<NodeId>,
}

impl Damage {
    fn is_among(&self, lent: &WholePages) -> bool {
        lent.numbers().iter().any(|number| self.pages.contains(number))
    }
}

#[derive(Default)]
pub struct Repairs {
    spans: BTreeMap<(FileId, u32), Damage>,
    /// By queue and end.
    segments: BTreeMap<(u32, u64), Arc<Segment>>,
    /// What has been asked for or is being written, and until when it is not asked for again.
    under_way: BTreeMap<Need, Duration>,
    lending: Lending,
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
            let damaged = &mut self.spans.entry((file, number / SPAN_PAGES)).or_default().pages;
            if damaged.insert(*number) && damaged.len() == 1 {
                tracing::warn!(db = %file.db, page = number, "a page is damaged: asking a peer");
                metrics::counter!("tidewater_damage_found_total").increment(1);
            }
        }
    }

    fn note_answer(
        &mut self,
        span: (FileId, u32),
        from: NodeId,
        pages: &WholePages,
        may_have_more: bool,
    ) {
        let Some(damage) = self.spans.get_mut(&span) else { return };
        damage.is_hard_to_find = !damage.is_among(pages);
        match damage.is_hard_to_find && !may_have_more {
            true => damage.lacking.insert(from),
            false => damage.lacking.remove(&from),
        };
    }

    fn note_mended(&mut self, file: FileId, span: u32, pages: &[u32]) {
        let Some(damage) = self.spans.get_mut(&(file, span)) else { return };
        if pages.iter().filter(|number| damage.pages.remove(number)).count() > 0 {
            metrics::counter!("tidewater_repairs_total").increment(1);
            damage.asked_since = None;
        }
        if damage.pages.is_empty() {
            self.spans.remove(&(file, span));
        }
    }

    /// Some of the databases with a page that has long been asked for, and that each of these peers
    /// has said it lacks.
    pub fn unmended(&self, now: Duration, peers: &[NodeId]) -> impl Iterator<Item = DbId> + use<> {
        let overdue = self.spans.iter().filter(|(_, damage)| {
            damage.asked_since.is_some_and(|since| now >= since + OVERDUE_AFTER)
                && peers.iter().all(|peer| damage.lacking.contains(peer))
        });
        BTreeSet::from_iter(overdue.map(|((file, _), _)| file.db)).into_iter().take(MOST_NAMED)
    }

    fn is_being_written(&self, need: Need) -> bool {
        self.under_way.get(&need) == Some(&Duration::MAX)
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

    /// Asks for a few of the things that it needs, and that it has not just asked for.
    pub fn ask(&mut self, env: &mut Env, replica: &Replica) {
        let now = env.now.steady;
        if (self.spans.is_empty() && self.segments.is_empty()) || now < self.next_ask {
            return;
        }
        self.next_ask = now + ASK_EVERY;
        let stored =
            |file: &FileId| replica.state.stored(file.db).filter(|it| it.born == file.born);
        self.spans.retain(|(file, _), damage| {
            damage.pages.split_off(&stored(file).map_or(0, |it| it.extent.pages));
            damage.asked_since.get_or_insert(now);
            !damage.pages.is_empty()
        });
        let confirmed = |queue: u32| replica.buffer.queues[queue as usize].confirmed;
        self.segments.retain(|(queue, end), _| confirmed(*queue) < *end);
        self.under_way.retain(|_, until| now < *until);
        let (me, peers) = (env.me(), env.peers(replica.id));
        let pages = self.spans.iter().filter_map(|(&(file, span), damage)| {
            let want = Message::WantPages { file, span, revision: stored(&file)?.extent.revision };
            Some((want, peers.is_empty() || damage.is_hard_to_find))
        });
        let records = self.segments.values().map(|it| {
            let numbers = it.first.max(confirmed(it.queue))..it.end;
            (Message::WantRecords { queue: it.queue, numbers }, false)
        });
        let is_new =
            |want: &Message| want.need().is_some_and(|it| !self.under_way.contains_key(&it));
        let wants: Vec<_> = records.chain(pages).filter(|(want, _)| is_new(want)).collect();
        let applied = replica.last_applied();
        let about = |message| PeerMessage::new(replica.id, Body::Repair { applied, message });
        for peer in peers.iter().filter(|_| !wants.is_empty()) {
            env.send(*peer, about(Message::Committed(replica.committed_ends())));
        }
        let room = ASKED_AT_ONCE.saturating_sub(self.under_way.len());
        for (want, is_hard_to_find) in wants.choose_multiple(&mut env.random, room) {
            self.under_way.extend(want.need().map(|need| (need, now + ASK_EVERY)));
            // An error of its own disk may have passed, so a member also tries itself.
            let lenders = peers.iter().copied().chain(is_hard_to_find.then_some(me));
            match lenders.choose(&mut env.random) {
                Some(lender) if lender == me => self.lending.queue(me, want.clone()),
                Some(peer) => env.send(peer, about(want.clone())),
                None => {}
            }
        }
    }
}

impl Group {
    pub fn tend_repairs(&mut self, env: &mut Env) {
        self.repairs.ask(env, &self.replica);
        self.lend_next(env);
    }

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
            Message::WantPages { .. } | Message::WantRecords { .. } => {
                self.repairs.lending.queue(from, message);
                self.lend_next(env);
            }
            Message::Pages { file, span, revision, pages, may_have_more } => {
                self.repairs.note_answer((file, span), from, &pages, may_have_more.is_some());
                self.take_pages(env, file, span, revision, pages)
            }
            Message::Committed(ends) => env.raft.learn_committed(self.replica.id, &ends),
            Message::Records { queue, first, records } => {
                self.take_records(env, queue, first, records)
            }
        }
    }

    /// What `write` wrote counts once a checkpoint names it, and the lender may be about to leave.
    /// So one is called for, as soon as no more repairs are about to follow.
    fn write_repair<T: Send + 'static>(
        &mut self,
        env: &mut Env,
        need: Need,
        write: impl FnOnce(&dyn Disk) -> Result<T, Failure> + Send + 'static,
        then: impl FnOnce(&mut Group, io::Result<T>) + Send + 'static,
    ) {
        self.repairs.being_written += 1;
        self.repairs.under_way.insert(need, Duration::MAX);
        env.spawn_for(self.key(), JobKind::Files, write, move |group, env, written| {
            group.repairs.being_written -= 1;
            group.repairs.under_way.remove(&need);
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
