//! Doubling the shards: every moment keeps its answers, and shared files go only when all are done.

use crate::backups::flaws;
use crate::histories::{history_with, start};
use crate::retention::scan;
use crate::support::{DAY, HOUR, Node};
use crate::world::World;
use crate::{check, run};
use futures::TryStreamExt;
use object_store::ObjectStoreExt;
use std::time::Duration;
use tidewater_lake::manifest::HEAD_PATH;
use tidewater_lake::{Cut, Depth, Rows};
use tidewater_model::record::Event;
use tidewater_model::{Code, DbId, Moment};

#[test]
fn p4_p5_every_moment_equals_a_replay_of_the_logs_across_reshardings() {
    let seeds = std::env::var("LAKE_SEEDS").unwrap_or("1..3".into());
    let (first, end) = seeds.split_once("..").expect("a range of seeds");
    for seed in first.parse::<u64>().unwrap()..end.parse().unwrap() {
        let first = 15 + seed as usize % 20;
        let reshards = [(first, 4), (first + seed as usize % 2 * 30, 8)];
        run(history_with(seed, seed % 3 > 0, &reshards));
    }
}

fn write(world: &mut World, databases: &[DbId], times: usize) {
    (0..times).for_each(|_| databases.iter().for_each(|db| world.log(*db, Event::Write)));
}

async fn pass(node: &Node, world: &mut World, times: usize, time: Duration) {
    for _ in 0..times {
        world.clock.advance(time);
        world.settle(node).await;
        node.lake.maintain().await.unwrap();
    }
}

/// A lake of one shard with bases, runs and fresh files, and the databases of its first half.
async fn one_shard(days: i64, grace_seconds: u64) -> (Node, World, Vec<DbId>) {
    let (node, mut world) = start(4, |options| {
        options.config.retention = jiff::Span::new().days(days);
        (options.config.shards, options.config.grace_seconds) = (1, grace_seconds);
    })
    .await;
    let mut databases: Vec<_> = (0..8).map(|_| world.create()).collect();
    for _ in 0..4 {
        node.lake.compact().await.unwrap();
        write(&mut world, &databases, 10);
        world.settle(&node).await;
    }
    databases.retain(|db| db.shard(2).number == 0);
    assert!((1..8).contains(&databases.len()));
    (node, world, databases)
}

/// One heir rewrites all that it shares, long before the other does.
pub async fn one_heir_sleeps() {
    let (mut node, mut world, busy) = one_shard(1000, 30).await;
    let before = world.settle(&node).await.snapshot;
    node.lake.reshard(2).await.unwrap();
    for _ in 0..6 {
        write(&mut world, &busy, 20);
        pass(&node, &mut world, 1, HOUR).await;
        node.lake.compact().await.unwrap();
    }
    node.restart();
    assert_eq!(flaws(&node, Depth::Checksums).await, [[], []]);
    for (snapshot, shards) in [(before, 1), (world.settle(&node).await.snapshot, 2)] {
        let moment = Moment::Snapshot(snapshot);
        assert_eq!(node.lake.view(Some(moment)).await.unwrap().shards, shards);
        check::moment(&node.lake, &world, moment).await.unwrap();
    }
}

#[test]
fn p5_a_shared_file_stays_while_any_shard_names_it() {
    run(one_heir_sleeps());
}

#[test]
fn a_deleted_databases_rows_expire_from_the_files_that_an_idle_shard_shares() {
    run(async {
        let (node, mut world, busy) = one_shard(2, 30).await;
        let objects = node.store.list_all().await.into_iter().map(|it| it.location);
        let shared = Vec::from_iter(objects.filter(|path| path.extension() == Some("parquet")));
        node.lake.reshard(4).await.unwrap();
        world.log(busy[0], Event::Delete);
        pass(&node, &mut world, 8, DAY).await;
        let left = node.store.list_all().await.into_iter().map(|it| it.location);
        assert_eq!(Vec::from_iter(left.filter(|path| shared.contains(path))), []);
        let status = node.lake.status().await.unwrap();
        check::moment(&node.lake, &world, Moment::Snapshot(status.snapshot)).await.unwrap();
    });
}

#[test]
fn a_backup_whose_head_is_from_before_a_resharding_is_whole() {
    run(async {
        let (mut node, mut world, _) = one_shard(1000, 5400).await;
        let snapshot = world.settle(&node).await.snapshot;
        let objects = node.store.objects.clone();
        let head = objects.get(&HEAD_PATH.into()).await.unwrap().bytes().await.unwrap();
        node.lake.reshard(2).await.unwrap();
        let all = Vec::from_iter(world.databases.keys().copied());
        for _ in 0..5 {
            write(&mut world, &all, 10);
            pass(&node, &mut world, 1, HOUR / 4).await;
            node.lake.compact().await.unwrap();
        }
        node.lake.stop();
        objects.put(&HEAD_PATH.into(), head.into()).await.unwrap();
        assert_eq!(flaws(&node, Depth::Checksums).await, [[], []]);
        node.restart();
        check::moment(&node.lake, &world, Moment::Snapshot(snapshot)).await.unwrap();
    });
}

#[test]
fn p2_an_upgrades_parts_land_though_the_shards_split_before_its_record_came() {
    run(async {
        let (node, mut world) = start(2, |_| {}).await;
        world.has_large_upgrades = true;
        let databases: Vec<_> = (0..12).map(|_| world.create()).collect();
        for shards in [4, 16] {
            world.settle(&node).await;
            databases.iter().for_each(|db| world.log(*db, Event::Upgrade));
            world.send_parts(&node).await;
            node.lake.reshard(shards).await.unwrap();
            pass(&node, &mut world, 3, HOUR).await;
            let status = node.lake.status().await.unwrap();
            check::moment(&node.lake, &world, Moment::Snapshot(status.snapshot)).await.unwrap();
        }
    });
}

#[test]
fn p5_a_scan_goes_on_while_its_shard_is_split_and_its_files_are_deleted() {
    run(async {
        let (node, mut world, _) = one_shard(1000, 30).await;
        let scan = scan(Cut::at(world.settle(&node).await.snapshot), Rows::ALL);
        let whole =
            |batches: Vec<_>| arrow::compute::concat_batches(&scan.schema(), &batches).unwrap();
        let expected = whole(node.lake.scan(scan.clone()).try_collect().await.unwrap());
        let mut rest = node.lake.scan(scan.clone());
        let first = Vec::from_iter(rest.try_next().await.unwrap());
        node.lake.reshard(4).await.unwrap();
        let all = Vec::from_iter(world.databases.keys().copied());
        for _ in 0..3 {
            write(&mut world, &all, 20);
            pass(&node, &mut world, 1, HOUR).await;
            node.lake.compact().await.unwrap();
        }
        assert_eq!(whole([first, rest.try_collect().await.unwrap()].concat()), expected);
        assert_eq!(whole(node.lake.scan(scan.clone()).try_collect().await.unwrap()), expected);
    });
}

#[test]
fn shards_are_only_doubled_and_the_stored_bytes_stay_the_same() {
    run(async {
        let (node, mut world) = start(1, |options| options.config.shards = 3).await;
        world.act(100);
        world.settle(&node).await;
        node.lake.compact().await.unwrap();
        for shards in [0, 1, 4, 9, 1536, u32::MAX] {
            assert_eq!(node.lake.reshard(shards).await.unwrap_err().code, Code::BadRequest);
        }
        let bytes = node.lake.status().await.unwrap().bytes;
        for shards in [3, 12, 12] {
            node.lake.reshard(shards).await.unwrap();
            let status = node.lake.status().await.unwrap();
            assert!(status.shards == shards && status.bytes.abs_diff(bytes) < 12, "{status:?}");
        }
    });
}
