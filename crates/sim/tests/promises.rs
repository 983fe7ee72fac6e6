//! A quick set of seeds, and for each promise the planted bugs that the simulation catches.

use tidewater_sim::{
    Coverage, FIRST_BALANCING_SEED, FIRST_FAILING_READS_SEED, FIRST_FLOOD_SEED,
    FIRST_RESIDENCY_SEED, FIRST_ROLLOUT_SEED, FIRST_UNEVEN_SEED, replay_command, run,
};

const QUICK_SEEDS: u64 = 200;

fn run_all(seeds: impl Iterator<Item = u64>) -> Coverage {
    let mut reached = Coverage::new();
    for seed in seeds {
        let outcome = run(seed);
        if let Err(failure) = outcome.result {
            panic!("seed {seed} failed: {failure}\nreplay: {}", replay_command(seed));
        }
        reached.extend(outcome.coverage);
    }
    reached
}

#[test]
fn the_promises_hold_while_databases_are_erased() {
    let reached = run_all(tidewater_sim::ERASING_SEEDS.take(40));
    for path in ["erasure: complete in the storm", "erasure: disks searched"] {
        assert!(reached.contains_key(path), "no seed reached \"{path}\"");
    }
}

#[test]
fn stages_pauses_and_withdrawals_hold_under_faults() {
    let reached = run_all(FIRST_ROLLOUT_SEED..FIRST_ROLLOUT_SEED + 40);
    for path in
        ["stages: a pause held a database back", "lake: a large upgrade", "move: A to B to A"]
    {
        assert!(reached.contains_key(path), "no seed reached \"{path}\"");
    }
}

#[test]
fn the_real_placement_keeps_residency_under_faults() {
    let reached = run_all(FIRST_RESIDENCY_SEED..FIRST_RESIDENCY_SEED + 20);
    for path in ["a copy moved in", "a member replaced inside", "a move refused", "disks searched"]
    {
        assert!(reached.contains_key(&*format!("residency: {path}")), "no seed reached \"{path}\"");
    }
}

#[test]
fn the_promises_hold_under_an_overload() {
    let reached = run_all(FIRST_FLOOD_SEED..FIRST_FLOOD_SEED + 20);
    for path in ["overload: a keyed write was shed", "request: interactive transaction committed"] {
        assert!(reached.contains_key(path), "no seed reached \"{path}\"");
    }
}

#[test]
fn load_goes_where_there_is_room_and_stays_there() {
    let reached = run_all(FIRST_BALANCING_SEED..FIRST_BALANCING_SEED + 60);
    let events = ["OneIsStarved", "OneIsCapped", "AThirdAreSlow", "AllAreFull", "Burst"];
    for path in events.into_iter().chain(["a database moved", "a swamped follower was replaced"]) {
        assert!(reached.contains_key(&*format!("balance: {path}")), "no seed reached \"{path}\"");
    }
}

#[test]
fn the_promises_hold_through_read_errors_that_pass() {
    let reached = run_all(FIRST_FAILING_READS_SEED..FIRST_FAILING_READS_SEED + 40);
    for path in ["fault: failing reads", "counter: unread_blocks_kept"] {
        assert!(reached.contains_key(path), "no seed reached \"{path}\"");
    }
}

#[test]
fn p8_holds_beside_a_sick_lake_node_and_nothing_moves_when_all_are_slow() {
    let mut reached = run_all(FIRST_UNEVEN_SEED..FIRST_UNEVEN_SEED + 20);
    let mut further = FIRST_UNEVEN_SEED + 20..FIRST_UNEVEN_SEED + 200;
    let places = |sickness| ["the committer", "another"].map(|it| format!("{sickness} at {it}"));
    let sick = ["ShortOfCpu", "NarrowLink", "JammedLink", "ClosedPort"].map(places).concat();
    for path in sick.iter().map(|it| &**it).chain(["all are slow", "a sick node had another try"]) {
        while !reached.contains_key(&*format!("uneven: {path}")) {
            assert!(!further.is_empty(), "no seed reached \"{path}\"");
            reached.extend(run_all(further.by_ref().take(1)));
        }
    }
}

#[test]
fn the_promises_hold_under_faults() {
    let (mut reached, mut further) = (run_all(0..QUICK_SEEDS), QUICK_SEEDS..3 * QUICK_SEEDS);
    // Seeds that stopped reaching these would pass, and show nothing. Any change to a protocol deals
    // every seed's choices anew, so a rare path may take further seeds.
    for path in [
        "clocks: all wrong together",
        "counter: copies_installed",
        "counter: copies_resumed",
        "counter: dealt_shipments",
        "counter: full_turns",
        "counter: large_upgrades put off",
        "counter: raft_steps behind_the_floor",
        "counter: raft_steps carry_entries",
        "counter: raft_steps dispute",
        "counter: raft_steps hung_disk",
        "counter: raft_steps parted",
        "counter: raft_steps recall",
        "counter: raft_steps truncate",
        "edge: 1 loops",
        "edge: 4 loops",
        "edge: loops shared a sync",
        "ending: AnotherClustersStore",
        "ending: EdgesPutBack",
        "ending: LaggardMissesManyElections",
        "ending: LostHistoryReturns",
        "ending: LostHistoryReturnsAfterAReseed",
        "ending: NewestReturnsAfterAFounding",
        "ending: NewestReturnsAfterAPutBack",
        "ending: NewestReturnsToCopiesThatWait",
        "ending: RestartsInTurn",
        "ending: RivalRecord",
        "ending: StoreEmptied",
        "ending: StorePutBack",
        "ending: WrittenOff",
        "ending: WrittenOffWhileCutOff",
        "ending: a lost history under fast clocks",
        "ending: a read at a deposed leader",
        "fault: CutLink",
        "fault: an edge that loses packets stood aside",
        "fault: copy interrupted",
        "fault: evacuated region destroyed",
        "fault: unsynced writes dropped or torn",
        "lake: a large upgrade",
        "lake: a record looked up in its log",
        "lake: an old home's batch arrived after the new home's",
        "lake: committer taken over",
        "lake: resharded",
        "listener: records read at the home",
        "listener: watch lost",
        "move: A to B to A",
        "skip: at a creation",
        "skip: in a database in use",
        "request: repeated with its key after a move",
        "statement: BUFFER_FULL",
        "statement: SCHEMA_LOCKED",
        "update: finalized",
        "update: finalizer killed half way",
        "write-off: the edges were told",
    ] {
        while !reached.contains_key(path) {
            assert!(!further.is_empty(), "no seed reached \"{path}\"");
            reached.extend(run_all(further.by_ref().take(1)));
        }
    }
}

#[test]
fn a_seed_replays_exactly() {
    for seed in 0..10 {
        let (first, second) = (run(seed), run(seed));
        assert_eq!((first.result, first.coverage), (second.result, second.coverage), "seed {seed}");
    }
}

/// Planted bugs exist only with debug assertions.
#[cfg(debug_assertions)]
mod planted {
    use tidewater_model::planted::plant;
    use tidewater_sim::run;

    /// Some seed must fail one of the checks named. Many bugs break more than one promise: a lost
    /// write, for one, is usually noticed first by the read that misses it.
    fn is_caught(bug: &str, by: &[&str]) {
        is_caught_among(0..5000, bug, by);
    }

    fn is_caught_among(mut seeds: std::ops::Range<u64>, bug: &str, by: &[&str]) {
        plant(Some(bug));
        let catches =
            |seed| run(seed).result.is_err_and(|it| by.iter().any(|by| it.starts_with(by)));
        assert!(seeds.any(catches), "{bug} went unnoticed");
    }

    #[test]
    fn a_version_reaches_only_its_stage_and_nobody_after_a_pause() {
        for bug in ["ignore-the-stage", "finish-a-paused-upgrade"] {
            let first = super::FIRST_ROLLOUT_SEED;
            is_caught_among(first..first + 1000, bug, &["stages"]);
        }
    }

    #[test]
    fn no_open_transaction_is_shed() {
        let first = super::FIRST_FLOOD_SEED;
        is_caught_among(first..first + 100, "shed-a-transaction", &["overload"]);
    }

    #[test]
    fn p8_a_sick_lake_node_loses_its_shards() {
        let first = super::FIRST_UNEVEN_SEED;
        is_caught_among(first..first + 20, "keep-a-laggard", &["P8"]);
    }

    #[test]
    fn no_failed_read_is_stored() {
        let first = super::FIRST_FAILING_READS_SEED;
        is_caught_among(first..first + 300, "store-a-failed-read", &["recovery"]);
    }

    #[test]
    fn no_copy_leaves_its_jurisdiction() {
        plant(Some("cross-the-border"));
        for by in [" runs group ", " stays on "] {
            let is_it = |failure: String| failure.starts_with("residency") && failure.contains(by);
            let catches = |seed| run(seed).result.is_err_and(is_it);
            assert!((super::FIRST_RESIDENCY_SEED..).take(100).any(catches), "none says \"{by}\"");
        }
    }

    #[test]
    fn p1_an_acknowledged_write_survives() {
        for bug in
            ["commit-after-one-sync", "ack-before-sync", "reply-before-commit", "skip-the-floor"]
        {
            is_caught(bug, &["P1", "P3"]);
        }
    }

    #[test]
    fn p1_a_loop_acknowledges_nothing_before_the_shared_sync() {
        is_caught("ack-before-the-shared-sync", &["P1", "P3"]);
    }

    #[test]
    fn p1_a_segment_stays_while_any_loop_needs_it() {
        is_caught("drop-another-loops-segment", &["P1", "P3"]);
    }

    #[test]
    fn p3_a_term_is_shown_to_the_node_before_it_is_sent() {
        is_caught("send-an-unshown-term", &["P3"]);
    }

    #[test]
    fn p3_a_write_off_is_confirmed_once_every_loop_has_stopped() {
        is_caught("answer-a-write-off-early", &["P3: node"]);
    }

    #[test]
    fn listeners_get_what_is_committed_without_a_gap() {
        is_caught("overlook-lost-news", &["listeners"]);
    }

    #[test]
    fn p2_changes_reach_the_lake_exactly_once() {
        for bug in ["take-late-batch-twice", "take-stale-offer", "confirm-without-commit"] {
            is_caught(bug, &["P2"]);
        }
        is_caught("take-a-parents-batch", &["P2"]);
    }

    #[test]
    fn p3_a_home_is_linearizable_and_a_former_home_is_fenced() {
        is_caught("read-without-confirming", &["P3"]);
        is_caught("skip-epoch-check", &["P3"]);
        is_caught("keep-a-stale-block", &["P3"]);
    }

    #[test]
    fn p3_a_home_that_is_cut_off_stops_when_its_lease_ends() {
        for bug in
            ["serve-without-a-lease", "lengthen-a-lease-in-passing", "renew-without-the-fences"]
        {
            is_caught(bug, &["P3: a group that was written off"]);
        }
    }

    #[test]
    fn p4_a_snapshot_holds_a_prefix() {
        is_caught("take-past-a-gap", &["P4"]);
        is_caught("upgrade-without-its-last-part", &["P4"]);
    }

    #[test]
    fn p5_snapshots_only_rise_and_the_past_never_changes() {
        is_caught("put-head-unconditionally", &["P5"]);
        is_caught("close-time-early", &["P5"]);
    }

    #[test]
    fn p5_a_commit_is_dated_between_its_request_and_its_reply() {
        is_caught("trust-the-own-clock", &["P5: a commit is dated"]);
        is_caught("reply-before-its-time", &["P5: a commit is dated"]);
    }

    #[test]
    fn p6_a_row_keeps_its_writers_version() {
        is_caught("forget-the-writer", &["P6"]);
    }

    #[test]
    fn p7_a_lock_binds_from_the_moment_that_it_returns() {
        is_caught("skip-lock-check", &["P7"]);
    }

    #[test]
    fn p8_every_write_is_in_a_snapshot_in_time() {
        is_caught("move-without-records", &["P8"]);
    }

    #[test]
    fn a_group_that_is_behind_the_lake_stops() {
        for bug in [
            "overlook-a-lost-mark",
            "serve-behind-the-lake",
            "serve-before-asking",
            "trust-the-lsn",
            "take-from-the-written-off",
        ] {
            is_caught(bug, &["one history"]);
        }
    }

    #[test]
    fn a_member_of_another_history_counts_for_nothing() {
        is_caught("reuse-the-incarnation", &["one history"]);
        is_caught("guess-the-later-history", &["one history"]);
    }

    #[test]
    fn no_member_gives_up_the_history_that_has_the_acknowledged_writes() {
        is_caught("forget-the-vouched-ancestor", &["one history: node"]);
    }

    #[test]
    fn nothing_new_is_written_while_a_node_can_be_rolled_back() {
        is_caught("finalize-without-binding", &["updates"]);
        is_caught("write-before-finalizing", &["updates"]);
    }

    #[test]
    fn a_lake_that_is_behind_the_edges_stops() {
        for bug in ["commit-behind-the-edges", "forget-the-snapshot", "share-a-store"] {
            is_caught(bug, &["one history"]);
        }
    }

    #[test]
    fn an_erased_database_leaves_no_byte_on_an_edge() {
        for bug in ["keep-the-packs", "reuse-a-condemned-segment", "purge-before-the-delete"] {
            is_caught_among(tidewater_sim::ERASING_SEEDS, bug, &["erasure: edge"]);
        }
    }

    #[test]
    fn p9_a_full_buffer_refuses_writes_and_drops_none() {
        is_caught("drop-when-buffer-full", &["P8", "P9"]);
    }
}
