//! Measures each thread's load, and carries out the [`plan`](crate::plan).

use crate::Threads;
use crate::meter::Reading;
use crate::plan::{Planner, Transfer, transfers};
use crate::workers::{self, Priority};
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

const WINDOW: Duration = Duration::from_millis(50);
/// For tests. With this in the environment, one to four threads are awake at random, and
/// beats come and go. That reaches the races of waking and resting under any load, and how many more
/// it finds wasn't measured. It is off as it ignores the load. Turn it on in fault runs. See
/// journal/threads.md.
const RESTLESS: &str = "TIDEWATER_RESTLESS_THREADS";

async fn report_window(last: &mut Reading, threads: &Threads, index: usize) {
    tokio::time::sleep(WINDOW).await;
    let before = std::mem::replace(last, Reading::now());
    let (usage, thread) = (last.since(&before), &threads.0.threads[index]);
    thread.cpu.store((usage.cpu * 1000.0) as u32, Relaxed);
    thread.load.store((usage.load * 1000.0) as u32, Relaxed);
}

/// For every thread but the first. One that sleeps is not measured.
pub async fn measure(threads: &Threads, index: usize) {
    let thread = &threads.0.threads[index];
    loop {
        thread.woken.notified().await;
        let mut last = Reading::now();
        while index < threads.awake() {
            report_window(&mut last, threads, index).await;
        }
        thread.cpu.store(0, Relaxed);
        thread.load.store(0, Relaxed);
    }
}

/// For the first thread.
pub async fn govern(threads: Threads) {
    let (mut last, mut planner) = (Reading::now(), Planner::default());
    let is_restless = std::env::var_os(RESTLESS).is_some();
    loop {
        report_window(&mut last, &threads, 0).await;
        let awake = &threads.0.threads[..threads.awake()];
        let loads: Vec<_> = awake.iter().map(|it| it.load.load(Relaxed) as f32 / 1000.0).collect();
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
