//! One run of a query on this node: the memory that it has, and the means to end it.
//!
//! Its operators [reserve](reserved) memory, and spill when they are refused. What it really takes is
//! [measured], and the [guard] ends it if that would take the node past its limit.

mod guard;
mod measured;
mod reserved;

pub use guard::{Process, guard_memory};
pub use measured::{Account, note_allocated, note_freed};
pub use reserved::RunMemory;

use crate::memory::QueryMemory;
use crate::optimizer::{part_of_current_work, until_given_up};
use datafusion::common::{DataFusionError, Result, exec_datafusion_err};
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::ops::Deref;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::Duration;
use tokio_util::sync::CancellationToken;

const LOOK_EVERY: Duration = Duration::from_millis(5);

/// The last account that was opened, and the runs by their accounts' places.
static RUNS: Mutex<(Account, BTreeMap<usize, Arc<RunState>>)> =
    Mutex::new((Account::NONE, BTreeMap::new()));

/// Why a run was ended from outside.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ending {
    /// The node was at its limit, and this run was the largest. It is crowded if the others had much too.
    Full { is_crowded: bool },
    /// Its client wasn't reading, and another query needed its memory.
    GaveWay,
}

/// The run is over when this is dropped.
#[derive(Debug)]
pub struct Run(Arc<RunState>);

#[derive(Debug)]
pub struct RunState {
    pub memory: Arc<RunMemory>,
    account: Account,
    over: CancellationToken,
    ending: OnceLock<Ending>,
    is_idle: AtomicBool,
    batch_rows: OnceLock<usize>,
}

impl Run {
    pub fn start(node: &Arc<QueryMemory>) -> Self {
        let (last, runs) = &mut *RUNS.lock();
        *last = last.open_next(|place| runs.contains_key(&place));
        let state = Arc::new(RunState {
            memory: RunMemory::new(node.clone()),
            account: *last,
            over: part_of_current_work(),
            ending: OnceLock::new(),
            is_idle: false.into(),
            batch_rows: OnceLock::new(),
        });
        runs.insert(last.place(), state.clone());
        Self(state)
    }

    /// It doesn't keep the run from being over.
    pub fn state(&self) -> Arc<RunState> {
        self.0.clone()
    }
}

impl Deref for Run {
    type Target = RunState;

    fn deref(&self) -> &RunState {
        &self.0
    }
}

impl Drop for Run {
    fn drop(&mut self) {
        self.over.cancel();
        RUNS.lock().1.remove(&self.account.place());
    }
}

impl RunState {
    /// Does some of the run's work, and drops it as soon as the run is over.
    pub async fn work<T>(&self, work: impl Future<Output = Result<T>>) -> Result<T> {
        let work = self.account.charge_each_poll(Box::pin(work));
        match (until_given_up(self.over.clone(), work).await, self.ending()) {
            (Some(Ok(done)), _) => Ok(done),
            (_, Some(_)) => Err(DataFusionError::ResourcesExhausted(
                "it was the largest when the node reached its limit".into(),
            )),
            (Some(Err(error)), None) => Err(error),
            (None, None) => Err(exec_datafusion_err!("the query was cancelled")),
        }
    }

    pub async fn until_over(&self) {
        self.over.cancelled().await;
    }

    pub fn ending(&self) -> Option<Ending> {
        self.ending.get().copied()
    }

    fn end(&self, ending: Ending) {
        _ = self.ending.set(ending);
        self.over.cancel();
    }

    /// For a run that would be followed by another, if it failed for [the width](crate::tables::check_width) of its rows.
    pub fn set_batch_rows(&self, rows: usize) {
        _ = self.batch_rows.set(rows);
    }

    /// A run is idle while its client doesn't read.
    pub fn set_idle(&self, is_idle: bool) {
        self.is_idle.store(is_idle, Relaxed);
    }

    fn is_idle(&self) -> bool {
        self.is_idle.load(Relaxed)
    }
}

/// The batch size of the run that this thread is working for, or 1 if it can't be made smaller.
pub fn current_batch_rows() -> usize {
    let account = Account::current();
    let run = RUNS.lock().1.get(&account.place()).filter(|it| it.account == account).cloned();
    run.and_then(|it| it.batch_rows.get().copied()).unwrap_or(1)
}

fn all() -> Vec<Arc<RunState>> {
    RUNS.lock().1.values().cloned().collect()
}

fn are_any() -> bool {
    !RUNS.lock().1.is_empty()
}

fn all_of(node: &QueryMemory) -> impl Iterator<Item = Arc<RunState>> {
    all().into_iter().filter(|run| run.memory.is_part_of(node))
}

/// What a node's queries have reserved, or what they have allocated if that is more.
pub fn used_bytes(node: &QueryMemory) -> usize {
    all_of(node).map(|run| run.account.bytes()).sum::<usize>().max(node.usage().bytes)
}

/// Waits until a run would have the node's memory nearly to itself. Idle runs that are in the way are ended.
pub async fn until_uncrowded(node: &QueryMemory) {
    while !node.is_nearly_unused() {
        let in_the_way = all_of(node).filter(|run| run.is_idle() && run.memory.holds_any());
        in_the_way.for_each(|run| run.end(Ending::GaveWay));
        tokio::time::sleep(LOOK_EVERY).await;
    }
}
