//! Runs work that blocks or takes long on other threads, without the caller ever waiting.
//!
//! Starting a thread takes the kernel's lock on the process's memory map, which busy threads can
//! hold for longer than an election takes. So a caller only queues its work and wakes an idle
//! worker, and one thread that does nothing else starts more. Callers bound how much they queue.

use parking_lot::{Mutex, MutexGuard};
use std::collections::VecDeque;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::{LazyLock, mpsc};
use std::thread::{self, Thread};
use std::time::{Duration, Instant};
use tokio::sync::oneshot;

/// When cores are short, a client's work gets about a third of what the node's own threads do.
const CLIENT_NICENESS: i32 = 5;
/// For each priority. It is more than a node's slow statements and encoders together.
const MOST_WORKERS: usize = 1024;
/// A worker that has had nothing to do for this long ends.
const IDLE_TIME: Duration = Duration::from_secs(10);

#[derive(Clone, Copy)]
pub enum Priority {
    /// The node's own work, which others may be waiting for.
    Node,
    /// Work for one client, who chose how large it is.
    Client,
}

type Work = Box<dyn FnOnce() + Send>;

/// A thread can't raise its priority again, so each priority has its own pool.
static POOLS: [Pool; 2] = [Pool::new("worker", 0), Pool::new("client-worker", CLIENT_NICENESS)];

static STARTER: LazyLock<mpsc::Sender<&'static Pool>> = LazyLock::new(|| {
    let (starter, pools) = mpsc::channel();
    let start = move || pools.into_iter().for_each(Pool::start_worker);
    thread::Builder::new().name("starter".into()).spawn(start).expect("a thread starts");
    starter
});

struct Pool {
    name: &'static str,
    niceness: i32,
    state: Mutex<State>,
}

struct State {
    queue: VecDeque<Work>,
    /// The last is woken first, since its memory is warm and the others may then end.
    idle: Vec<Thread>,
    /// It includes those that are being started.
    workers: usize,
}

impl Pool {
    const fn new(name: &'static str, niceness: i32) -> Self {
        let state = State { queue: VecDeque::new(), idle: Vec::new(), workers: 0 };
        Self { name, niceness, state: Mutex::new(state) }
    }

    fn add(&'static self, work: Work) {
        let mut state = self.state.lock();
        state.queue.push_back(work);
        if let Some(worker) = state.idle.pop() {
            drop(state);
            worker.unpark();
        } else if state.workers < MOST_WORKERS {
            state.workers += 1;
            drop(state);
            STARTER.send(self).expect("the thread outlives its callers");
        }
    }

    fn start_worker(&'static self) {
        let builder = thread::Builder::new().name(self.name.into()).stack_size(crate::STACK_BYTES);
        if let Err(error) = builder.spawn(|| self.work()) {
            let mut state = self.state.lock();
            state.workers -= 1;
            assert!(state.workers > 0, "no worker can be started: {error}");
        }
    }

    fn work(&self) {
        let _ = rustix::process::nice(self.niceness);
        let (me, mut state) = (thread::current(), self.state.lock());
        let mut ends = Instant::now() + IDLE_TIME;
        loop {
            while let Some(work) = state.queue.pop_front() {
                MutexGuard::unlocked(&mut state, || drop(catch_unwind(AssertUnwindSafe(work))));
                ends = Instant::now() + IDLE_TIME;
            }
            let Some(left) = ends.checked_duration_since(Instant::now()) else { break };
            state.idle.push(me.clone());
            MutexGuard::unlocked(&mut state, || thread::park_timeout(left));
            state.idle.retain(|idle| idle.id() != me.id());
        }
        state.workers -= 1;
    }
}

pub fn spawn(priority: Priority, work: impl FnOnce() + Send + 'static) {
    POOLS[priority as usize].add(Box::new(work));
}

/// The work starts at once, and goes on if the future is dropped. A panic is passed on.
pub fn run<T: Send + 'static>(
    priority: Priority,
    work: impl FnOnce() -> T + Send + 'static,
) -> impl Future<Output = T> {
    let (sender, outcome) = oneshot::channel();
    spawn(priority, move || drop(sender.send(catch_unwind(AssertUnwindSafe(work)))));
    async { outcome.await.expect("all work is run").unwrap_or_else(|panic| resume_unwind(panic)) }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::sync::{Arc, Barrier};

    #[tokio::test]
    async fn workers_run_at_once_and_only_a_client_s_give_way() {
        let niceness = || rustix::process::nice(0).unwrap();
        let all = Arc::new(Barrier::new(40));
        let meet = |priority| {
            let all = all.clone();
            run(priority, move || (all.wait(), niceness()).1)
        };
        let pairs: Vec<_> =
            (0..20).map(|_| (meet(Priority::Node), meet(Priority::Client))).collect();
        for (node, client) in pairs {
            let usual = niceness();
            assert_eq!((node.await, client.await), (usual, (usual + CLIENT_NICENESS).min(19)));
        }
    }
}
