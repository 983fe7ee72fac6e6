//! The lake's real nodes in one process, on a store in memory.

mod aged;
mod backups;
mod bundles;
mod check;
mod completeness;
mod damage;
mod erasures;
mod faults;
mod histories;
#[path = "../../../faults/src/traces/in_parquet.rs"]
mod in_parquet;
mod layers;
mod leases;
mod long_jobs;
mod planted;
mod reshard;
mod reshipped;
mod retention;
mod scrubbing;
mod spares;
#[allow(dead_code, reason = "the benchmarks use the rest")]
mod support;
mod swaps;
mod world;

/// Runs a test on one thread, where sleeps take no time.
fn run<T>(test: impl Future<Output = T>) -> T {
    let mut builder = tokio::runtime::Builder::new_current_thread();
    builder.enable_all().start_paused(true).build().unwrap().block_on(test)
}
