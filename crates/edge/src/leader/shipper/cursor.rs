//! How far one queue of the buffer has been shipped, and how much more may be sent.

use super::catch_up::CatchUp;
use super::routes::Route;
use crate::buffer::{Queue, Segment, Source, is_blank, weight};
use crate::env::Env;
use crate::lineage::Lineage;
use rustc_hash::FxHashMap;
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;
use tidewater_model::record::Record;
use tidewater_model::shipping::Part;
use tidewater_model::{DbId, Lsn, Timestamp};

/// How far a queue may run ahead of its receipts, in parcels.
const WINDOW_PARCELS: u64 = 16;
/// A node's queues may run this much further together, while receipts come within `PROMPT`.
const WIDENING_PARCELS: u64 = 96;
const PROMPT: Duration = Duration::from_secs(4);
const REST_AFTER_FAILURE: Duration = Duration::from_millis(250);
/// Each fruitless attempt, up to this many, cuts a queue's window to an eighth.
const NARROWINGS: u32 = 3;
/// Stands in a span for a record that a reseed has replaced, or a blank.
const VOID: Lsn = Lsn(0);

#[derive(Default)]
pub struct Cursor {
    /// The lake has the records below `taken`, and those below `next` are on their way.
    taken: u64,
    next: u64,
    /// Spans that were confirmed ahead of an earlier one, by their first record.
    early: BTreeMap<u64, u64>,
    /// Counts the times that the queue went back, so that one failure sends it back only once.
    attempt: u64,
    bytes_in_flight: u64,
    /// Rises with each attempt of which the lake took nothing, and falls with each span that it took.
    narrowings: u32,
    /// What the window has gained. It grows by each span that the lake takes promptly.
    widening: u64,
    resting_until: Duration,
    catch_up: CatchUp,
    reading: bool,
    /// The rest of a spool file, from `next` on.
    unspooled: VecDeque<Record>,
    route: Option<Route>,
}

/// A place in a queue, on one attempt to ship it.
#[derive(Clone, Copy, PartialEq)]
pub struct Mark {
    pub next: u64,
    attempt: u64,
}

impl Cursor {
    pub fn taken(&self) -> u64 {
        self.taken
    }

    /// Begins a round of shipping by `route`, `gap` after the last, at the group's time `now`.
    pub fn begin_round(
        &mut self,
        env: &Env,
        queue: &Queue,
        route: &Route,
        now: Timestamp,
        gap: Duration,
    ) {
        self.note_taken(0, queue.confirmed);
        if self.route.as_ref() != Some(route) {
            self.route = Some(route.clone());
            self.go_back();
        }
        let waited = now.since(queue.oldest().unwrap_or(now));
        self.catch_up.begin_round(env, self.next..queue.end, waited, gap);
    }

    /// The queue's part of the widening is that of its `backlog` in the node's buffer.
    pub fn limit_widening(&mut self, env: &Env, backlog: u64) {
        let most = WIDENING_PARCELS * env.config.parcel_bytes as u64;
        let part = backlog as f64 / env.room.buffered.total().max(backlog).max(1) as f64;
        self.widening = self.widening.min((most as f64 * part) as u64);
    }

    /// Adds the queue's next records to a load. If they are spooled, it says what to read, and waits
    /// for [`Cursor::end_read`].
    pub fn gather(
        &mut self,
        env: &Env,
        index: usize,
        queue: &Queue,
        load: &mut Load,
    ) -> Option<(Arc<Segment>, Mark)> {
        let window = self.window_bytes(env.config.parcel_bytes);
        let is_blocked =
            self.reading || self.bytes_in_flight >= window || env.now.steady < self.resting_until;
        if is_blocked || self.next >= queue.end.min(self.catch_up.limit()) {
            return None;
        }
        if !self.unspooled.is_empty() {
            let (mut records, from) = (std::mem::take(&mut self.unspooled), self.next);
            self.add_spans(index, load, records.iter(), window, env.now.steady);
            records.drain(..(self.next - from) as usize);
            if records.is_empty() {
                return self.gather(env, index, queue, load);
            }
            self.unspooled = records;
            return None;
        }
        match queue.read_from(self.next) {
            Source::Fresh(records) => {
                self.add_spans(index, load, records, window, env.now.steady);
                None
            }
            Source::Spooled(segment) => {
                self.reading = true;
                Some((segment, self.mark()))
            }
        }
    }

    /// Keeps the records that were read from `mark` on, if they are still next, and gives their route.
    pub fn end_read(&mut self, mark: Mark, records: Option<Vec<Record>>) -> Option<Route> {
        self.reading = false;
        let route = self.route.clone().filter(|_| self.mark() == mark)?;
        self.unspooled = records?.into();
        Some(route)
    }

    /// Moves past what the lake took of a span, or goes back. Says whether the lake took any.
    pub fn settle(
        &mut self,
        span: &Span,
        watermarks: &FxHashMap<DbId, Lsn>,
        now: Duration,
    ) -> bool {
        let is_taken = |(db, lsn): &&(DbId, Lsn)| {
            *lsn == VOID || watermarks.get(db).is_some_and(|watermark| watermark >= lsn)
        };
        let taken = span.records.iter().take_while(is_taken).count();
        if taken > 0 {
            self.note_taken(span.first, span.first + taken as u64);
            // Void records pass without the lake.
            self.narrowings = self.narrowings.saturating_sub((!watermarks.is_empty()).into());
        }
        if span.attempt == self.attempt {
            self.bytes_in_flight -= span.bytes;
            self.widening = match now <= span.sent + PROMPT {
                true => self.widening + span.bytes,
                false => self.widening.saturating_sub(span.bytes / 2),
            };
            if taken < span.records.len() {
                self.go_back();
                self.narrowings = NARROWINGS.min(self.narrowings + u32::from(taken == 0));
                self.resting_until = now + REST_AFTER_FAILURE * self.narrowings.max(1);
            }
        }
        taken > 0
    }

    fn mark(&self) -> Mark {
        Mark { next: self.next, attempt: self.attempt }
    }

    /// Takes records until they fill a quarter of the window, or reach this round's limit.
    fn add_spans<'a>(
        &mut self,
        queue: usize,
        load: &mut Load,
        records: impl Iterator<Item = &'a Record>,
        window: u64,
        sent: Duration,
    ) {
        let (start, mut room) = (load.records.len(), (window / 4) as i64);
        let fits = |record: &&Record| {
            let fits = room > 0;
            room -= weight(record) as i64;
            fits
        };
        let allowed = (self.catch_up.limit() - self.next) as usize;
        load.records.extend(records.take(allowed).take_while(fits).cloned());
        // A part is a span by itself.
        let go_together = |a: &Record, b: &Record| !a.event.is_part() && !b.event.is_part();
        for added in load.records[start..].chunk_by(go_together) {
            let (bytes, is_part) = (added.iter().map(weight).sum(), added[0].event.is_part());
            let records = added.iter().map(|record| (record.db, record.lsn)).collect();
            let (attempt, first) = (self.attempt, self.next);
            load.spans.push(Span { queue, attempt, first, bytes, sent, is_part, records });
            self.next += added.len() as u64;
            self.bytes_in_flight += bytes;
        }
    }

    fn window_bytes(&self, parcel_bytes: usize) -> u64 {
        ((WINDOW_PARCELS * parcel_bytes as u64 + self.widening) >> (3 * self.narrowings)).max(4)
    }

    fn go_back(&mut self) {
        (self.next, self.bytes_in_flight, self.widening) = (self.taken, 0, 0);
        self.unspooled = VecDeque::new();
        self.catch_up.forget_pace();
        self.attempt += 1;
    }

    fn note_taken(&mut self, first: u64, end: u64) {
        let known = self.early.entry(first).or_default();
        *known = end.max(*known);
        while let Some(span) = self.early.first_entry().filter(|span| *span.key() <= self.taken) {
            self.taken = self.taken.max(span.remove());
        }
        let skipped = self.taken.saturating_sub(self.next);
        self.unspooled.drain(..self.unspooled.len().min(skipped as usize));
        self.next += skipped;
    }
}

/// Consecutive records of one queue.
pub struct Span {
    pub queue: usize,
    attempt: u64,
    first: u64,
    bytes: u64,
    sent: Duration,
    is_part: bool,
    records: Vec<(DbId, Lsn)>,
}

impl Span {
    /// What the lake would say once it had taken all of it.
    pub fn watermarks(&self) -> FxHashMap<DbId, Lsn> {
        self.records.iter().copied().collect()
    }
}

/// What is being gathered for one route.
#[derive(Default)]
pub struct Load {
    pub spans: Vec<Span>,
    pub records: Vec<Record>,
}

impl Load {
    /// Each travels alone. Void ones must have been left out.
    pub fn take_parts(&mut self) -> Vec<(Span, Part)> {
        let spans = self.spans.extract_if(.., |span| span.is_part && span.records[0].1 != VOID);
        let parts = self.records.extract_if(.., |record| record.event.is_part());
        spans.zip(parts.filter_map(Part::of_buffered)).collect()
    }

    pub fn leave_out_void(&mut self, lineage: &Lineage) {
        if !lineage.has_void() && !self.records.iter().any(is_blank) {
            return;
        }
        let mut places =
            self.spans.iter_mut().flat_map(|Span { queue, first, records, .. }| {
                (*first..).zip(records).map(|(number, (_, lsn))| (*queue, number, lsn))
            });
        self.records.retain(|record| {
            let (queue, number, lsn) = places.next().expect("each record is in a span");
            if is_blank(record) || lineage.is_void(queue, number, record) {
                *lsn = VOID;
            }
            *lsn != VOID
        });
    }
}
