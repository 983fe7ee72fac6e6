//! Runs many seeds, and reports what failed and what was reached.

use clap::Parser;
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::process::ExitCode;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};
use tidewater_sim::{Outcome, replay_command};
use tracing_subscriber::fmt::format::Writer;

/// Simulates a cluster under faults, once for each seed, and checks the promises.
#[derive(Parser)]
struct Options {
    #[arg(long, default_value_t = 0)]
    first: u64,
    /// How many seeds to run.
    #[arg(long, default_value_t = 1000)]
    seeds: u64,
    /// Defaults to one for each core.
    #[arg(long)]
    threads: Option<usize>,
    /// Stop after this many seeds have failed.
    #[arg(long, default_value_t = 10)]
    failures: usize,
    /// Print every fault, request and commit, with its simulated time.
    #[arg(long)]
    trace: bool,
}

#[derive(Default)]
struct Report {
    seeds: u64,
    failures: usize,
    simulated: Duration,
    /// For each fault or path, the seeds that reached it and the times that they did.
    reached: BTreeMap<String, (u64, u64)>,
}

impl Report {
    fn add(&mut self, seed: u64, outcome: Outcome) {
        self.seeds += 1;
        for (name, times) in outcome.coverage {
            let total = self.reached.entry(name).or_default();
            *total = (total.0 + 1, total.1 + times);
        }
        match outcome.result {
            Ok((simulated, _)) => self.simulated += simulated,
            Err(failure) => {
                self.failures += 1;
                println!("seed {seed} failed: {failure}\n  replay: {}", replay_command(seed));
            }
        }
    }

    fn print(&self, took: Duration) {
        println!("\n{:<58} {:>9} {:>12}", "reached", "in seeds", "times");
        for (name, (seeds, times)) in &self.reached {
            println!("{name:<58} {seeds:>9} {times:>12}");
        }
        let hours = self.simulated.as_secs_f64() / 3600.0;
        let Self { seeds, failures, .. } = self;
        println!("\n{seeds} seeds, {failures} failed; {hours:.1} simulated hours in {took:.0?}");
    }
}

fn main() -> ExitCode {
    let options = Options::parse();
    if options.trace {
        let timer: fn(&mut Writer<'_>) -> std::fmt::Result =
            |out| write!(out, "{:10.4}", tidewater_sim::now().as_secs_f64());
        let lines = tracing_subscriber::fmt().with_timer(timer).with_ansi(false);
        let lines = lines.with_target(false).with_max_level(tracing::Level::DEBUG).finish();
        tracing::subscriber::set_global_default(lines).expect("nothing else sets one");
    } else {
        // The report names each failure once, with its seed.
        std::panic::set_hook(Box::new(|_| {}));
    }
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    let (taken, report, start) = (AtomicU64::new(0), Mutex::new(Report::default()), Instant::now());
    let work = || {
        loop {
            let number = taken.fetch_add(1, Ordering::Relaxed);
            if number >= options.seeds || report.lock().failures >= options.failures {
                return;
            }
            let outcome = tidewater_sim::run(options.first + number);
            report.lock().add(options.first + number, outcome);
        }
    };
    std::thread::scope(|scope| {
        (0..options.threads.unwrap_or(cores)).for_each(|_| _ = scope.spawn(work));
    });
    let report = report.into_inner();
    report.print(start.elapsed());
    if report.failures == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
