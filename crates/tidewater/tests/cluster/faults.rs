//! A short fault run, proof that its checks can fail, and what longer runs have found.

use crate::support::{PROGRAM, REGIONS, cluster_with};
use clap::Parser;
use serde_json::json;
use std::path::{Path, PathBuf};
use std::time::Duration;
use tempfile::TempDir;
use tidewater_faults::record::{
    self, Answer, BulkStep, Call, Event, Fork, ForkStep, Look, Moment, Note, SECOND, Table,
    TokenStep, Via,
};
use tidewater_faults::{Drill, Promise, Report, RunOptions};

/// Makes a run in which every promise must hold. If one breaks, the record is kept.
fn run(folder: &mut TempDir, options: &[&str]) -> PathBuf {
    let faults = "kill,pause,isolate,cut-region,kill-lake-node,kill-store,empty,old-copy,damage";
    run_with(folder, faults, options)
}

fn run_with(folder: &mut TempDir, faults: &str, options: &[&str]) -> PathBuf {
    run_on(folder, faults, options, &["--regions", "2"])
}

fn run_on(folder: &mut TempDir, faults: &str, options: &[&str], cluster: &[&str]) -> PathBuf {
    let record = folder.path().join("honest");
    let shared =
        ["", "--program", PROGRAM, "--faults", faults, "--record", record.to_str().unwrap()];
    let small: Vec<_> =
        "--seconds 25 --clients 6 --databases 4 --retention-seconds 3600 --bulk-mib 1"
            .split(' ')
            .collect();
    let arguments = [&shared[..], &small, options, &["--"], cluster].concat();
    let report = tidewater_faults::run(&RunOptions::parse_from(arguments)).unwrap();
    folder.disable_cleanup(!report.violations.is_empty());
    assert!(report.violations.is_empty(), "{report}\nthe record is {}", record.display());
    assert!(report.figures["acknowledged writes"] > 0 && !report.faults.is_empty(), "{report}");
    record
}

/// Changes an event, and says whether it was one that it could change.
type Doctor = fn(&mut Event) -> bool;

/// The rows of a query across databases at a snapshot, if there are any.
fn past_rows(event: &mut Event) -> Option<&mut Table> {
    match (&event.call, &mut event.outcome) {
        (Call::Look(Look { at: Moment::Snapshot(_), db: None, .. }), Ok(Answer::Rows(table))) => {
            Some(table).filter(|table| !table.rows.is_empty())
        }
        _ => None,
    }
}

fn fed_rows(event: &mut Event) -> Option<&mut Table> {
    match (&event.call, &mut event.outcome) {
        (Call::Feed { to: None, .. }, Ok(Answer::Rows(table))) => {
            Some(table).filter(|table| !table.rows.is_empty())
        }
        _ => None,
    }
}

/// A piece of the feed, and the place of an update in it that isn't its upgrade's only one.
fn fed_updates(event: &mut Event) -> Option<(&mut Table, usize)> {
    let table = fed_rows(event)?;
    let is_it = |row: &Vec<_>| table.cell(row, "_op") == "update" && table.cell(row, "n") != 1;
    let row = table.rows.iter().position(is_it)?;
    Some((table, row))
}

fn bulk_at_home(event: &mut Event) -> Option<&mut Table> {
    match (&event.call, &mut event.outcome) {
        (Call::Bulk(BulkStep::Read(_)), Ok(Answer::Rows(table))) => Some(table),
        _ => None,
    }
}

/// The last of these is of a fork that has been restored.
fn fork_rows(event: &mut Event) -> Option<&mut Table> {
    match (&event.call, &mut event.outcome) {
        (Call::Fork { step: ForkStep::Read, .. }, Ok(Answer::Rows(table))) => Some(table),
        _ => None,
    }
}

fn refuse_fork_step(event: &mut Event, is_it: fn(ForkStep) -> bool, code: &str) -> bool {
    let fits = matches!(event.call, Call::Fork { step, .. } if is_it(step));
    fits.then(|| refuse(event, code)).is_some()
}

fn is_on_a_socket(event: &Event) -> bool {
    matches!(&event.call, Call::Write(write) if write.over_socket)
}

fn set_column(table: &mut Table, prefix: &str, value: serde_json::Value) {
    let column = table.columns.iter().position(|name| name.starts_with(prefix)).unwrap();
    table.rows[0][column] = value;
}

fn refuse(event: &mut Event, code: &str) {
    event.outcome = Err(tidewater_dev::Failure::new(200, &json!({"code": code})));
}

fn ask_for_a_new_file(event: &mut Event, held_at: fn(u32) -> Option<u32>) -> bool {
    let Call::Look(Look { via: Via::Sync { held }, version: Some(version), .. }) = &mut event.call
    else {
        return false;
    };
    *held = held_at(*version);
    let message = format!("columns have been dropped or moved: go on with /schema/{version}/");
    event.outcome = Err(record::failure("CONFLICT", message));
    true
}

fn is_plain_ack(event: &Event) -> bool {
    matches!(&event.call, Call::Write(write) if !write.keyed && !write.misfit)
        && event.outcome.is_ok()
}

/// Each is applied to the last event that it can change.
const LIES: [(Promise, Doctor); 26] = [
    (Promise::WholePrefixes, |event| {
        let Call::Look(Look { via: via @ Via::Sync { .. }, .. }) = event.call else { return false };
        rows_via(event, via).map(|it| it.rows.extend_from_within(..1)).is_some()
    }),
    // A new file has no columns to move, and nor has one that keeps its version.
    (Promise::HonestErrors, |event| ask_for_a_new_file(event, |_| None)),
    (Promise::HonestErrors, |event| ask_for_a_new_file(event, Some)),
    // An upgrade lacks one of its updates, or has another value in one.
    (Promise::WholePrefixes, |event| {
        fed_updates(event).map(|(table, row)| table.rows.remove(row)).is_some()
    }),
    (Promise::Versions, |event| {
        let Some((table, row)) = fed_updates(event) else { return false };
        table.rows.swap(0, row);
        set_column(table, "extra_", json!(0.5));
        true
    }),
    (Promise::Copies, |event| match (&event.call, &mut event.outcome) {
        (Call::Fork { step: ForkStep::Query(_), .. }, Ok(Answer::Rows(table))) => {
            table.rows.push(vec![json!(-2); table.columns.len()]);
            true
        }
        _ => false,
    }),
    (Promise::Durable, |event| match &mut event.outcome {
        Ok(Answer::Appended { n, .. }) if !matches!(&event.call, Call::Write(it) if it.keyed) => {
            *n += 1;
            true
        }
        _ => false,
    }),
    (Promise::ExactlyOnce, |event| {
        is_plain_ack(event).then(|| refuse(event, "UNAVAILABLE")).is_some()
    }),
    (Promise::ExactlyOnce, |event| {
        fed_rows(event).map(|it| it.rows.extend_from_within(..1)).is_some()
    }),
    (Promise::Linearizable, |event| match &mut event.outcome {
        Ok(Answer::Tip { n, tag }) => std::mem::take(n) + std::mem::take(tag) > 0,
        _ => false,
    }),
    (Promise::WholePrefixes, |event| past_rows(event).map(|it| it.rows.pop()).is_some()),
    (Promise::Repeatable, |event| {
        past_rows(event).map(|it| set_column(it, "prev", json!(-1))).is_some()
    }),
    (Promise::Versions, |event| {
        past_rows(event).map(|it| set_column(it, "value_", json!(0.5))).is_some()
    }),
    (Promise::Repeatable, |event| match &mut event.outcome {
        Ok(Answer::Lake { snapshot, .. }) => std::mem::take(snapshot) > 0,
        _ => false,
    }),
    (Promise::WholePrefixes, |event| {
        bulk_at_home(event).map(|it| set_column(it, "odd", json!(1))).is_some()
    }),
    (Promise::Durable, |event| {
        bulk_at_home(event).map(|it| set_column(it, "hits", json!(-1))).is_some()
    }),
    (Promise::Durable, |event| match (is_on_a_socket(event), &mut event.outcome) {
        (true, Ok(Answer::Appended { n, .. })) => std::mem::take(n) > 0,
        _ => false,
    }),
    (Promise::HonestErrors, |event| {
        is_on_a_socket(event).then(|| refuse(event, "WENT_ON")).is_some()
    }),
    (Promise::Copies, |event| {
        fork_rows(event).map(|it| it.rows.push(vec![json!(-2); it.columns.len()])).is_some()
    }),
    // It is still spoilt.
    (Promise::Copies, |event| {
        fork_rows(event).map(|it| it.rows = vec![vec![json!(-1); it.columns.len()]]).is_some()
    }),
    (Promise::Copies, |event| refuse_fork_step(event, |it| it == ForkStep::Read, "NOT_FOUND")),
    (Promise::Copies, |event| refuse_fork_step(event, |it| it == ForkStep::Make, "UNAVAILABLE")),
    (Promise::Copies, |event| {
        refuse_fork_step(event, |it| matches!(it, ForkStep::Restore(_)), "UNAVAILABLE")
    }),
    (Promise::Locks, |event| is_plain_ack(event).then(|| refuse(event, "SCHEMA_LOCKED")).is_some()),
    (Promise::Buffer, |event| {
        matches!(event.call, Call::Read { .. }).then(|| refuse(event, "BUFFER_FULL")).is_some()
    }),
    (Promise::Lag, |event| {
        fed_rows(event).is_some().then(|| event.received += 31 * SECOND).is_some()
    }),
];

/// What a listener heard, and the place of a write in the midst of that.
fn heard(event: &mut Event, of_app: bool) -> Option<(&mut Vec<record::Transaction>, usize)> {
    let (Call::Listen(listen), Ok(Answer::Heard(heard))) = (&event.call, &mut event.outcome) else {
        return None;
    };
    let is_it = |three: &[record::Transaction]| {
        let is_fork = three[1].db.as_ref().is_some_and(|db| db.contains(record::FORK_INFIX));
        let is_write = three[1].entries.first().is_some_and(|it| it["op"] == "insert");
        is_write && !is_fork && three.iter().all(|it| it.db == three[0].db)
    };
    let place = heard.transactions.windows(3).position(is_it)? + 1;
    (listen.db.is_none() == of_app).then_some((&mut heard.transactions, place))
}

/// A gap, a repeat, a change that was never committed, and a transaction that lacks its rows.
const LIES_TO_LISTENERS: [Doctor; 6] = [
    |event| heard(event, false).map(|(all, at)| all.remove(at)).is_some(),
    |event| heard(event, false).map(|(all, at)| all.insert(at, all[at].clone())).is_some(),
    |event| {
        heard(event, false).map(|(all, at)| all[at].entries[0]["row"]["tag"] = json!(-1)).is_some()
    },
    |event| heard(event, false).map(|(all, at)| all[at].entries.clear()).is_some(),
    |event| heard(event, true).map(|(all, at)| all.remove(at)).is_some(),
    |event| heard(event, true).map(|(all, at)| all[at].entries.clear()).is_some(),
];

#[test]
fn every_promise_holds_under_faults_and_a_doctored_record_is_caught() {
    let mut folder = TempDir::new().unwrap();
    let honest = run(&mut folder, &["--plain"]);
    catch_each(&LIES, &honest);
    catch_each(&LIES_TO_LISTENERS.map(|lie| (Promise::Listeners, lie)), &honest);

    // A write that was applied loses its reply, and its repeat is refused for good.
    let mut events = events_of(&honest);
    let place = events.iter().rposition(is_plain_ack).unwrap();
    refuse(&mut events[place], "OUTCOME_UNKNOWN");
    events.insert(place, events[place].clone());
    refuse(&mut events[place + 1], "SQLITE_CONSTRAINT");
    let report = check_doctored(&honest, &events).to_string();
    assert!(report.contains("when it was repeated"), "{report}");
}

fn rows_via(event: &mut Event, via: Via) -> Option<&mut Table> {
    match (&event.call, &mut event.outcome) {
        (Call::Look(look), Ok(Answer::Rows(table))) if look.via == via => {
            Some(table).filter(|table| !table.rows.is_empty())
        }
        _ => None,
    }
}

fn imported_rows(event: &mut Event) -> Option<&mut Table> {
    let is_import = matches!(&event.call, Call::Fork { fork, .. } if fork.import.is_some());
    fork_rows(event).filter(|_| is_import)
}

/// Swaps the outcome of a token's use, if it was `from`.
fn swap_use(event: &mut Event, from: Result<(), &str>) -> bool {
    let outcome = event.outcome.as_ref().map(drop).map_err(|failure| failure.code.as_str());
    let fits = matches!(event.call, Call::Token(TokenStep::Use { .. })) && outcome == from;
    match from {
        _ if !fits => {}
        Ok(()) => refuse(event, "FORBIDDEN"),
        Err(_) => event.outcome = Ok(Answer::Done),
    }
    fits
}

const LIES_OF_TOOLS: [(Promise, Doctor); 14] = [
    (Promise::WholePrefixes, |event| {
        rows_via(event, Via::Export).map(|it| it.rows.extend_from_within(..1)).is_some()
    }),
    (Promise::Versions, |event| {
        rows_via(event, Via::Export).map(|it| set_column(it, "value_", json!(0.5))).is_some()
    }),
    (Promise::Copies, |event| {
        imported_rows(event).map(|it| it.rows.push(vec![json!(-2); it.columns.len()])).is_some()
    }),
    (Promise::Copies, |event| match &mut event.call {
        Call::Fork { fork, step: ForkStep::Make } if fork.import.is_some() => {
            refuse(event, "UNAVAILABLE");
            true
        }
        _ => false,
    }),
    (Promise::WholePrefixes, |event| {
        rows_via(event, Via::Postgres).map(|it| it.rows.extend_from_within(..1)).is_some()
    }),
    (Promise::Versions, |event| {
        rows_via(event, Via::Postgres).map(|it| set_column(it, "value_", json!(0.5))).is_some()
    }),
    (Promise::Repeatable, |event| {
        rows_via(event, Via::Postgres).map(|it| it.snapshot = Some(0)).is_some()
    }),
    // A position delete was missed.
    (Promise::WholePrefixes, |event| {
        rows_via(event, Via::Iceberg).map(|it| it.rows.extend_from_within(..1)).is_some()
    }),
    (Promise::Versions, |event| {
        rows_via(event, Via::Iceberg).map(|it| set_column(it, "extra_", json!(null))).is_some()
    }),
    (Promise::Repeatable, |event| {
        rows_via(event, Via::Iceberg).map(|it| it.snapshot = Some(0)).is_some()
    }),
    (Promise::HonestErrors, |event| {
        rows_via(event, Via::Iceberg).is_some().then(|| refuse(event, "PAST_RETENTION")).is_some()
    }),
    (Promise::Revocation, |event| swap_use(event, Err("UNAUTHORIZED"))),
    (Promise::HonestErrors, |event| swap_use(event, Ok(()))),
    // It says that it did nothing, and yet the tokens are refused.
    (Promise::Revocation, |event| {
        let is_revocation = matches!(event.call, Call::Token(TokenStep::Revoke(_)));
        is_revocation.then(|| refuse(event, "UNAVAILABLE")).is_some()
    }),
];

#[test]
fn files_tokens_and_analysts_tools_hold_under_faults_and_a_doctored_record_is_caught() {
    let mut folder = TempDir::new().unwrap();
    catch_each(&LIES_OF_TOOLS, &run(&mut folder, &[]));
}

#[test]
fn every_promise_holds_while_disks_hang() {
    run_with(&mut TempDir::new().unwrap(), "hang-disk", &["--plain"]);
}

#[test]
fn every_promise_holds_while_disks_hang_and_links_and_copies_break() {
    // This seed's first two rounds have all three.
    let options = ["--plain", "--seed", "2"];
    run_with(&mut TempDir::new().unwrap(), "hang-disk,cut-link,interrupt-copy", &options);
}

#[test]
fn every_promise_holds_while_databases_are_erased() {
    let mut folder = TempDir::new().unwrap();
    let report = tidewater_faults::check(&run(&mut folder, &["--plain", "--erase"])).unwrap();
    assert!(report.figures["databases erased without a trace"] > 0, "{report}");
}

#[test]
fn every_promise_holds_in_a_cluster_with_a_jurisdiction() {
    let (mut folder, bounds) = (TempDir::new().unwrap(), "jurisdictions.eu=['eu-west','ap-south']");
    let cluster = ["--edges", "2", "--replace-after", "2", "--set", bounds];
    let record = run_on(&mut folder, "kill,pause,isolate,cut-region,empty", &["--plain"], &cluster);
    let report = tidewater_faults::check(&record).unwrap();
    assert!(report.figures["searches outside the jurisdiction"] > 0, "{report}");
    let events = events_of(&record);
    for (home, to, would_leave) in [
        ("eu-west", "us-east", true),
        ("eu-west", "ap-south", false),
        ("us-east", "eu-west", false),
    ] {
        let refusal = refused_fork(events.last().unwrap(), home, to);
        let report = check_doctored(&record, &[&events[..], &refusal].concat());
        assert_eq!(report.breaks(Promise::HonestErrors), !would_leave, "{home} to {to}: {report}");
    }
}

fn refused_fork(like: &Event, home: &str, to: &str) -> [Event; 2] {
    let fork = Fork { name: "copy".into(), source: "acme".into(), at: Moment::Now, import: None };
    let note = Note::ForkRefused { fork: fork.name.clone(), home: home.into(), to: to.into() };
    let outcome = Err(record::failure("CONFLICT", format!("{home} must stay in jurisdiction eu")));
    [
        Event { call: Call::Fork { fork, step: ForkStep::Make }, outcome, ..like.clone() },
        Event { call: Call::Note(note), outcome: Ok(Answer::Done), ..like.clone() },
    ]
}

#[test]
#[cfg(debug_assertions)]
fn a_run_finds_a_copy_outside_its_jurisdiction() {
    let folder = TempDir::new().unwrap();
    let record = folder.path().join("record");
    let start = ["", "--program", PROGRAM, "--record", record.to_str().unwrap()];
    let rest = "--seconds 5 --clients 1 --databases 1 --bulk-mib 1 --plain --faults kill-lake-node \
                --no-evacuations --plant cross-the-border -- --regions 2 --set jurisdictions.eu=['eu-west']";
    let options = RunOptions::parse_from(start.into_iter().chain(rest.split(' ')));
    let report = tidewater_faults::run(&options).unwrap();
    assert!(report.breaks(Promise::Residency), "{report}");
}

fn events_of(honest: &Path) -> Vec<Event> {
    let mut events: Vec<_> =
        record::read(honest).unwrap().1.map(|event| event.unwrap().1).collect();
    events.iter_mut().for_each(Event::leave_out_forks);
    events
}

fn check_doctored(honest: &Path, events: &[Event]) -> Report {
    let doctored = honest.with_file_name("doctored");
    let header = std::fs::read_to_string(honest).unwrap().lines().next().unwrap().to_string();
    let lines = events.iter().map(|event| serde_json::to_string(event).unwrap());
    let lines: Vec<_> = std::iter::once(header).chain(lines).collect();
    std::fs::write(&doctored, lines.join("\n")).unwrap();
    tidewater_faults::check(&doctored).unwrap()
}

fn catch_each(lies: &[(Promise, Doctor)], honest: &Path) {
    let events = events_of(honest);
    for (index, (promise, doctor)) in lies.iter().copied().enumerate() {
        let mut events = events.clone();
        assert!(events.iter_mut().rev().any(doctor), "nothing fits lie {index}");
        let report = check_doctored(honest, &events);
        assert!(report.breaks(promise), "lie {index} passed for {promise:?}:\n{report}");
    }
}

#[test]
#[ignore = "needs MinIO: scripts/test runs it if it can"]
fn every_promise_holds_under_faults_with_the_lake_in_minio() {
    run(&mut TempDir::new().unwrap(), &["--plain", "--minio"]);
}

/// Its pages are then only in the log, which takes a thread to load, and the cache can't hold them.
#[test]
fn a_database_that_has_just_arrived_moves_on_though_the_cache_is_full() {
    let cluster = cluster_with(&["--regions", "2", "--latency", "0", "--page-cache", "256KiB"]);
    // Well short of the next checkpoint, which would write the pages out.
    let client = cluster.client().with_timeout(Duration::from_secs(60));
    client.create("acme", REGIONS[0], None).unwrap();
    client.sql("acme", "CREATE TABLE t AS SELECT randomblob(1500000) AS bytes").unwrap();
    for region in [REGIONS[1], REGIONS[0], REGIONS[1]] {
        client.patiently(|client| client.move_to("acme", region)).unwrap();
    }
    assert_eq!(client.sql("acme", "SELECT length(bytes) FROM t").unwrap(), json!([[1500000]]));
}

fn drill(drills: &[Drill]) {
    let cluster =
        crate::support::cluster_with(&["--regions", "3", "--latency", "0", "--lease", "15s"]);
    drills.iter().for_each(|drill| drill.run(&cluster).expect("the drill's checks hold"));
}

#[test]
fn the_drills_of_a_damaged_store_and_an_old_one_pass() {
    drill(&[Drill::StoreDamaged, Drill::StorePutBack]);
}

#[test]
fn the_drills_of_outages_and_of_one_edge_pass() {
    drill(&[Drill::Outages, Drill::OneEdge]);
}

#[test]
fn the_drill_of_old_edges_passes() {
    drill(&[Drill::EdgesPutBack]);
}

#[test]
fn the_drills_of_an_old_region_and_a_write_off_pass() {
    drill(&[Drill::RegionPutBack, Drill::WriteOff]);
}
