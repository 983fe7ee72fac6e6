//! Measures each thread's load, and carries out the [`plan`](crate::plan).

use crate::meter::Reading;
use crate::pace::SHORTEST_BEAT;
use crate::plan::{Plan, Planner, Transfer, Work, transfers};
use crate::workers::{self, Priority};
use crate::{Thread, Threads};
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
    thread.load.store((usage.load * 1000.0) as u32, Relaxed);
    thread.is_starved.store(usage.is_starved, Relaxed);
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
        thread.load.store(0, Relaxed);
    }
}

/// For the first thread.
pub async fn govern(threads: Threads) {
    let (mut last, mut planner) = (Reading::now(), Planner::new(threads.most()));
    let is_restless = std::env::var_os(RESTLESS).is_some();
    loop {
        report_window(&mut last, &threads, 0).await;
        let awake = &threads.0.threads[..threads.awake()];
        let mut work: Vec<_> = awake.iter().map(take_work).collect();
        let plan = match threads.0.expects_surge.swap(false, Relaxed) {
            _ if is_restless => random_plan(threads.most()),
            true => planner.plan_for_surge(awake.len()),
            false => planner.plan(&work),
        };
        threads.pace().set_beat(plan.beat);
        metrics::gauge!("tidewater_beat_seconds").set(plan.beat);
        if plan.awake != awake.len() {
            tracing::debug!(?work, ?plan, "changing the number of serving threads");
            // It may have to start a thread.
            let threads = threads.clone();
            workers::run(Priority::Node, move || threads.set_awake(plan.awake)).await;
        }
        awake.iter().for_each(|thread| thread.surplus_tasks.store(0, Relaxed));
        work.resize(threads.awake(), Work::default());
        for Transfer { from, to, connections } in transfers(&work) {
            awake[from].taker.store(to, Relaxed);
            awake[from].surplus_tasks.store(connections, Relaxed);
        }
        threads.0.window.fetch_add(1, Relaxed);
    }
}

fn take_work(thread: &Thread) -> Work {
    let load = thread.load.load(Relaxed) as f32 / 1000.0;
    Work {
        load,
        is_starved: thread.is_starved.load(Relaxed),
        connections: thread.active_tasks.swap(0, Relaxed),
    }
}

fn random_plan(most_threads: usize) -> Plan {
    let beat = SHORTEST_BEAT * [0, 0, 0, 1, 2, 4, 8, 8][rand::random_range(0..8)];
    Plan { awake: rand::random_range(1..=most_threads.min(4)), beat }
}
