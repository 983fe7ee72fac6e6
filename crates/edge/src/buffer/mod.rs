//! The committed records that the lake has not confirmed.
//!
//! A group keeps them in one queue for each of the lake's shards, so a stuck shard holds up only its
//! own. Records are numbered within their queue, the same on every member, and leave only when the
//! group logs that the lake has them. Each checkpoint spools those in memory to files.

mod parts;
mod recent;
mod room;
mod segment;
mod splits;

pub use parts::{PendingPart, is_blank};
pub use recent::{following, spooled_after};
pub use room::Room;
pub use segment::Segment;

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use std::collections::VecDeque;
use std::sync::Arc;
use tidewater_model::changes::Changes;
use tidewater_model::record::Record;
use tidewater_model::schema::Schema;
use tidewater_model::{DbId, ShardId, Timestamp};

/// A schema takes about this many times its encoded size in memory.
const DECODED_FACTOR: u64 = 8;

/// What a record counts for against the buffer's cap.
pub fn weight(record: &Record) -> u64 {
    weight_of(&record.changes, record.own_schema.as_deref())
}

/// The same, for a record that will have these parts.
pub fn weight_of(changes: &Changes, own_schema: Option<&Schema>) -> u64 {
    changes.0.len() as u64 + own_schema.map_or(0, encoded_bytes) + 48
}

fn encoded_bytes(schema: &Schema) -> u64 {
    let size = postcard::serialize_with_flavor(schema, postcard::ser_flavors::Size::default());
    size.map(|bytes: usize| bytes as u64).expect("a schema encodes")
}

/// A queue's records from `confirmed` on: first those in `segments`, then those in `fresh`.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Queue {
    /// The number of the first record that the lake has not confirmed.
    pub confirmed: u64,
    /// The number that the next record will get.
    pub end: u64,
    pub segments: VecDeque<Arc<Segment>>,
    /// If it was split from another: its databases, and the number of its first record.
    #[serde(default)]
    shard: Option<ShardId>,
    #[serde(default)]
    pub start: u64,
    #[serde(skip)]
    fresh: VecDeque<Fresh>,
}

#[derive(Clone)]
struct Fresh {
    record: Record,
    /// The number of its database's record before, if that was still buffered.
    previous: Option<u64>,
}

/// Where some of a queue's records are.
pub enum Source<I> {
    Spooled(Arc<Segment>),
    Fresh(I),
}

impl Queue {
    fn first_fresh(&self) -> u64 {
        self.end - self.fresh.len() as u64
    }

    /// Where to read record `number`, which is unconfirmed, and some that follow it.
    pub fn read_from(&self, number: u64) -> Source<impl Iterator<Item = &Record>> {
        match self.segments.iter().find(|segment| number < segment.end) {
            Some(segment) => Source::Spooled(segment.clone()),
            None => Source::Fresh(self.fresh_from(number)),
        }
    }

    /// The records in memory from `number` on.
    pub fn fresh_from(&self, number: u64) -> impl Iterator<Item = &Record> {
        self.fresh.range(number.saturating_sub(self.first_fresh()) as usize..).map(|it| &it.record)
    }

    /// At or before the time at which any of its records was logged.
    pub fn oldest(&self) -> Option<Timestamp> {
        let spooled = self.segments.front().map(|segment| segment.first_time);
        spooled.or_else(|| self.fresh.front().map(|it| it.record.time))
    }

    /// Swaps a segment for one that has all of its unconfirmed records, and returns the old one.
    pub fn replace_segment(&mut self, new: Arc<Segment>) -> Option<Arc<Segment>> {
        let old = self.segments.iter_mut().find(|old| old.end == new.end && old.has_file())?;
        Some(std::mem::replace(old, new))
    }

    /// The queue as it was when `end` was its end, less whatever has been confirmed since.
    pub fn up_to(&self, end: u64) -> Self {
        let count = end.saturating_sub(self.first_fresh()) as usize;
        let fresh = self.fresh.range(..count).cloned().collect();
        let segments = self.segments.clone();
        Self { confirmed: self.confirmed.min(end), end, segments, fresh, ..*self }
    }

    /// The queue as it will be once the records in memory are in files, which `write` makes.
    pub fn spool<E>(
        mut self,
        queue: u32,
        segment_bytes: u64,
        mut write: impl FnMut(&Segment, &[u8]) -> Result<(), E>,
    ) -> Result<Self, E> {
        while !self.fresh.is_empty() {
            let (first, mut bytes) = (self.first_fresh(), 0);
            let sort = parts::sort_of(&self.fresh[0].record);
            let fits = |fresh: &&Fresh| {
                let fits = bytes < segment_bytes && parts::sort_of(&fresh.record) == sort;
                bytes += weight(&fresh.record);
                fits
            };
            let count = self.fresh.iter().take_while(fits).count();
            let records: Vec<_> = self.fresh.drain(..count).map(|it| it.record).collect();
            let (segment, file) = Segment::encode(queue, first, &records);
            if segment.has_file() {
                write(&segment, &file)?;
            }
            self.segments.push_back(Arc::new(segment));
        }
        Ok(self)
    }
}

pub struct Buffer {
    pub queues: Vec<Queue>,
    /// Whether some spool files are only waiting for a checkpoint to delete them.
    pub has_dropped_files: bool,
    /// The memory that records' schemas have taken since this was last cleared. Their entries in the
    /// log are far smaller, and only a checkpoint or the lake frees it.
    pub new_schema_bytes: u64,
    /// While it is set, it gains the database of each new record.
    pub pushed: Option<Vec<DbId>>,
    usage: Usage,
}

#[derive(Default)]
struct Usage {
    total: u64,
    by_database: FxHashMap<DbId, Used>,
}

#[derive(Default)]
struct Used {
    bytes: u64,
    /// The number of the last record that was pushed.
    last: Option<u64>,
}

impl Usage {
    fn add(&mut self, db: DbId, bytes: u64) -> &mut Used {
        self.total += bytes;
        let used = self.by_database.entry(db).or_default();
        used.bytes += bytes;
        used
    }

    fn remove(&mut self, db: DbId, bytes: u64) {
        self.total -= bytes;
        let used = self.by_database.get_mut(&db).expect("only what was added is removed");
        used.bytes -= bytes;
        if used.bytes == 0 {
            self.by_database.remove(&db);
        }
    }
}

impl Buffer {
    /// From the queues of a checkpoint, or from none.
    pub fn new(mut queues: Vec<Queue>) -> Self {
        queues.resize_with(queues.len().max(1), Queue::default);
        let mut usage = Usage::default();
        for segment in queues.iter().flat_map(|queue| &queue.segments) {
            segment.weights().for_each(|(db, bytes)| _ = usage.add(db, bytes));
        }
        Self { queues, has_dropped_files: false, new_schema_bytes: 0, pushed: None, usage }
    }

    /// Comes before the first record.
    pub fn set_shards(&mut self, shards: u32) {
        assert!(self.queues.iter().all(|queue| queue.end == 0), "a group registers before it logs");
        self.queues.resize_with(shards as usize, Queue::default);
    }

    pub fn bytes(&self) -> u64 {
        self.usage.total
    }

    pub fn bytes_of(&self, db: DbId) -> u64 {
        self.usage.by_database.get(&db).map_or(0, |used| used.bytes)
    }

    /// The same for its records from `number` on. A spool file that has some of those counts in full.
    pub fn bytes_from(&self, db: DbId, number: u64) -> u64 {
        let segments = self.queues_of(db).flat_map(|queue| &self.queues[queue].segments);
        let spooled = segments.filter(|it| it.end > number).map(|it| it.weight_of(db));
        let fresh = self.newest_fresh_of(db).take_while(|it| it.0 >= number);
        spooled.chain(fresh.map(|(_, record)| weight(record))).sum()
    }

    /// One database's records in memory, the newest first, with their numbers. It visits no others.
    pub fn newest_fresh_of(&self, db: DbId) -> impl Iterator<Item = (u64, &Record)> {
        let mut next = self.usage.by_database.get(&db).and_then(|used| used.last);
        std::iter::from_fn(move || {
            let at = next?;
            let queue = &self.queues[self.queue_with(db, at)];
            let fresh = &queue.fresh[at.checked_sub(queue.first_fresh())? as usize];
            next = fresh.previous;
            Some((at, &fresh.record))
        })
    }

    /// The same in order, from `number` on.
    pub fn fresh_of(&self, db: DbId, number: u64) -> Vec<(u64, &Record)> {
        let mut found = Vec::from_iter(self.newest_fresh_of(db).take_while(|it| it.0 >= number));
        found.reverse();
        found
    }

    pub fn has_news(&self) -> bool {
        self.has_dropped_files || self.queues.iter().any(|queue| !queue.fresh.is_empty())
    }

    pub fn oldest(&self) -> Option<Timestamp> {
        self.queues.iter().filter_map(Queue::oldest).min()
    }

    pub fn push(&mut self, record: Record) {
        self.pushed.iter_mut().for_each(|pushed| pushed.push(record.db));
        self.new_schema_bytes +=
            DECODED_FACTOR * record.own_schema.as_deref().map_or(0, encoded_bytes);
        let queue = self.queue_of(record.db);
        let queue = &mut self.queues[queue];
        let previous = self.usage.add(record.db, weight(&record)).last.replace(queue.end);
        queue.fresh.push_back(Fresh { record, previous });
        queue.end += 1;
    }

    /// Drops a queue's records below `number`. A segment goes once all of it is confirmed.
    pub fn confirm(&mut self, queue: usize, number: u64) {
        let queue = &mut self.queues[queue];
        assert!(number <= queue.end, "only logged records are confirmed");
        queue.confirmed = queue.confirmed.max(number);
        while let Some(segment) = queue.segments.pop_front_if(|segment| segment.end <= number) {
            self.has_dropped_files = true;
            segment.weights().for_each(|(db, bytes)| self.usage.remove(db, bytes));
        }
        let count = number.saturating_sub(queue.first_fresh()) as usize;
        for Fresh { record, .. } in queue.fresh.drain(..count) {
            self.usage.remove(record.db, weight(&record));
        }
    }

    pub fn replace_segment(&mut self, new: Segment) {
        let new = Arc::new(new);
        if let Some(old) = self.queues[new.queue as usize].replace_segment(new.clone()) {
            new.weights().for_each(|(db, bytes)| _ = self.usage.add(db, bytes));
            old.weights().for_each(|(db, bytes)| self.usage.remove(db, bytes));
        }
    }

    /// Takes the files that a checkpoint made in place of the records in memory.
    pub fn spooled(&mut self, spooled: Vec<Queue>) {
        for (queue, spooled) in self.queues.iter_mut().zip(spooled) {
            for mut segment in spooled.segments {
                let count = segment.end.saturating_sub(queue.first_fresh()) as usize;
                self.has_dropped_files |= segment.end <= queue.confirmed;
                if count > 0 {
                    // Its parts may have been dropped meanwhile.
                    if queue.fresh.range(..count).all(|it| is_blank(&it.record)) {
                        self.has_dropped_files |= segment.has_file();
                        segment = Arc::new(segment.blanked());
                    }
                    segment.weights().for_each(|(db, bytes)| _ = self.usage.add(db, bytes));
                    for Fresh { record, .. } in queue.fresh.drain(..count) {
                        self.usage.remove(record.db, weight(&record));
                    }
                    queue.segments.push_back(segment);
                }
            }
        }
    }
}
