//! Random histories under compaction, retention and restarts, against a replay of the logs.

use crate::check;
use crate::retention::scan;
use crate::support::store::{Fate, Verb};
use crate::support::{Clock, DAY, HOUR, Node, alone};
use crate::world::{APP, World};
use futures::TryStreamExt;
use rand::Rng;
use rand::seq::IndexedRandom;
use std::time::Duration;
use tidewater_lake::layout::Shred;
use tidewater_lake::manifest::Stored;
use tidewater_lake::{Cut, Options, Rows, Scan};
use tidewater_model::changes::{Change, Changes, Key, Op, Row};
use tidewater_model::record::Event;
use tidewater_model::{
    Code, ColumnId, Moment, ShardId, SnapshotId, StorageClass, TableId, Timestamp, ValueRef,
    Version,
};

/// Sizes at which a few thousand rows reach every path of compaction.
pub fn tiny(clock: &Clock) -> Options {
    let options = clock.options(2);
    Options {
        base_rows: 20,
        quiet_rows: 10,
        small_layer_bytes: 0,
        file_bytes: 1,
        group_rows: 16,
        archive_runs: 2,
        ..options
    }
}

pub async fn start(seed: u64, adjust: impl FnOnce(&mut Options)) -> (Node, World) {
    let clock = Clock::default();
    let mut options = tiny(&clock);
    adjust(&mut options);
    let (node, mut world) = (alone(options).await, World::new(seed, &clock));
    world.settle(&node).await;
    (node, world)
}

/// A moment must be answered rightly, unless it is behind the horizon, and then must be refused.
async fn check_or_refused(node: &Node, world: &World, moment: Moment, retention: Duration) {
    let status = node.lake.status().await.unwrap();
    let outcome = check::moment(&node.lake, world, moment).await.map_err(|error| error.code);
    match moment {
        Moment::Snapshot(id) if id < status.oldest_snapshot => {
            assert_eq!(outcome, Err(Code::PastRetention))
        }
        Moment::Time(time) if time < world.clock.now().minus(retention) => {
            assert!(matches!(outcome, Ok(()) | Err(Code::PastRetention)), "{outcome:?}");
        }
        _ => assert_eq!(outcome, Ok(()), "at {moment}"),
    }
}

/// One of the snapshots that were made. Each restart skips some ids, which must be refused.
async fn any_snapshot(node: &Node, world: &mut World, newest: SnapshotId) -> SnapshotId {
    let lineage = node.store.peek().await.unwrap().lineage.unwrap();
    let gaps = lineage.skipped.iter().filter(|ids| ids.end <= newest);
    let skipped: u64 = gaps.clone().map(|ids| ids.end.0 - ids.start.0).sum();
    let mut id = world.rng.random_range(0..=newest.0 - skipped);
    for ids in gaps {
        id += if id >= ids.start.0 { ids.end.0 - ids.start.0 } else { 0 };
        let refusal = node.lake.view(Some(Moment::Snapshot(ids.start))).await.unwrap_err();
        assert_eq!(refusal.code, Code::PastRetention);
    }
    SnapshotId(id)
}

pub async fn random_history(seed: u64) {
    history_with(seed, false, &[]).await;
}

/// `reshards` has steps, each with the number of shards from then on.
pub async fn history_with(seed: u64, large_upgrades: bool, reshards: &[(usize, u32)]) {
    let days = [2, 1000][seed as usize % 2];
    let (mut node, mut world) = start(seed, |options| {
        options.config.retention = jiff::Span::new().days(days);
        options.long_job_rows = [100, u64::MAX][seed as usize / 2 % 2];
    })
    .await;
    world.has_large_upgrades = large_upgrades;
    let began = world.clock.now();
    let mut picks = check::Picks::new();
    for step in 0..80 {
        let actions = world.rng.random_range(0..60);
        world.act(actions);
        for (_, shards) in reshards.iter().filter(|it| it.0 == step) {
            node.lake.reshard(*shards).await.unwrap();
        }
        let newest = world.ship(&node, step % 4 == 3).await.snapshot;
        let pauses = [Duration::from_secs(1), Duration::from_secs(40), HOUR, 6 * HOUR];
        world.clock.advance(*pauses.choose(&mut world.rng).unwrap());
        match world.rng.random_range(0..12) {
            0 => node.restart(),
            1 => node.lake.compact().await.unwrap(),
            2..8 => node.lake.maintain().await.unwrap(),
            _ => {}
        }
        check::picking_again(&node.lake, &mut picks).await.unwrap();
        if step % 8 != 7 {
            continue;
        }
        let complete: Moment = node.lake.status().await.unwrap().complete_to.parse().unwrap();
        let Moment::Time(complete) = complete else { unreachable!() };
        // Commit times cluster, so a time drawn evenly would hardly ever split a snapshot.
        let logs = world.databases.values().flat_map(|db| &db.log);
        let times: Vec<Timestamp> =
            logs.map(|l| l.record.time).filter(|t| *t <= complete).collect();
        let time = *times.choose(&mut world.rng).unwrap_or(&began);
        let snapshot = any_snapshot(&node, &mut world, newest).await;
        let oldest = node.lake.status().await.unwrap().oldest_snapshot;
        for moment in
            [snapshot, newest, oldest].map(Moment::Snapshot).into_iter().chain([Moment::Time(time)])
        {
            check_or_refused(&node, &world, moment, days as u32 * DAY).await;
        }
        for (id, db) in &world.databases {
            let landed = db.log.iter().filter(|logged| logged.landed.is_some());
            for logged in landed.skip(step / 8 % 3).step_by(1 + db.log.len() / 4) {
                check::record(&node.lake, &world, *id, logged.record.lsn).await;
            }
            let outcome =
                check::between(&node.lake, &world, *id, [snapshot, newest].map(Moment::Snapshot));
            let outcome = outcome.await.map_err(|error| error.code);
            assert!(outcome.is_ok() || (outcome == Err(Code::PastRetention) && oldest.0 > 0));
        }
    }
}

/// `LAKE_SEEDS=100..200` runs others.
#[test]
fn p4_p5_p6_every_moment_equals_a_replay_of_the_logs() {
    let seeds = std::env::var("LAKE_SEEDS").unwrap_or("1..3".into());
    let (first, end) = seeds.split_once("..").expect("a range of seeds");
    for seed in first.parse::<u64>().unwrap()..end.parse().unwrap() {
        println!(
            "to replay: LAKE_SEEDS={seed}..{} cargo test -p tidewater-lake replay_of",
            seed + 1
        );
        crate::run(random_history(seed));
        crate::run(history_with(seed, true, &[]));
    }
}

/// A base lacks the rows that were deleted before it, so it can't serve a time before the delete.
pub async fn delete_before_a_base() {
    let (node, mut world) = start(1, |options| options.config.shards = 1).await;
    let databases: Vec<_> = (0..6).map(|_| world.create()).collect();
    (0..60).for_each(|_| databases.iter().for_each(|db| world.log(*db, Event::Write)));
    let before = Moment::Time(world.clock.now());
    world.log(databases[0], Event::Delete);
    world.settle(&node).await;
    node.lake.compact().await.unwrap();
    assert!(node.lake.status().await.unwrap().base_bytes > 0);
    check::moment(&node.lake, &world, before).await.unwrap();
}

#[test]
fn p5_a_base_serves_no_time_before_its_last_event() {
    crate::run(delete_before_a_base());
}

#[test]
fn p6_a_dropped_columns_default_still_shows_in_the_past() {
    crate::run(async {
        let (node, mut world) = start(1, |_| {}).await;
        let databases: Vec<_> = (0..6).map(|_| world.create()).collect();
        (0..5).for_each(|_| databases.iter().for_each(|db| world.log(*db, Event::Write)));
        let mut moments = Vec::new();
        for _ in 0..12 {
            world.publish();
            moments.push(Moment::Time(world.clock.now()));
        }
        world.settle(&node).await;
        node.lake.compact().await.unwrap();
        for moment in moments {
            check::across_databases(&node.lake, &world, moment).await.unwrap();
        }
    });
}

#[test]
fn settled_changes_are_packed_and_outside_engines_are_given_none_of_them() {
    crate::run(async {
        let (node, mut world) = start(1, |_| {}).await;
        let databases: Vec<_> = (0..6).map(|_| world.create()).collect();
        let (mut shown, mut packed) = (Vec::new(), 0);
        let files_at = async |cut| {
            let picks = [0, 1]
                .map(|number| Scan { shard: ShardId { number, of: 2 }, ..scan(cut, Rows::Live) });
            let picks = futures::future::try_join_all(picks.iter().map(|it| node.lake.pick(it)));
            picks.await.unwrap().concat()
        };
        for _ in 0..16 {
            (0..15).for_each(|_| databases.iter().for_each(|db| world.log(*db, Event::Write)));
            world.create();
            world.settle(&node).await;
            world.clock.advance(Duration::from_secs(40));
            node.lake.maintain().await.unwrap();
            let cut = node.lake.shredded_view().await.unwrap().cut;
            assert!(files_at(cut).await.iter().all(|file| file.shredded || file.is_shared()));
            shown.push(cut);
        }
        for cut in shown {
            packed += files_at(cut)
                .await
                .iter()
                .filter(|file| !file.shredded && !file.is_shared())
                .count();
            check::moment(&node.lake, &world, Moment::Snapshot(cut.snapshot)).await.unwrap();
        }
        assert!(packed > 0);
    });
}

#[test]
fn hundreds_of_quiet_tables_share_a_file_and_keep_head_small() {
    crate::run(async {
        let (node, mut world) = start(1, |options| options.config.shards = 1).await;
        let db = world.create();
        let mut changes = Vec::new();
        for table in (100..600).map(TableId) {
            Change { table, op: Op::Insert, key: Key::Rowid(1), row: Row(&[]) }
                .encode(&mut changes);
        }
        let first = &mut world.databases.get_mut(&db).unwrap().log[0].record;
        (first.app, first.version, first.changes) =
            (Some(APP), Version(1), Changes(changes.into()));
        world.settle(&node).await;
        assert!(node.store.peek().await.unwrap().encode().len() < 500);
        for pause in [0, 20, 20] {
            world.clock.advance(Duration::from_secs(pause));
            node.lake.maintain().await.unwrap();
            let database = node.lake.database(db, None).await.unwrap().unwrap();
            assert_eq!(
                node.lake.rows(&database, TableId(599)).try_concat().await.unwrap().len(),
                1
            );
            assert_eq!(node.lake.status().await.unwrap().files, 1);
        }
        assert!(node.store.peek().await.unwrap().shards[0].fresh.is_empty());
    });
}

#[test]
fn a_wide_table_is_read_in_short_batches() {
    crate::run(async {
        let (node, mut world) = start(1, |o| (o.config.shards, o.group_rows) = (1, 32_768)).await;
        let databases: Vec<_> = (0..8).map(|_| world.create()).collect();
        (0..500).for_each(|_| databases.iter().for_each(|db| world.log(*db, Event::Write)));
        let cut = Cut::at(world.settle(&node).await.snapshot);
        let shred = |id| Shred { column: ColumnId(id), class: StorageClass::Text };
        let wide = Scan { shreds: (1..2000).map(shred).collect(), ..scan(cut, Rows::ALL) };
        let rows = node.lake.scan(wide).map_ok(|batch| batch.num_rows());
        let rows: Vec<_> = rows.try_collect().await.unwrap();
        assert!(rows.iter().sum::<usize>() > 1200 && rows.iter().all(|it| *it < 600), "{rows:?}");
    });
}

#[test]
fn tables_with_too_many_rows_to_hold_are_shredded_all_the_same() {
    crate::run(async {
        let (node, mut world) = start(1, |options| options.held_rows = 15).await;
        let mut snapshots = Vec::new();
        for _ in 0..6 {
            world.act(150);
            snapshots.push(world.settle(&node).await.snapshot);
            world.clock.advance(Duration::from_secs(40));
            node.lake.maintain().await.unwrap();
        }
        for snapshot in snapshots {
            check::moment(&node.lake, &world, Moment::Snapshot(snapshot)).await.unwrap();
        }
    });
}

#[test]
fn a_large_put_has_time_to_share_a_slow_store_with_others() {
    land_a_megabyte_whose_put_takes(30);
}

#[test]
fn a_large_put_gets_more_time_from_a_store_that_is_slower_still() {
    land_a_megabyte_whose_put_takes(120);
}

/// Logs a write that no compression shrinks.
pub fn log_a_megabyte(world: &mut World) {
    let db = world.create();
    world.log(db, Event::Write);
    let (mut row, mut bytes) = (Vec::new(), Vec::new());
    let noise: Vec<u8> = (0..1 << 20).map(|_| world.rng.random()).collect();
    Row::push_field(&mut row, ColumnId(1), ValueRef::Blob(&noise));
    let table = TableId::FIRST_OWN;
    Change { table, op: Op::Insert, key: Key::Rowid(1), row: Row(&row) }.encode(&mut bytes);
    let log = &mut world.databases.get_mut(&db).unwrap().log;
    log.last_mut().unwrap().record.changes = Changes(bytes.into());
}

fn land_a_megabyte_whose_put_takes(seconds: u64) {
    crate::run(async {
        let (node, mut world) = start(1, |_| {}).await;
        log_a_megabyte(&mut world);
        node.store.set(move |verb, path| match (verb, path.extension()) {
            (Verb::Put, Some("parquet")) => Fate::Slow(Duration::from_secs(seconds)),
            _ => Fate::Done,
        });
        world.settle(&node).await;
    });
}

#[test]
fn a_times_snapshot_is_found_however_unevenly_commits_came() {
    crate::run(async {
        let (mut node, mut world) = start(1, |_| {}).await;
        let mut firsts = Vec::new();
        for round in 0..900 {
            let pause = if round % 200 == 70 { 30 * DAY } else { Duration::from_millis(1) };
            let time = world.clock.advance(pause);
            let db = world.databases.keys().next().copied().unwrap_or_else(|| world.create());
            world.log(db, Event::Upgrade);
            firsts.push((time, world.ship(&node, true).await.snapshot));
            if round % 400 == 300 {
                node.restart();
                node.lake.status().await.unwrap();
            }
        }
        for (time, snapshot) in firsts {
            let view = node.lake.view(Some(Moment::Time(time))).await.unwrap();
            assert_eq!(view.cut.snapshot, snapshot);
        }
    });
}
