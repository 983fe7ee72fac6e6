//! Runs work that blocks or takes long on other threads, without the caller ever waiting.
//!
//! Starting a thread takes the kernel's lock on the process's memory map, which busy threads can
//! hold for longer than an election takes. So a serving thread only queues its work, and one thread
//! that does nothing else starts the workers. Callers bound how much they queue.

use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::{LazyLock, mpsc};
use tokio::runtime::Builder;
use tokio::sync::oneshot;

/// When cores are short, a client's work gets about a third of what the node's own threads do.
const CLIENT_NICENESS: i32 = 5;
/// For each priority. It is more than a node's slow statements and encoders together.
const MOST_WORKERS: usize = 1024;

#[derive(Clone, Copy)]
pub enum Priority {
    /// The node's own work, which others may be waiting for.
    Node,
    /// Work for one client, who chose how large it is.
    Client,
}

type Work = (Priority, Box<dyn FnOnce() + Send>);

static QUEUE: LazyLock<mpsc::Sender<Work>> = LazyLock::new(|| {
    let (queue, queued) = mpsc::channel::<Work>();
    // A thread can't raise its priority again, so each priority has its own pool.
    let pools = [("worker", 0), ("client-worker", CLIENT_NICENESS)].map(|(name, niceness)| {
        let mut pool = Builder::new_current_thread();
        pool.thread_name(name)
            .max_blocking_threads(MOST_WORKERS)
            .thread_stack_size(crate::STACK_BYTES);
        pool.on_thread_start(move || _ = rustix::process::nice(niceness));
        pool.build().expect("a pool needs nothing from the system")
    });
    let dispatch = move || {
        for (priority, work) in queued {
            pools[priority as usize].spawn_blocking(work);
        }
    };
    std::thread::Builder::new().name("dispatch".into()).spawn(dispatch).expect("a thread starts");
    queue
});

pub fn spawn(priority: Priority, work: impl FnOnce() + Send + 'static) {
    QUEUE.send((priority, Box::new(work))).expect("the thread outlives its callers");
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
