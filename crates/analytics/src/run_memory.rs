//! What one run of a query holds of the node's [`QueryMemory`], so that the next can wait for room.
//!
//! A run that fails only asks its other partitions to stop, and they keep their memory until their
//! threads get to that. Other queries may be in the way too. Neither makes a query too large.

use crate::memory::QueryMemory;
use datafusion::common::Result;
use datafusion::execution::memory_pool::*;
use datafusion::execution::runtime_env::RuntimeEnv;
use datafusion::execution::{SessionState, TaskContext};
use parking_lot::Mutex;
use std::sync::Arc;
use std::{fmt, time::Duration};

const LOOK_EVERY: Duration = Duration::from_millis(5);

#[derive(Debug)]
pub struct RunMemory {
    node: Arc<QueryMemory>,
    own: Mutex<Usage>,
}

#[derive(Clone, Copy, Debug, Default)]
struct Usage {
    bytes: usize,
    consumers: usize,
    spillers: usize,
    /// Its last refusal would have been a grant, but for other queries.
    was_crowded_out: bool,
}

impl RunMemory {
    pub fn new(node: Arc<QueryMemory>) -> Arc<Self> {
        Arc::new(Self { node, own: Mutex::default() })
    }

    /// The session's context, in which operators take their memory through this.
    pub fn context(self: &Arc<Self>, session: &SessionState) -> Arc<TaskContext> {
        let runtime = RuntimeEnv { memory_pool: self.clone(), ..(**session.runtime_env()).clone() };
        Arc::new(TaskContext::from(session).with_runtime(Arc::new(runtime)))
    }

    pub fn was_crowded_out(&self) -> bool {
        self.own.lock().was_crowded_out
    }

    /// A function's text is claimed past this pool, so its refusal has to be told.
    pub fn note_refused_text(&self) {
        let mut own = self.own.lock();
        own.was_crowded_out = self.node.reserved() > own.bytes;
    }

    /// Waits until every operator of the last run is gone.
    pub async fn released(&self) {
        while self.own.lock().consumers > 0 {
            tokio::time::sleep(LOOK_EVERY).await;
        }
        self.own.lock().was_crowded_out = false;
    }

    /// Waits until a run would have the node's memory nearly to itself.
    pub async fn uncrowded(&self) {
        while !self.node.is_nearly_unused() {
            tokio::time::sleep(LOOK_EVERY).await;
        }
    }
}

impl MemoryPool for RunMemory {
    fn name(&self) -> &str {
        self.node.name()
    }

    fn register(&self, consumer: &MemoryConsumer) {
        self.node.register(consumer);
        let mut own = self.own.lock();
        own.consumers += 1;
        own.spillers += usize::from(consumer.can_spill());
    }

    fn unregister(&self, consumer: &MemoryConsumer) {
        self.node.unregister(consumer);
        let mut own = self.own.lock();
        own.consumers -= 1;
        own.spillers -= usize::from(consumer.can_spill());
    }

    fn grow(&self, held: &MemoryReservation, bytes: usize) {
        self.node.grow(held, bytes);
        self.own.lock().bytes += bytes;
    }

    fn shrink(&self, held: &MemoryReservation, bytes: usize) {
        self.node.shrink(held, bytes);
        self.own.lock().bytes -= bytes;
    }

    fn try_grow(&self, held: &MemoryReservation, bytes: usize) -> Result<()> {
        let mut own = self.own.lock();
        let grown = self.node.try_grow(held, bytes);
        if grown.is_ok() {
            own.bytes += bytes;
        } else {
            let share = if held.consumer().can_spill() { held.size() + bytes } else { 0 };
            own.was_crowded_out = self.node.could_hold(own.bytes + bytes, share * own.spillers);
        }
        grown
    }

    fn reserved(&self) -> usize {
        self.node.reserved()
    }

    fn memory_limit(&self) -> MemoryLimit {
        self.node.memory_limit()
    }
}

impl fmt::Display for RunMemory {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.node.fmt(f)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use futures::FutureExt;

    fn sort_in(run: &Arc<RunMemory>) -> MemoryReservation {
        MemoryConsumer::new("a sort").with_can_spill(true).register(&(run.clone() as _))
    }

    #[tokio::test]
    async fn a_run_is_over_only_once_its_last_partition_is() {
        let run = RunMemory::new(Arc::new(QueryMemory::new(1000)));
        let (failed, sibling) = (sort_in(&run), sort_in(&run));
        sibling.try_grow(200).unwrap();
        failed.try_grow(300).unwrap_err();
        assert!(!run.was_crowded_out());
        drop(failed);
        assert!(run.released().now_or_never().is_none());
        drop(sibling);
        assert!(run.released().now_or_never().is_some());
    }

    #[tokio::test]
    async fn only_what_would_fit_alone_is_crowded_out() {
        let node = Arc::new(QueryMemory::new(1000));
        let run = RunMemory::new(node.clone());
        let (sort, other) = (sort_in(&run), sort_in(&RunMemory::new(node)));
        sort.try_grow(501).unwrap_err();
        assert!(!run.was_crowded_out());
        sort.try_grow(500).unwrap_err();
        assert!(run.was_crowded_out());
        drop(sort);
        assert!(run.uncrowded().now_or_never().is_none());
        drop(other);
        assert!(run.uncrowded().now_or_never().is_some());
    }
}
