//! A quick set of seeds, and for each promise the planted bugs that the simulation catches.

use tidewater_sim::{Coverage, replay_command, run};

const QUICK_SEEDS: u64 = 200;

#[test]
fn the_promises_hold_under_faults() {
    let mut reached = Coverage::new();
    for seed in 0..QUICK_SEEDS {
        let outcome = run(seed);
        if let Err(failure) = outcome.result {
            panic!("seed {seed} failed: {failure}\nreplay: {}", replay_command(seed));
        }
        reached.extend(outcome.coverage);
    }
    // Seeds that stopped reaching these would pass, and show nothing.
    for path in [
        "counter: copies_installed",
        "counter: raft_steps behind_the_floor",
        "counter: raft_steps truncate",
        "fault: evacuated region destroyed",
        "fault: unsynced writes dropped or torn",
        "lake: an old home's batch arrived after the new home's",
        "lake: committer taken over",
        "move: A to B to A",
        "request: repeated with its key after a move",
        "statement: BUFFER_FULL",
        "statement: SCHEMA_LOCKED",
    ] {
        assert!(reached.contains_key(path), "no seed reached \"{path}\"");
    }
}

#[test]
fn a_seed_replays_exactly() {
    for seed in 0..10 {
        let (first, second) = (run(seed), run(seed));
        assert_eq!((first.result, first.coverage), (second.result, second.coverage), "seed {seed}");
    }
}
