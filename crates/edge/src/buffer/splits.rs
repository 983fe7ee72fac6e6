//! Splits the queues when the lake has split its shards.
//!
//! No record moves. The new queues go after the old ones, which take no more records and drain.
//! Each goes on counting where its parent ended, so a database's records keep rising numbers.

use super::{Buffer, Queue};
use tidewater_model::{DbId, ShardId};

impl Buffer {
    /// How many queues take new records.
    pub fn shards(&self) -> u32 {
        self.shard_of(self.queues.len() - 1).of
    }

    /// The databases that a queue is for.
    pub fn shard_of(&self, queue: usize) -> ShardId {
        self.queues[queue].shard.unwrap_or_else(|| {
            let first_queues = self.queues.partition_point(|it| it.shard.is_none());
            ShardId { number: queue as u32, of: first_queues as u32 }
        })
    }

    pub fn can_split_into(&self, shards: u32) -> bool {
        shards > self.shards() && shards.is_multiple_of(self.shards())
    }

    pub fn split(&mut self, shards: u32) {
        if !self.can_split_into(shards) {
            return;
        }
        for parent in self.queues.len() - self.shards() as usize..self.queues.len() {
            let start = self.queues[parent].end;
            let empty = Queue { start, confirmed: start, end: start, ..Queue::default() };
            let heirs = self.shard_of(parent).among(shards);
            self.queues.extend(heirs.map(|heir| Queue { shard: Some(heir), ..empty.clone() }));
        }
    }

    /// The queue that a database's next record goes to.
    pub fn queue_of(&self, db: DbId) -> usize {
        let shards = self.shards();
        self.queues.len() - shards as usize + db.shard(shards).number as usize
    }

    /// The queue that this one was split from, then the one before that, and so on.
    pub fn ancestors(&self, queue: usize) -> impl Iterator<Item = usize> {
        let parent = |&queue: &usize| {
            let shard = self.shard_of(queue);
            let last = (queue - shard.number as usize).checked_sub(1)?;
            let parent = shard.among(self.shard_of(last).of).next()?;
            Some(last + 1 - parent.of as usize + parent.number as usize)
        };
        std::iter::successors(Some(queue), parent).skip(1)
    }

    /// Every queue that may have records of a database, the newest first.
    pub fn queues_of(&self, db: DbId) -> impl Iterator<Item = usize> {
        let newest = self.queue_of(db);
        [newest].into_iter().chain(self.ancestors(newest))
    }

    /// The queue of a database that has this number, or else its newest.
    pub(super) fn queue_with(&self, db: DbId, number: u64) -> usize {
        let has_begun = |queue: &usize| self.queues[*queue].start <= number;
        self.queues_of(db).find(has_begun).expect("the first queues count from zero")
    }

    /// The oldest queue of a database with unconfirmed records from `number` on, or else its newest.
    pub fn queue_from(&self, db: DbId, number: u64) -> &Queue {
        let queues = self.queues_of(db).map(|queue| &self.queues[queue]);
        let oldest = queues.filter(|queue| number.max(queue.confirmed) < queue.end).last();
        oldest.unwrap_or(&self.queues[self.queue_of(db)])
    }
}
