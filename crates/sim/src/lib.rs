//! A whole cluster in one thread, under faults, replayed exactly by a seed.
//!
//! The edges are the real [`Core`](tidewater_edge::Core), with SQLite, Raft, checkpoints, moves and
//! shipping. The lake nodes are the real [ingest and commit](tidewater_lake::protocol). Simulated
//! are the clocks, the network, the disks and the object store, which keeps records in place of
//! Parquet files. Clients and an operator stand in for the gateway and the catalog.
//!
//! A run sets a cluster up, works it through a storm, ends the faults, and waits for it to recover.
//! A broken promise is a panic whose message starts with the promise's name.

mod app;
mod balancing;
mod check;
mod choices;
mod clients;
mod clocks;
mod coverage;
mod deposed;
mod edges;
mod endings;
mod erasures;
mod failing_reads;
mod faults;
mod floods;
mod floors;
mod lakes;
mod leases;
mod listeners;
mod operator;
mod plan;
mod put_back;
mod residency;
mod restarts;
mod rollouts;
mod script;
mod sim;
mod store;
mod uneven;
mod updates;
mod waits;
mod world;

pub use coverage::Coverage;

use futures::executor::LocalPool;
use rand::Rng;
use std::cell::Cell;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::rc::Rc;
use std::time::Duration;

/// Of each thousand, these may end with one more storm, during which databases are erased.
pub const ERASING_SEEDS: std::ops::Range<u64> = 700..1000;
/// The seeds from this one on play the story of staged releases.
pub const FIRST_ROLLOUT_SEED: u64 = 1_000_000_000;
/// And those from this one on, the story of a jurisdiction.
pub const FIRST_RESIDENCY_SEED: u64 = 2_000_000_000;
/// And those from this one on, the story of an overload.
pub const FIRST_FLOOD_SEED: u64 = 3_000_000_000;
/// And those from this one on, the story of read errors that pass.
pub const FIRST_FAILING_READS_SEED: u64 = 4_000_000_000;
/// And those from this one on, the story of uneven edges.
pub const FIRST_BALANCING_SEED: u64 = 5_000_000_000;
/// And those from this one on, the story of uneven lake nodes.
pub const FIRST_UNEVEN_SEED: u64 = 6_000_000_000;

pub struct Outcome {
    pub coverage: Coverage,
    /// How much time was simulated and a number that rests on every random choice, or what broke.
    pub result: Result<(Duration, u64), String>,
}

pub fn run(seed: u64) -> Outcome {
    tidewater_engine::App::keep_this_thread_apart();
    let (result, coverage) = coverage::measure(|| catch_unwind(AssertUnwindSafe(|| play(seed))));
    let result = result.map_err(|panic| match panic.downcast::<String>() {
        Ok(message) => *message,
        Err(panic) => panic.downcast_ref::<&str>().unwrap_or(&"a panic").to_string(),
    });
    Outcome { coverage, result }
}

pub fn replay_command(seed: u64) -> String {
    format!("cargo run -p tidewater-sim -- --first {seed} --seeds 1 --trace")
}

/// The simulated time of the run on this thread.
pub fn now() -> Duration {
    world::NOW.get()
}

fn play(seed: u64) -> (Duration, u64) {
    let mut tasks = LocalPool::new();
    let sim = sim::Sim::new(world::World::new(seed), tasks.spawner());
    let finished = Rc::new(Cell::new(false));
    let flag = finished.clone();
    sim.spawn(async move |sim| {
        match seed {
            FIRST_UNEVEN_SEED.. => uneven::run(&sim).await,
            FIRST_BALANCING_SEED.. => balancing::run(&mut sim.world().rng),
            FIRST_FAILING_READS_SEED.. => failing_reads::run(&sim).await,
            FIRST_FLOOD_SEED.. => floods::run(&sim).await,
            FIRST_RESIDENCY_SEED.. => residency::run(&sim).await,
            FIRST_ROLLOUT_SEED.. => rollouts::run(&sim).await,
            _ => script::run(&sim, ERASING_SEEDS.contains(&(seed % 1000))).await,
        }
        flag.set(true);
    });
    tasks.run_until_stalled();
    while !finished.get() {
        sim.world().step();
        tasks.run_until_stalled();
    }
    let mut world = sim.world();
    (world.now, world.rng.random())
}
