//! What one run's operators have reserved of the node's [`QueryMemory`], so that the next can wait for room.
//!
//! A run that fails only asks its other partitions to stop, and they keep their memory until their
//! threads get to that. Other queries may be in the way too. Neither makes a query too large.

use super::LOOK_EVERY;
use crate::memory::{QueryMemory, Usage};
use datafusion::common::Result;
use datafusion::execution::memory_pool::*;
use datafusion::execution::runtime_env::RuntimeEnv;
use datafusion::execution::{SessionState, TaskContext};
use parking_lot::Mutex;
use std::fmt;
use std::sync::Arc;

#[derive(Debug)]
pub struct RunMemory {
    node: Arc<QueryMemory>,
    own: Mutex<Own>,
}

#[derive(Debug, Default)]
struct Own {
    usage: Usage,
    consumers: usize,
    /// Its last refusal would have been a grant, but for other queries.
    was_crowded_out: bool,
    was_beside_others: bool,
    is_written_off: bool,
}

impl RunMemory {
    pub fn new(node: Arc<QueryMemory>) -> Arc<Self> {
        Arc::new(Self { node, own: Mutex::default() })
    }

    /// The same environment, in which operators take their memory through this.
    pub fn environment(self: &Arc<Self>, shared: &RuntimeEnv) -> Arc<RuntimeEnv> {
        Arc::new(RuntimeEnv { memory_pool: self.clone(), ..shared.clone() })
    }

    pub fn context(self: &Arc<Self>, session: &SessionState) -> Arc<TaskContext> {
        Arc::new(TaskContext::from(session).with_runtime(self.environment(session.runtime_env())))
    }

    pub(super) fn is_part_of(&self, node: &QueryMemory) -> bool {
        std::ptr::eq(&*self.node, node)
    }

    pub(super) fn holds_any(&self) -> bool {
        self.own.lock().usage != Usage::default()
    }

    pub fn was_crowded_out(&self) -> bool {
        self.own.lock().was_crowded_out
    }

    /// Whether others ever had some of what it could have had. They have then run on the other nodes too.
    pub fn was_beside_others(&self) -> bool {
        self.own.lock().was_beside_others
    }

    /// A function's text is claimed past this pool, so its refusal has to be told.
    pub fn note_refused_text(&self) {
        let mut own = self.own.lock();
        own.was_crowded_out = self.node.usage().bytes > own.usage.bytes;
    }

    /// Waits until every operator of the run is gone.
    pub async fn released(&self) {
        while self.own.lock().consumers > 0 {
            tokio::time::sleep(LOOK_EVERY).await;
        }
    }

    /// Gives everything back now. A worker keeps a finished task's shuffle for an unknown time, with its
    /// reservations but without its rows.
    pub fn write_off(&self) {
        let mut own = self.own.lock();
        self.node.shrink(std::mem::take(&mut own.usage));
        (own.consumers, own.is_written_off) = (0, true);
    }

    fn change(&self, change: impl FnOnce(&mut Own)) {
        let mut own = self.own.lock();
        if !own.is_written_off {
            change(&mut own);
        }
    }

    fn add(&self, own: &mut Own, more: Usage) {
        own.was_beside_others |= !self.node.is_nearly_unused_beside(own.usage);
        self.node.grow(more);
        own.usage = own.usage.plus(more);
    }

    fn remove(&self, own: &mut Own, less: Usage) {
        self.node.shrink(less);
        own.usage = own.usage.minus(less);
    }
}

impl MemoryPool for RunMemory {
    fn name(&self) -> &str {
        "lake.query_memory"
    }

    fn register(&self, consumer: &MemoryConsumer) {
        self.change(|own| {
            self.add(own, Usage { bytes: 0, spillers: consumer.can_spill().into() });
            own.consumers += 1;
        });
    }

    fn unregister(&self, consumer: &MemoryConsumer) {
        self.change(|own| {
            self.remove(own, Usage { bytes: 0, spillers: consumer.can_spill().into() });
            own.consumers -= 1;
        });
    }

    fn grow(&self, _: &MemoryReservation, bytes: usize) {
        self.change(|own| self.add(own, Usage { bytes, spillers: 0 }));
    }

    fn shrink(&self, _: &MemoryReservation, bytes: usize) {
        self.change(|own| self.remove(own, Usage { bytes, spillers: 0 }));
    }

    fn try_grow(&self, held: &MemoryReservation, bytes: usize) -> Result<()> {
        let mut grown = Ok(());
        self.change(|own| {
            own.was_beside_others |= !self.node.is_nearly_unused_beside(own.usage);
            let share = if held.consumer().can_spill() { held.size() + bytes } else { 0 };
            grown = self.node.try_grow(held.consumer().name(), bytes, share);
            let wanted = own.usage.plus(Usage { bytes, spillers: 0 });
            match grown {
                Ok(()) => own.usage = wanted,
                Err(_) => own.was_crowded_out = self.node.could_hold(wanted, share),
            }
        });
        grown
    }

    fn reserved(&self) -> usize {
        self.node.usage().bytes
    }

    fn memory_limit(&self) -> MemoryLimit {
        MemoryLimit::Finite(self.node.bytes())
    }
}

impl fmt::Display for RunMemory {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.name())
    }
}

#[cfg(test)]
mod tests {
    use super::super::{Ending, Run, until_uncrowded};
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
        assert!(!run.was_crowded_out() && !run.was_beside_others());
        drop(failed);
        assert!(run.released().now_or_never().is_none());
        drop(sibling);
        assert!(run.released().now_or_never().is_some());
    }

    #[tokio::test]
    async fn only_what_would_fit_alone_is_crowded_out() {
        let node = Arc::new(QueryMemory::new(1000));
        let run = RunMemory::new(node.clone());
        let (sort, other) = (sort_in(&run), sort_in(&RunMemory::new(node.clone())));
        sort.try_grow(501).unwrap_err();
        assert!(!run.was_crowded_out());
        sort.try_grow(500).unwrap_err();
        assert!(run.was_crowded_out() && run.was_beside_others());
        drop(sort);
        assert!(until_uncrowded(&node).now_or_never().is_none());
        drop(other);
        assert!(until_uncrowded(&node).now_or_never().is_some());
    }

    #[test]
    fn what_is_written_off_is_in_nobodys_way() {
        let node = Arc::new(QueryMemory::new(1000));
        let run = RunMemory::new(node.clone());
        let kept = sort_in(&run);
        kept.try_grow(400).unwrap();
        run.write_off();
        kept.grow(50);
        assert_eq!(node.usage(), Usage::default());
        drop(kept);
        assert_eq!(node.usage(), Usage::default());
    }

    #[tokio::test]
    async fn only_an_idle_run_that_holds_memory_gives_way() {
        let node = Arc::new(QueryMemory::new(1000));
        let runs = [(); 3].map(|()| Run::start(&node));
        let _sorts = [sort_in(&runs[0].memory), sort_in(&runs[1].memory)];
        runs[1..].iter().for_each(|run| run.set_idle(true));
        assert!(until_uncrowded(&node).now_or_never().is_none());
        assert_eq!(runs.each_ref().map(|it| it.ending()), [None, Some(Ending::GaveWay), None]);
    }
}
