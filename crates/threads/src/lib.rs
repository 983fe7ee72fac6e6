//! An edge's serving threads. Each has a runtime of its own, and serves its share of the connections
//! from the socket to the SQL and back.
//!
//! A busy thread is far cheaper for each request than one that keeps waking. So the first thread
//! does everything until it is nearly full, and connections move to others only while they are needed.

mod client_socket;
mod intake;
mod meter;
mod movable;
mod pace;
mod plan;
mod socket;
mod timer;
mod unsent_limit;
mod watch;
pub mod workers;

pub use client_socket::{AbruptEnd, ClientSocket};
pub use intake::Intake;
pub use movable::{run_on, spawn_movable};
pub use pace::{NextSync, Pace};
pub use socket::Socket;
pub use timer::Timer;
pub use unsent_limit::UnsentLimit;

use parking_lot::Mutex;
use std::cell::OnceCell;
use std::io;
use std::pin::Pin;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicUsize, Ordering};
use std::sync::{Arc, OnceLock};
use std::task::Poll;
use tokio::runtime::{Builder, Handle, Runtime};
use tokio::sync::Notify;

/// What the engine needs for SQLite. On a smaller stack it makes one of its own, for each call.
pub const STACK_BYTES: usize = 16 << 20;

/// One node's serving threads. Clones share them.
#[derive(Clone)]
pub struct Threads(Arc<Shared>);

struct Shared {
    pace: Arc<Pace>,
    threads: Box<[Thread]>,
    /// The first this many take connections. Each of those has a runtime.
    awake: AtomicUsize,
    /// Counts the watch's measurements.
    window: AtomicU32,
    /// Deals connections out to the awake threads in turn.
    dealt: AtomicUsize,
}

/// Each is written mostly by its own thread, and so has its own lines of the CPU's cache.
#[derive(Default)]
#[repr(align(128))]
struct Thread {
    runtime: OnceLock<Handle>,
    /// Tasks that wait for it to start.
    early_tasks: Mutex<Vec<Task>>,
    woken: Notify,
    /// Its [`Usage`](meter::Usage) in the last window, in thousandths.
    cpu: AtomicU32,
    load: AtomicU32,
    is_starved: AtomicBool,
    /// How many movable tasks have run on it in this window.
    active_tasks: AtomicU32,
    /// How many it should still give away, and to whom.
    surplus_tasks: AtomicU32,
    taker: AtomicUsize,
}

type Task = Pin<Box<dyn Future<Output = ()> + Send>>;

thread_local! {
    static HERE: OnceCell<(Threads, usize)> = const { OnceCell::new() };
}

/// Which serving thread this is, if it is one.
pub fn current() -> Option<usize> {
    HERE.with(|here| here.get().map(|(_, index)| *index))
}

/// Lets the tasks that are ready on a serving thread go first. A batch of requests then takes each
/// step together, while that step's code is in the CPU's cache. Unlike the runtime's own yield, it
/// costs no system call.
pub async fn after_ready_tasks() {
    let mut may_go = current().is_none();
    let wait = |cx: &mut std::task::Context<'_>| {
        if std::mem::replace(&mut may_go, true) {
            return Poll::Ready(());
        }
        cx.waker().wake_by_ref();
        Poll::Pending
    };
    std::future::poll_fn(wait).await
}

impl Threads {
    /// For a node that runs on whatever runtime its caller has.
    pub fn single() -> Self {
        Self::asleep(1)
    }

    fn asleep(most: usize) -> Self {
        Self(Arc::new(Shared {
            pace: Arc::default(),
            threads: (0..most.max(1)).map(|_| Thread::default()).collect(),
            awake: 1.into(),
            window: 0.into(),
            dealt: 0.into(),
        }))
    }

    /// Makes the calling thread the first of at most `most`. It must then run the runtime.
    pub fn new(most: usize) -> io::Result<(Self, Runtime)> {
        let threads = Self::asleep(most);
        let runtime = threads.runtime(0)?;
        threads.enter(0);
        runtime.spawn(watch::govern(threads.clone()));
        Ok((threads, runtime))
    }

    pub fn pace(&self) -> &Arc<Pace> {
        &self.0.pace
    }

    pub fn most(&self) -> usize {
        self.0.threads.len()
    }

    pub fn awake(&self) -> usize {
        self.0.awake.load(Ordering::Acquire)
    }

    /// The share of a core that a thread has used lately.
    pub fn cpu(&self, index: usize) -> f32 {
        self.0.threads[index].cpu.load(Ordering::Relaxed) as f32 / 1000.0
    }

    /// Runs a task on one thread for good, from when that thread first wakes.
    pub fn spawn_on(&self, index: usize, task: impl Future<Output = ()> + Send + 'static) {
        let mut early_tasks = self.0.threads[index].early_tasks.lock();
        match self.0.threads[index].runtime.get() {
            Some(runtime) => drop(runtime.spawn(task)),
            None if index == 0 => drop(tokio::spawn(task)),
            None => early_tasks.push(Box::pin(task)),
        }
    }

    /// Makes this many threads take connections, until the load next calls for another number.
    pub fn set_awake(&self, wanted: usize) {
        let wanted = wanted.clamp(1, self.most());
        let mut started = 1;
        while started < wanted {
            if let Err(error) = self.start(started) {
                tracing::warn!(%error, "can't start another serving thread");
                break;
            }
            started += 1;
        }
        self.0.awake.store(started, Ordering::Release);
        self.0.threads[1..started].iter().for_each(|thread| thread.woken.notify_one());
        metrics::gauge!("tidewater_serving_threads").set(started as f64);
    }

    fn start(&self, index: usize) -> io::Result<()> {
        let thread = &self.0.threads[index];
        if thread.runtime.get().is_some() {
            return Ok(());
        }
        let (threads, (report, outcome)) = (self.clone(), std::sync::mpsc::channel());
        let builder = std::thread::Builder::new().stack_size(STACK_BYTES);
        builder.name(format!("serve-{index}")).spawn(move || {
            let runtime = match threads.runtime(index) {
                Ok(runtime) => runtime,
                Err(error) => return drop(report.send(Err(error))),
            };
            threads.enter(index);
            runtime.block_on(async {
                let _ = report.send(Ok(()));
                watch::measure(&threads, index).await
            })
        })?;
        outcome.recv().map_err(io::Error::other)?
    }

    fn runtime(&self, index: usize) -> io::Result<Runtime> {
        let mut builder = Builder::new_current_thread();
        builder.on_thread_park(meter::begin_idling).on_thread_unpark(meter::end_idling);
        let runtime = builder.enable_all().build()?;
        let mut early_tasks = self.0.threads[index].early_tasks.lock();
        early_tasks.drain(..).for_each(|task| drop(runtime.spawn(task)));
        let _ = self.0.threads[index].runtime.set(runtime.handle().clone());
        Ok(runtime)
    }

    fn enter(&self, index: usize) {
        HERE.with(|here| assert!(here.set((self.clone(), index)).is_ok(), "one node to a thread"));
    }
}
