//! The memory that all queries on a node share.
//!
//! Operators that can spill split half of it fairly. Spilling itself takes memory that can't be
//! spilled, so if they could have it all, a sort that filled it could never get out again.

use datafusion::common::Result;
use datafusion::execution::memory_pool::*;
use std::fmt;

#[derive(Debug)]
pub struct QueryMemory {
    all: GreedyMemoryPool,
    spillable: FairSpillPool,
}

impl QueryMemory {
    pub fn new(bytes: usize) -> Self {
        Self { all: GreedyMemoryPool::new(bytes), spillable: FairSpillPool::new(bytes / 2) }
    }

    fn share_of(&self, consumer: &MemoryConsumer) -> Option<&FairSpillPool> {
        consumer.can_spill().then_some(&self.spillable)
    }
}

impl MemoryPool for QueryMemory {
    fn name(&self) -> &str {
        "lake.query_memory"
    }

    fn register(&self, consumer: &MemoryConsumer) {
        self.share_of(consumer).inspect(|share| share.register(consumer));
    }

    fn unregister(&self, consumer: &MemoryConsumer) {
        self.share_of(consumer).inspect(|share| share.unregister(consumer));
    }

    fn grow(&self, held: &MemoryReservation, bytes: usize) {
        self.share_of(held.consumer()).inspect(|share| share.grow(held, bytes));
        self.all.grow(held, bytes);
    }

    fn shrink(&self, held: &MemoryReservation, bytes: usize) {
        self.share_of(held.consumer()).inspect(|share| share.shrink(held, bytes));
        self.all.shrink(held, bytes);
    }

    fn try_grow(&self, held: &MemoryReservation, bytes: usize) -> Result<()> {
        self.all.try_grow(held, bytes)?;
        let shared = self.share_of(held.consumer()).map(|share| share.try_grow(held, bytes));
        shared.unwrap_or(Ok(())).inspect_err(|_| self.all.shrink(held, bytes))
    }

    fn reserved(&self) -> usize {
        self.all.reserved()
    }

    fn memory_limit(&self) -> MemoryLimit {
        self.all.memory_limit()
    }
}

impl fmt::Display for QueryMemory {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.all.fmt(f)
    }
}
