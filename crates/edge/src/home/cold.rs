//! Short requests that have to wait for the disk.
//!
//! One that misses a page has had no effect, and knows which bytes of the packs it lacks. Those are
//! asked for as [`Read`]s, and it runs again with them once they have come. Nothing is polled, and no
//! thread sleeps for it. One that keeps missing, or whose read fails, takes the way of slow requests,
//! which also finds out whether the failure is damage.

use super::{Home, TermKey};
use crate::core::Core;
use crate::env::{CallId, JobKind, Output};
use crate::leader::{Call, LONGEST_WAIT};
use crate::packs::{Pieces, Span};
use crate::pages::Reader;
use crate::read::{FinishedRead, Read};
use bytes::Bytes;
use rustc_hash::FxHashMap;
use std::collections::{VecDeque, hash_map::Entry};
use std::time::Duration;
use tidewater_model::Code;
use tidewater_replication::{Disk, Round};

/// Each miss runs a request again from its start, so past this many a thread that waits is cheaper.
const MISSES: u8 = 40;
/// Past either of these in one group, requests take the way of slow ones, where each database has a
/// bounded share.
const WAITING_REQUESTS: usize = 1024;
const READS: usize = 2048;
/// How many reads may be on workers at once, since their packs must be opened first.
const OPENINGS: usize = 16;
/// Asking the kernel's cache first saves a second run if it has the page. If not, the read starts
/// alone, which costs about half as much again. So it is asked while it has this share of the pages.
const WORTHWHILE_HITS: f32 = 1.0 / 3.0;
/// Otherwise it is asked once in this many misses, and each answer has this weight.
const ASK_EVERY: u32 = 256;
const WEIGHT_OF_AN_ANSWER: f32 = 1.0 / 32.0;
/// A fixed [sample](Span::is_sampled) of the packs is always asked for, and always read through the kernel's cache.
/// While that has less than this share of the sample, the rest is read past it, which takes a fifth less CPU.
const USELESS_HITS: f32 = 0.25;
const WEIGHT_OF_A_SAMPLE: f32 = 1.0 / 32.0;

#[derive(Clone, Copy)]
pub struct ReadId {
    term: TermKey,
    pub span: Span,
}

impl ReadId {
    pub fn group(&self) -> tidewater_model::GroupId {
        self.term.group.id
    }
}

/// What a call that has missed a page carries from one run to the next.
#[derive(Default)]
pub struct Cold {
    pieces: Pieces,
    misses: u8,
    own_pages: Vec<u32>,
}

/// One leader's calls that wait for reads.
#[derive(Default)]
pub struct ColdRequests {
    waiting: FxHashMap<u64, Waiting>,
    /// The reads that are out, each with the keys of the calls that share it.
    reads: FxHashMap<Span, Vec<u64>>,
    /// Those of them that have yet to start, and how many are on workers.
    unstarted: VecDeque<Span>,
    openings: usize,
    /// The share of its latest answers in which the kernel's cache lacked a page.
    kernel_misses: f32,
    /// The same for the sample alone.
    sample_misses: f32,
    misses_since_asking: u32,
    misses: MissCounter,
}

struct MissCounter(metrics::Counter);

impl Default for MissCounter {
    fn default() -> Self {
        Self(metrics::counter!("tidewater_page_misses_total"))
    }
}

struct Waiting {
    call: Call,
    reads_left: usize,
    since: Duration,
    /// The leader is confirmed meanwhile, along with the reads that came with this one.
    round: Option<Round>,
}

impl Call {
    /// Whether its last run stopped at a page that must be read from the device.
    pub fn has_missed(&self) -> bool {
        self.cold.as_ref().is_some_and(|cold| !cold.pieces.lacking.is_empty())
    }
}

impl ColdRequests {
    /// Gives a reader what the call's earlier runs have fetched.
    pub fn equip(&self, call: &mut Call, reader: &mut Reader<'_>) {
        if let Some(cold) = &mut call.cold {
            reader.own_pages = std::mem::take(&mut cold.own_pages);
            cold.pieces.lacking.clear();
            *reader.pieces() = std::mem::take(&mut cold.pieces);
        }
        reader.pieces().skips_kernel =
            1.0 - self.kernel_misses < WORTHWHILE_HITS && self.misses_since_asking < ASK_EVERY;
    }

    /// Leaves in the call what the reader lacked, if that is why the run ended.
    pub fn note_run(&mut self, call: &mut Call, reader: &mut Reader<'_>) {
        let mut pieces = std::mem::take(reader.pieces());
        let has_missed = !pieces.lacking.is_empty() && reader.fault.is_none();
        for _ in 0..std::mem::take(&mut pieces.kernel_hits) {
            self.note_answer(0.0);
        }
        if let Some(was_found) = pieces.sample.take() {
            self.sample_misses += WEIGHT_OF_A_SAMPLE * (f32::from(!was_found) - self.sample_misses);
        }
        if !has_missed {
            return;
        }
        match std::mem::take(&mut pieces.kernel_has_missed) {
            true => self.note_answer(1.0),
            false => self.misses_since_asking += 1,
        }
        if reader.misses == 1 {
            pieces.lack_run();
        }
        let cold = call.cold.get_or_insert_default();
        (cold.pieces, cold.own_pages) = (pieces, std::mem::take(&mut reader.own_pages));
    }

    fn note_answer(&mut self, missed: f32) {
        self.kernel_misses += WEIGHT_OF_AN_ANSWER * (missed - self.kernel_misses);
        self.misses_since_asking = 0;
    }

    pub fn waiting_calls(&self) -> impl Iterator<Item = CallId> {
        self.waiting.values().map(|it| it.call.id)
    }
}

impl Home<'_> {
    /// For a call that [has missed](Call::has_missed) a page.
    pub(super) fn run_cold(&mut self, mut call: Call) {
        let (cold, all) = (call.cold.as_mut().expect("it has missed"), &self.leader.cold);
        let lacking = std::mem::take(&mut cold.pieces.lacking);
        if cold.misses == MISSES
            || all.waiting.len() >= WAITING_REQUESTS
            || all.reads.len() >= READS
        {
            cold.pieces = Pieces::default();
            return self.read_slowly(call);
        }
        cold.misses += 1;
        all.misses.0.increment(1);
        let round = if call.confirmed { None } else { self.env.raft.confirm(self.replica.id).ok() };
        let (key, reads_left, since) = (self.env.next_serial(), lacking.len(), self.env.now.steady);
        self.leader.cold.waiting.insert(key, Waiting { call, reads_left, since, round });
        for span in lacking {
            match self.leader.cold.reads.entry(span) {
                Entry::Occupied(sharers) => sharers.into_mut().push(key),
                Entry::Vacant(place) => {
                    place.insert(vec![key]);
                    self.start_read(span);
                }
            }
        }
    }

    fn start_read(&mut self, span: Span) {
        let (id, packs) = (ReadId { term: self.term_key(), span }, &self.replica.pages.packs);
        if let Some(file) = packs.if_open(span.pack) {
            let is_direct =
                1.0 - self.leader.cold.sample_misses < USELESS_HITS && !span.is_sampled();
            return self.env.outputs.push(Output::Read(Read { id, file, is_direct }));
        }
        if self.leader.cold.openings == OPENINGS {
            return self.leader.cold.unstarted.push_back(span);
        }
        self.leader.cold.openings += 1;
        let packs = packs.clone();
        let open = move |disk: &dyn Disk| match packs.open(disk, span.pack) {
            Ok(file) => Read { id, file, is_direct: false }.run(),
            Err(error) => FinishedRead { id, bytes: Err(error) },
        };
        self.env.spawn(JobKind::Any, open, move |core, finished| {
            if let Some(mut home) = core.home_in(id.term, None) {
                home.leader.cold.openings -= 1;
                let unstarted = std::mem::take(&mut home.leader.cold.unstarted);
                unstarted.into_iter().for_each(|span| home.start_read(span));
            }
            core.finish_read(finished);
        });
    }

    fn resume_cold(&mut self, key: u64, span: Span, bytes: Option<Bytes>) {
        let Entry::Occupied(mut entry) = self.leader.cold.waiting.entry(key) else { return };
        let Some(bytes) = bytes else {
            let Waiting { call, .. } = entry.remove();
            return self.dispatch_after_failed_read(call);
        };
        let waiting = entry.get_mut();
        waiting.call.cold.as_mut().expect("it has missed").pieces.add(span, bytes);
        waiting.reads_left -= 1;
        if waiting.reads_left == 0 {
            let Waiting { mut call, round, .. } = entry.remove();
            call.confirmed |=
                round.is_some_and(|it| it <= self.env.raft.confirmed(self.replica.id));
            self.dispatch(call);
        }
    }

    /// The database may have left meanwhile, so the call is checked anew. If it misses again, it goes slowly.
    fn dispatch_after_failed_read(&mut self, mut call: Call) {
        call.cold.as_mut().expect("it has missed").misses = MISSES;
        self.dispatch(call);
    }

    /// Refuses the calls whose reads hang, and has what the cache has let go of freed.
    pub(super) fn tend_cold_requests(&mut self) {
        if !self.leader.cache.removed.is_empty() {
            self.env.discard(std::mem::take(&mut self.leader.cache.removed));
        }
        let is_late = |_: &u64, it: &mut Waiting| self.env.since(it.since) > LONGEST_WAIT;
        let late = Vec::from_iter(self.leader.cold.waiting.extract_if(is_late));
        for (_, Waiting { call, .. }) in late {
            let message = "the home's disk has not answered in time: try again";
            self.refuse(call.id, Code::Unavailable.error(message));
        }
    }
}

impl Core {
    /// Takes the end of an [`Output::Read`], and runs the requests that waited only for that.
    pub fn finish_read(&mut self, FinishedRead { id, bytes }: FinishedRead) {
        let Some(mut home) = self.home_in(id.term, None) else { return };
        let (sharers, bytes) = (home.leader.cold.reads.remove(&id.span), bytes.ok());
        for key in sharers.into_iter().flatten() {
            home.resume_cold(key, id.span, bytes.clone());
        }
    }
}

#[cfg(test)]
impl ReadId {
    pub fn for_test(span: Span) -> Self {
        let group = crate::replica::Replica::empty(tidewater_model::GroupId(2), 1).key();
        Self { term: TermKey { group, term: Default::default() }, span }
    }
}
