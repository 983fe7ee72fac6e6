//! Measures each thread's load, and carries out the [`plan`](crate::plan).
//!
//! Load is CPU time, so a thread that waits for a lock or for a busy machine wakes no others.

use crate::Threads;
use crate::plan::{Planner, Transfer, transfers};
use crate::workers::{self, Priority};
use rustix::time::{ClockId, clock_gettime};
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

const WINDOW: Duration = Duration::from_millis(50);
/// For tests. With this in the environment, one to four threads are awake at random, and
/// beats come and go.
const RESTLESS: &str = "TIDEWATER_RESTLESS_THREADS";

struct Meter {
    used: Duration,
    at: Instant,
}

impl Meter {
    fn now() -> Self {
        let used = clock_gettime(ClockId::ThreadCPUTime).try_into().expect("a time above zero");
        Self { used, at: Instant::now() }
    }

    async fn report_window(&mut self, threads: &Threads, index: usize) {
        tokio::time::sleep(WINDOW).await;
        let before = std::mem::replace(self, Self::now());
        let load = (self.used - before.used).div_duration_f32(self.at - before.at);
        threads.0.threads[index].load.store((load * 1000.0) as u32, Relaxed);
    }
}

/// For every thread but the first. One that sleeps is not measured.
pub async fn measure(threads: &Threads, index: usize) {
    let thread = &threads.0.threads[index];
    loop {
        thread.woken.notified().await;
        let mut meter = Meter::now();
        while index < threads.awake() {
            meter.report_window(threads, index).await;
        }
        thread.load.store(0, Relaxed);
    }
}

/// For the first thread.
pub async fn govern(threads: Threads) {
    let (mut meter, mut planner) = (Meter::now(), Planner::default());
    let is_restless = std::env::var_os(RESTLESS).is_some();
    loop {
        meter.report_window(&threads, 0).await;
        let awake = &threads.0.threads[..threads.awake()];
        let loads: Vec<_> = (0..awake.len()).map(|index| threads.load(index)).collect();
        let active: Vec<_> = awake.iter().map(|it| it.active_tasks.swap(0, Relaxed)).collect();
        if is_restless {
            threads.pace().force_beats(rand::random());
        }
        let wanted = match is_restless {
            true => rand::random_range(1..=threads.most().min(4)),
            false => planner.awake(&loads).min(threads.most()),
        };
        if wanted != awake.len() {
            tracing::debug!(?loads, wanted, "changing the number of serving threads");
            // It may have to start a thread.
            let threads = threads.clone();
            workers::run(Priority::Node, move || threads.set_awake(wanted)).await;
        }
        awake.iter().for_each(|thread| thread.surplus_tasks.store(0, Relaxed));
        let mut loads = loads;
        loads.resize(threads.awake(), 0.0);
        for Transfer { from, to, share } in transfers(&loads) {
            // A thread's only connection would just take its load along.
            let count = (active[from] as f32 * share).ceil().min(active[from] as f32 - 1.0);
            awake[from].taker.store(to, Relaxed);
            awake[from].surplus_tasks.store(count as u32, Relaxed);
        }
        threads.0.window.fetch_add(1, Relaxed);
    }
}
