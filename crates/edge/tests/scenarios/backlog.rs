//! P8 under loads that the lake can't follow. Sizes are a sixty-fourth of a real edge's.

use crate::fleet::*;
use crate::serving::{begin, publish, with_app, within};
use std::collections::BTreeMap;
use std::time::Duration;
use tidewater_edge::CallId;
use tidewater_model::home::{GroupCall, NewDatabase};
use tidewater_model::{AppId, Code, DbId, Lsn};

const MOST_LAG: Duration = Duration::from_secs(30);
const SLOW: Speed =
    Speed { least: Duration::from_secs(1), bytes_a_second: 100e3, rows_a_second: 500.0 };
const IDLE: Speed = Speed { bytes_a_second: 10e6, rows_a_second: 100e3, ..SLOW };
const BLOBS: &str = "REPLACE INTO t VALUES (1, randomblob(30000))";
const ROWS: &str = "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 200) \
                    REPLACE INTO t SELECT i + 1, random() FROM n";
const SMALL: &str = "REPLACE INTO t VALUES (0, random())";

fn fleet(speed: Speed, databases: u64) -> Fleet {
    let mut fleet = Fleet::with(|config| {
        (config.buffer_bytes, config.backlog_floor_bytes) = (16 << 20, 64 << 10);
        config.catch_up_bytes_per_second = 128 << 10;
    });
    (1..databases).for_each(|n| fleet.create(A, DbId(DB.0 + n)));
    fleet.lake.speed = Some(speed);
    fleet
}

/// Sends one write after another.
struct Writer {
    db: DbId,
    sql: &'static str,
    pause: Duration,
    call: Option<CallId>,
    since: Duration,
    taken: u32,
    refused: u32,
    longest_wait: Duration,
}

fn writer(n: u64, sql: &'static str, pause_ms: u64) -> Writer {
    let (call, since, taken, refused, longest_wait) = Default::default();
    let (db, pause) = (DbId(DB.0 + n), Duration::from_millis(pause_ms));
    Writer { db, sql, pause, call, since, taken, refused, longest_wait }
}

/// The writes that are not in the lake yet, with when each was acknowledged.
#[derive(Default)]
struct Lag(BTreeMap<(DbId, Lsn), Duration>);

impl Lag {
    fn step(&mut self, fleet: &mut Fleet) {
        fleet.step();
        let (records, now) = (&fleet.lake.records, fleet.now().steady);
        self.0.retain(|(db, lsn), since| {
            assert!(now <= *since + MOST_LAG, "a write to {db} is not in the lake after 30 s");
            records.get(db).map_or(0, Vec::len) < lsn.0 as usize
        });
    }

    fn run(&mut self, fleet: &mut Fleet, writers: &mut [Writer], seconds: u64) {
        let end = fleet.now().steady + Duration::from_secs(seconds);
        while fleet.now().steady < end {
            let now = fleet.now().steady;
            for writer in &mut *writers {
                if let Some(call) = writer.call.take_if(|call| fleet.is_answered(*call)) {
                    writer.longest_wait = writer.longest_wait.max(now - writer.since);
                    writer.since = now;
                    let reply = fleet.reply(call);
                    if code(&reply) == Some(Code::Unavailable) {
                        writer.refused += 1;
                        continue;
                    }
                    let reply = sql_reply(reply);
                    rows(&reply).unwrap();
                    self.0.insert((writer.db, reply.position.lsn), now);
                    writer.taken += 1;
                } else if writer.call.is_none() && now >= writer.since + writer.pause {
                    writer.call = Some(fleet.send_sql(A, writer.db, request(writer.sql)));
                    writer.since = now;
                }
            }
            self.step(fleet);
        }
    }

    fn finish(mut self, fleet: &mut Fleet) {
        while !self.0.is_empty() {
            self.step(fleet);
        }
    }
}

#[test]
fn p8_a_bulk_load_waits_for_a_slow_lake_and_quiet_databases_do_not() {
    for (sql, least) in [(BLOBS, 12), (ROWS, 5)] {
        let (mut fleet, mut lag) = (fleet(SLOW, 12), Lag::default());
        let load = |n| if n < 8 { writer(n, sql, 0) } else { writer(n, SMALL, 1000) };
        let mut writers: Vec<_> = (0..12).map(load).collect();
        lag.run(&mut fleet, &mut writers, 70);
        lag.finish(&mut fleet);
        let (loaders, quiet) = writers.split_at(8);
        assert!(quiet.iter().all(|it| it.longest_wait.as_millis() < 200 && it.refused == 0));
        let taken: Vec<_> = loaders.iter().map(|it| it.taken).collect();
        assert!(taken.iter().all(|taken| *taken >= least), "a loader was starved: {taken:?}");
    }
}

#[test]
fn p8_holds_from_the_first_second_if_the_lake_gives_a_group_a_small_share() {
    let mut fleet = fleet(Speed { bytes_a_second: 1500.0, ..SLOW }, 8);
    fleet.lake.share_bytes = Some(4 << 10);
    fleet.wait(5.0);
    let load = |n| writer(n, "REPLACE INTO t VALUES (1, randomblob(5000))", 0);
    let (mut lag, mut writers) = (Lag::default(), Vec::from_iter((0..8).map(load)));
    let taken = |writers: &[Writer]| writers.iter().map(|it| it.taken).sum::<u32>();
    lag.run(&mut fleet, &mut writers, 70);
    assert!(taken(&writers) >= 10, "only {} writes were taken", taken(&writers));

    fleet.lake.speed = Some(IDLE);
    lag.run(&mut fleet, &mut writers, 30);
    assert!(taken(&writers) > 300, "only {} writes were taken", taken(&writers));
    lag.finish(&mut fleet);
}

/// An open bug: a group may have its whole floor on its way before it knows how slow the lake is.
#[test]
fn p8_holds_on_a_lake_too_slow_for_the_floor() {
    crate::open_bug::fails_with("is not in the lake after 30 s", || {
        let mut fleet = fleet(Speed { bytes_a_second: 1500.0, ..SLOW }, 1);
        Lag::default().run(&mut fleet, &mut [writer(0, BLOBS, 0)], 70);
    });
}

#[test]
fn p8_holds_once_a_lake_has_proved_too_slow_for_the_floor() {
    let mut fleet = fleet(Speed { bytes_a_second: 1500.0, ..SLOW }, 1);
    let mut writers = [writer(0, BLOBS, 0)];
    // The first writes are acknowledged before anything is known.
    for _ in 0..65 {
        Lag::default().run(&mut fleet, &mut writers, 1);
    }
    let (mut lag, before) = (Lag::default(), writers[0].taken);
    lag.run(&mut fleet, &mut writers, 150);
    assert!(writers[0].taken >= before + 4, "the loader was starved");
    lag.finish(&mut fleet);

    fleet.lake.speed = Some(IDLE);
    Lag::default().run(&mut fleet, &mut writers, 40);
    assert!(writers[0].taken > 300, "only {} writes were taken", writers[0].taken);
}

#[test]
fn p9_a_lake_whose_rounds_are_long_at_any_size_gets_its_floor_back() {
    let mut fleet = fleet(Speed { least: Duration::from_millis(8500), ..IDLE }, 1);
    let mut writers = [writer(0, "REPLACE INTO t VALUES (1, randomblob(5000))", 0)];
    let [before, after] = [(); 2].map(|()| {
        (0..100).for_each(|_| Lag::default().run(&mut fleet, &mut writers, 1));
        writers[0].taken
    });
    assert!(after - before >= 20, "only {} writes were taken in 100 s", after - before);
}

#[test]
fn p9_a_lake_that_is_busy_for_ever_holds_up_large_writes_for_two_minutes_and_small_ones_never() {
    let mut fleet = fleet(Speed { least: Duration::from_secs(6000), ..SLOW }, 2);
    fleet.wait(1.0);
    let mut writers = [writer(0, BLOBS, 1000), writer(1, SMALL, 1000)];
    let mut run = |seconds| {
        (0..seconds).for_each(|_| Lag::default().run(&mut fleet, &mut writers, 1));
        assert!(writers[1].longest_wait.as_millis() < 200);
        writers[0].taken
    };
    assert!(run(115) < 5);
    assert!(run(30) > 15);
}

#[test]
fn p8_holds_when_very_many_small_writes_are_the_load() {
    let (mut fleet, mut lag) = (fleet(Speed { rows_a_second: 50.0, ..SLOW }, 40), Lag::default());
    let mut writers: Vec<_> = (0..40).map(|n| writer(n, SMALL, 50)).collect();
    lag.run(&mut fleet, &mut writers, 60);
    lag.finish(&mut fleet);
}

#[test]
fn p8_holds_when_a_load_turns_from_large_rows_to_small_ones() {
    let (mut fleet, mut lag) = (fleet(Speed { bytes_a_second: 200e3, ..SLOW }, 4), Lag::default());
    for sql in [BLOBS, ROWS] {
        let mut writers: Vec<_> = (0..4).map(|n| writer(n, sql, 0)).collect();
        lag.run(&mut fleet, &mut writers, 40);
    }
    lag.finish(&mut fleet);
}

#[test]
fn p8_one_loader_does_not_outrun_an_idle_lake() {
    let (mut fleet, mut lag) = (fleet(IDLE, 4), Lag::default());
    let load = |n| if n == 0 { writer(n, BLOBS, 0) } else { writer(n, SMALL, 1000) };
    let mut writers: Vec<_> = (0..4).map(load).collect();
    lag.run(&mut fleet, &mut writers, 30);
    lag.finish(&mut fleet);
    assert!(writers[0].taken > 300, "only {} writes were taken", writers[0].taken);
}

#[test]
fn p8_a_release_that_fills_in_many_databases_waits_for_the_lake() {
    let mut fleet = fleet(IDLE, 1);
    let mut versions = with_app(&mut fleet, DbId(100));
    for db in (100..160).map(DbId) {
        let new = NewDatabase {
            db,
            name: format!("db{db}"),
            app: Some(AppId(1)),
            hidden: false,
            floor: None,
        };
        fleet.call(A, GroupCall::Create(vec![new])).unwrap();
        fleet.sql(A, db, "INSERT INTO t VALUES (1, 1)");
    }
    fleet.lake.speed = Some(SLOW);
    publish(&mut fleet, &mut versions, "UPDATE t SET n = randomblob(80000)", false);
    let (mut lag, mut writers) = (Lag::default(), [writer(0, SMALL, 1000)]);
    lag.run(&mut fleet, &mut writers, 100);
    lag.finish(&mut fleet);
    assert!((100..160).all(|db| fleet.lake.records[&DbId(db)].len() == 3), "the sweep has stalled");
}

#[test]
fn p8_a_batch_of_creates_waits_for_the_lake() {
    let mut fleet = fleet(SLOW, 1);
    let schema = "CREATE TABLE t (body); INSERT INTO t VALUES (zeroblob(50000))";
    publish(&mut fleet, &mut Vec::new(), schema, false);
    let new = |db| NewDatabase {
        db,
        name: format!("db{db}"),
        app: Some(AppId(1)),
        hidden: false,
        floor: None,
    };
    let create = fleet.send(A, GroupCall::Create((100..200).map(DbId).map(new).collect()));
    let (mut lag, mut writers) = (Lag::default(), [writer(0, SMALL, 1000)]);
    lag.run(&mut fleet, &mut writers, 80);
    lag.finish(&mut fleet);
    fleet.reply(create).unwrap();
}

#[test]
fn p9_a_load_that_was_slowed_fills_the_buffer_once_the_lake_is_away() {
    for says_nothing_is_wrong in [false, true] {
        let mut fleet = fleet(SLOW, 1);
        Lag::default().run(&mut fleet, &mut [writer(0, BLOBS, 0)], 10);
        match says_nothing_is_wrong {
            true => fleet.lake.takes_no_records = true,
            false => fleet.lake.down = true,
        }
        let began = fleet.now().steady;
        let error = loop {
            match fleet.run(A, DB, request(BLOBS)) {
                Ok(reply) if let Err(error) = rows(&sql_reply(Ok(reply.clone()))) => break error,
                reply => assert!(reply.is_ok() || says_nothing_is_wrong, "{reply:?}"),
            }
            assert!((fleet.now().steady - began).as_secs() < 90, "the buffer is not filling");
        };
        assert!(error.is(Code::BufferFull), "{error:?}");
    }
}

#[test]
fn p8_one_databases_full_buffer_reaches_an_idle_lake_in_time_and_writes_go_on() {
    let mut fleet = fleet(IDLE, 4);
    fleet.lake.down = true;
    while rows(&sql_reply(fleet.run(A, DB, request(BLOBS)))).is_ok() {}
    fleet.lake.down = false;
    let mut writers: Vec<_> = (1..4).map(|n| writer(n, SMALL, 100)).collect();
    let mut lag = Lag::default();
    lag.0.insert((DB, fleet.position(A, DB).lsn), fleet.now().steady);
    lag.run(&mut fleet, &mut writers, 20);
    lag.finish(&mut fleet);
    assert!(writers.iter().all(|it| it.longest_wait.as_millis() < 200 && it.refused == 0));
}

#[test]
fn a_commit_that_waits_too_long_is_refused_whole_while_reads_go_on() {
    let mut fleet = fleet(Speed { bytes_a_second: 10e3, ..SLOW }, 1);
    fleet.wait(5.0);
    fleet.sql(A, DB, "INSERT INTO t VALUES (1, randomblob(250000))");
    let session = begin(&mut fleet, DB, "INSERT INTO t VALUES (2, randomblob(30000))");
    let commit = fleet.send_sql(A, DB, within(session, "COMMIT"));
    fleet.wait(10.0);
    assert_eq!(fleet.sql(A, DB, "SELECT id FROM t"), [[1.into()]]);
    assert!(!fleet.is_answered(commit));
    assert_eq!(code(&fleet.reply(commit)), Some(Code::Unavailable));
    assert_eq!(fleet.sql(A, DB, "SELECT id FROM t"), [[1.into()]]);
    fleet.sql(A, DB, SMALL);
    fleet.check_lake(A, DB);
}

#[test]
fn p9_a_read_that_needs_a_small_upgrade_does_not_wait_for_the_lake() {
    for sweep_comes_first in [false, true] {
        let (mut fleet, db) = (fleet(Speed { bytes_a_second: 10e3, ..SLOW }, 1), DbId(100));
        let mut versions = with_app(&mut fleet, db);
        fleet.sql(A, db, "INSERT INTO t VALUES (1, 1)");
        fleet.wait(5.0);
        fleet.sql(A, DB, "INSERT INTO t VALUES (1, randomblob(250000))");
        publish(&mut fleet, &mut versions, "UPDATE t SET n = randomblob(30000)", false);
        fleet.wait(if sweep_comes_first { 1.0 } else { 0.0 });
        let read = fleet.send_sql(A, db, request("SELECT length(n) FROM t"));
        fleet.wait(0.5);
        assert!(fleet.is_answered(read));
        assert_eq!(rows(&sql_reply(fleet.reply(read))).unwrap(), [[30000.into()]]);
    }
}

#[test]
fn p9_the_writes_behind_a_commit_that_waits_outlast_the_start_of_a_stall() {
    let mut fleet = fleet(Speed { least: Duration::from_secs(600), ..SLOW }, 1);
    fleet.wait(1.0);
    fleet.fill(A, DB, 500);
    let writes = [60, 1, 60, 1].map(|rows| fleet.send_sql(A, DB, request(&insert(rows))));
    fleet.wait(11.0);
    assert!(!writes.iter().any(|write| fleet.is_answered(*write)));
    fleet.lake.down = true;
    fleet.lake.round_ends = Duration::ZERO;
    for write in writes {
        rows(&sql_reply(fleet.reply(write))).unwrap();
    }
}

#[test]
fn a_write_that_waits_is_applied_once_when_the_leader_changes() {
    for crashes in [false, true] {
        let mut fleet = fleet(Speed { bytes_a_second: 25e3, ..SLOW }, 1);
        fleet.wait(5.0);
        fleet.fill(A, DB, 500);
        let (write, leader) = (fleet.send_sql(A, DB, request(&insert(60))), fleet.leader(A));
        fleet.wait(1.0);
        assert!(!fleet.is_answered(write));
        match crashes {
            true => _ = fleet.cut.insert(leader),
            false => {
                fleet.lead_from(A, *route(A).members.iter().find(|it| **it != leader).unwrap())
            }
        }
        let added = if fleet.reply(write).is_ok() { 60 } else { 0 };
        assert_eq!(fleet.contents(A, DB).len(), 500 + added);
        fleet.check_lake(A, DB);
    }
}
