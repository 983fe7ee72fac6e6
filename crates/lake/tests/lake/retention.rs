//! Retention, the grace of replaced files, and the sweep for orphans.

use crate::histories::start;
use crate::support::store::{Fate, Verb};
use crate::support::{DAY, HOUR, Node};
use crate::world::{APP, TABLES, World};
use crate::{check, run};
use futures::TryStreamExt;
use object_store::ObjectStoreExt;
use std::collections::BTreeSet;
use std::time::Duration;
use tidewater_lake::layout::Envelope;
use tidewater_lake::manifest::{HEAD_PATH, Kind, Lane, ObjectId, ShardManifest, Stored};
use tidewater_lake::protocol::WRITER_TIME;
use tidewater_lake::{ALL_DATABASES, Cut, Rows, Scan};
use tidewater_model::changes::UsedKey;
use tidewater_model::record::Event;
use tidewater_model::schema::Table;
use tidewater_model::shipping::Shipment;
use tidewater_model::{Code, Moment, ShardId, Version};

pub fn scan(cut: Cut, rows: Rows) -> Scan {
    let (envelope, shreds, defaults) =
        (vec![Envelope::DbId, Envelope::Lsn], Vec::new(), Vec::new());
    let (shard, databases) = (ShardId::WHOLE, ALL_DATABASES);
    let focus = Default::default();
    Scan {
        cut,
        shard,
        app: APP,
        table: TABLES[0],
        rows,
        databases,
        envelope,
        shreds,
        defaults,
        focus,
    }
}

/// Of the first shard.
pub async fn manifest(node: &Node) -> ShardManifest {
    let Some(id) = node.store.peek().await.unwrap().shards[0].manifest else {
        return ShardManifest::default();
    };
    let stored = node.store.objects.get(&id.path(Some(ShardId::WHOLE), Kind::Manifest)).await;
    ShardManifest::decode(&stored.unwrap().bytes().await.unwrap()).unwrap()
}

pub async fn parquet_files(node: &Node) -> u64 {
    let objects = node.store.list_all().await;
    objects.iter().filter(|object| object.location.extension() == Some("parquet")).count() as u64
}

#[test]
fn p5_nineteen_months_cross_the_default_retention() {
    run(async {
        let (mut node, mut world) = start(1, |_| {}).await;
        // These write once and then sleep, so their rows outlive their changes.
        let sleepers: Vec<_> = (0..4).map(|_| world.create()).collect();
        (0..20).for_each(|_| sleepers.iter().for_each(|db| world.log(*db, Event::Write)));
        let busy: Vec<_> = (0..4).map(|_| world.create()).collect();
        let mut weeks = Vec::new();
        for _ in 0..(19 * 31_u32).div_ceil(7) {
            (0..5).for_each(|_| busy.iter().for_each(|db| world.log(*db, Event::Write)));
            weeks.push((world.settle(&node).await.snapshot, world.clock.now()));
            node.lake.maintain().await.unwrap();
            world.clock.advance(7 * DAY);
        }
        world.settle(&node).await;
        node.lake.maintain().await.unwrap();
        node.restart();

        for (snapshot, time) in [0, 3, 8, 40, 84].map(|week| weeks[week]) {
            let expected = match world.clock.now().since(time) > 555 * DAY {
                true => Err(Code::PastRetention),
                false => Ok(()),
            };
            for moment in [Moment::Snapshot(snapshot), Moment::Time(time)] {
                let outcome = check::moment(&node.lake, &world, moment).await;
                assert_eq!(outcome.map_err(|error| error.code), expected, "at {moment}");
            }
        }
        let cut = node.lake.view(None).await.unwrap().cut;
        let all_history = node.lake.scan(scan(cut, Rows::ALL)).try_collect::<Vec<_>>().await;
        assert_eq!(all_history.unwrap_err().code, Code::PastRetention);

        // Their watermarks have outlived retention too.
        sleepers.iter().for_each(|db| world.log(*db, Event::Write));
        let newest = world.settle(&node).await.snapshot;
        check::moment(&node.lake, &world, Moment::Snapshot(newest)).await.unwrap();
    });
}

#[test]
fn p5_a_state_named_by_an_expired_record_is_read_while_the_horizon_moves() {
    run(async {
        let (node, mut world) =
            start(1, |options| options.config.retention = jiff::Span::new().days(10)).await;
        let (idle, busy) = (world.create(), world.create());
        world.log(idle, Event::Write);
        let lsn = world.databases[&idle].log.last().unwrap().record.lsn;
        let mut found = None;
        for day in 0..18 {
            world.log(if day == 14 { idle } else { busy }, Event::Write);
            world.settle(&node).await;
            node.lake.maintain().await.unwrap();
            if day == 14 {
                let moment = Moment::Record { lsn, db: None };
                found = node.lake.database(idle, Some(moment)).await.unwrap();
            }
            world.clock.advance(DAY);
        }
        let found = found.unwrap();
        assert_eq!(found.position().lsn, lsn);
        node.lake.rows(&found, TABLES[0]).try_concat().await.unwrap();
        check::record(&node.lake, &world, idle, lsn).await;
    });
}

#[test]
fn p5_a_long_settled_run_is_cut_as_it_expires() {
    run(async {
        let (mut node, mut world) = start(10, |options| {
            (options.config.shards, options.group_rows) = (1, 1024);
            options.config.retention = jiff::Span::new().days(32);
            options.file_bytes = 64 << 20;
        })
        .await;
        let databases: Vec<_> = (0..2).map(|_| world.create()).collect();
        let (mut snapshots, mut longest) = (Vec::new(), Duration::ZERO);
        for day in 0..44_usize {
            (0..20).for_each(|_| databases.iter().for_each(|db| world.log(*db, Event::Write)));
            snapshots.push(world.settle(&node).await.snapshot);
            node.lake.maintain().await.unwrap();
            for run in
                &manifest(&node).await.lanes.get(&Lane::Log).cloned().unwrap_or_default().runs
            {
                longest = longest.max(run.span.latest.since(run.span.earliest));
                assert!(world.clock.now().since(run.span.earliest) <= 36 * DAY, "on day {day}");
            }
            world.clock.advance(DAY);
        }
        assert!(longest > 10 * DAY);
        node.restart();
        for day in [12, 13, 20] {
            check::moment(&node.lake, &world, Moment::Snapshot(snapshots[day])).await.unwrap();
        }
    });
}

#[test]
fn a_deleted_databases_rows_leave_the_store_once_past_retention() {
    run(async {
        let (node, mut world) = start(2, |o| o.config.retention = jiff::Span::new().days(1)).await;
        let databases: Vec<_> = (0..8).map(|_| world.create()).collect();
        for event in [Event::Write, Event::Delete] {
            (0..30).for_each(|_| databases.iter().for_each(|db| world.log(*db, event.clone())));
            for _ in 0..3 {
                world.settle(&node).await;
                node.lake.maintain().await.unwrap();
                world.clock.advance(DAY);
            }
        }
        let cut = node.lake.view(None).await.unwrap().cut;
        assert_eq!(node.lake.estimate_rows(&scan(cut, Rows::Live)).await, Ok(0));
    });
}

#[test]
fn p6_a_dropped_column_leaves_the_store_once_no_retained_moment_can_show_it() {
    run(async {
        let (node, mut world) = start(2, |options| {
            (options.config.shards, options.config.retention) = (1, jiff::Span::new().days(1));
        })
        .await;
        let mut databases: Vec<_> = (0..8).map(|_| world.create()).collect();
        databases.retain(|db| world.databases[db].log[0].record.app.is_some());
        let columns = |tables: Vec<Table>| -> BTreeSet<_> {
            tables
                .iter()
                .flat_map(|table| table.columns.iter().map(|it| (table.id, it.id)))
                .collect()
        };
        let mut dropped = BTreeSet::new();
        while dropped.is_empty() || world.versions.len() < 6 {
            databases.iter().for_each(|db| world.log(*db, Event::Upgrade));
            (0..20).for_each(|_| databases.iter().for_each(|db| world.log(*db, Event::Write)));
            let before = Version(world.versions.len() as u32);
            world.publish();
            dropped =
                &columns(world.app_tables(before)) - &columns(world.app_tables(before.next()));
        }

        let mut kept = Vec::new();
        for upgrading in [&databases[1..], &databases[..1]] {
            upgrading.iter().for_each(|db| world.log(*db, Event::Upgrade));
            for _ in 0..4 {
                let newest = world.settle(&node).await.snapshot;
                node.lake.maintain().await.unwrap();
                check::moment(&node.lake, &world, Moment::Snapshot(newest)).await.unwrap();
                world.clock.advance(DAY);
            }
            let lanes = manifest(&node).await.lanes;
            kept.push(dropped.iter().any(|(table, column)| {
                let lane = &lanes[&Lane::Table(APP, *table)];
                let mut stored = lane.bases.iter().chain(&lane.runs).flat_map(|run| &run.shreds);
                stored.any(|shred| shred.column == *column)
            }));
        }
        assert_eq!(kept, [true, false], "they stay until the last database has upgraded");
    });
}

/// Starts a scan, compacts and deletes every file that it planned on, and then finishes it.
pub async fn scan_across_compaction() {
    let (mut node, mut world) = start(3, |o| (o.group_rows, o.base_rows) = (8, u64::MAX / 8)).await;
    let databases: Vec<_> = (0..12).map(|_| world.create()).collect();
    // Without new versions there is no base, so each compaction rewrites the one run.
    let mut write_and_compact = async |node: &Node| {
        (0..30).for_each(|_| databases.iter().for_each(|db| world.log(*db, Event::Write)));
        world.settle(node).await;
        node.lake.compact().await.unwrap();
        world.clock.advance(HOUR);
        node.lake.maintain().await.unwrap();
    };
    write_and_compact(&node).await;
    write_and_compact(&node).await;
    let scan = scan(node.lake.view(None).await.unwrap().cut, Rows::ALL);
    let whole = |batches: Vec<_>| arrow::compute::concat_batches(&scan.schema(), &batches).unwrap();
    let expected = whole(node.lake.scan(scan.clone()).try_collect().await.unwrap());

    node.restart();
    let mut straddling = node.lake.scan(scan.clone());
    let mut batches = vec![straddling.try_next().await.unwrap().unwrap()];

    write_and_compact(&node).await;
    node.store.take_counts();
    batches.extend(straddling.try_collect::<Vec<_>>().await.unwrap());
    assert_eq!(whole(batches), expected);
    assert!(node.store.take_counts().misses > 0, "the scan met a file that was gone");
}

#[test]
fn p5_a_scan_outlives_its_files() {
    run(scan_across_compaction());
}

async fn lost_file() {
    let (mut node, mut world) = start(4, |_| {}).await;
    world.act(100);
    let newest = world.settle(&node).await.snapshot;
    let objects = node.store.list_all().await;
    let file = objects.iter().find(|object| object.location.extension() == Some("parquet"));
    node.store.objects.delete(&file.unwrap().location).await.unwrap();
    node.restart();
    let error = check::moment(&node.lake, &world, Moment::Snapshot(newest)).await.unwrap_err();
    assert!(error.code == Code::Unavailable && error.message.contains("missing"), "{error}");
}

#[test]
fn p5_a_lost_file_is_an_error_and_never_a_shorter_answer() {
    run(lost_file());
}

#[test]
fn the_store_ends_up_with_just_the_files_that_head_lists() {
    run(async {
        let (mut node, mut world) = start(5, |_| {}).await;
        for _ in 0..10 {
            world.act(50);
            world.settle(&node).await;
            node.lake.compact().await.unwrap();
        }
        node.restart();
        let stray = ObjectId::new(world.clock.now(), 1).path(Some(ShardId::WHOLE), Kind::Parquet);
        for path in [stray, "iceberg/1.parquet".into()] {
            node.store.objects.put(&path, "".into()).await.unwrap();
        }
        let before = parquet_files(&node).await;
        node.lake.maintain().await.unwrap();
        assert_eq!(parquet_files(&node).await, before);
        for _ in 0..3 {
            world.clock.advance(2 * WRITER_TIME);
            world.settle(&node).await;
            node.lake.maintain().await.unwrap();
        }
        let status = node.lake.status().await.unwrap();
        assert!(before > status.files + 20, "{before} files, of which {} are in use", status.files);
        assert_eq!(parquet_files(&node).await, status.files + 1);
        node.restart();
        check::moment(&node.lake, &world, Moment::Snapshot(status.snapshot)).await.unwrap();
    });
}

#[test]
fn replaced_files_go_when_their_grace_ends_however_often_the_node_is_killed() {
    run(async {
        let (mut node, mut world) = start(5, |_| {}).await;
        for _ in 0..5 {
            world.act(50);
            world.settle(&node).await;
            node.lake.compact().await.unwrap();
        }
        let mut spare = Vec::new();
        for _ in 0..=15 {
            node.restart();
            world.settle(&node).await;
            node.lake.maintain().await.unwrap();
            spare.push(parquet_files(&node).await - node.lake.status().await.unwrap().files);
            world.clock.advance(Duration::from_secs(60));
        }
        // Fresh files go at once. Those of tables wait for Iceberg readers, even behind the fence.
        assert!(spare[0] > spare[1] && spare[1] > 0, "{spare:?}");
        assert_eq!([spare[14], spare[15]], [spare[1], 0], "{spare:?}");
    });
}

/// A node commits a base, and stalls without learning so. Another replaces and deletes that base.
pub async fn stalled_after_a_base() {
    let (mut node, mut world) = start(9, |o| (o.config.shards, o.group_rows) = (1, 1024)).await;
    let db = world.create();
    // So many that no merge joins their run to the next, which would leave no place for the base.
    (0..300).for_each(|_| world.log(db, Event::Write));
    let first = world.settle(&node).await.snapshot;
    world.clock.advance(Duration::from_secs(40));
    node.store.set(|verb, path| match (verb, path.as_ref()) {
        (Verb::Put, HEAD_PATH) => Fate::Slow(Duration::from_secs(2)),
        _ => Fate::Done,
    });
    let old = node.lake.clone();
    let mut stalled = Box::pin(old.maintain());
    while node.store.peek().await.unwrap().totals().base_bytes == 0 {
        assert!(tokio::time::timeout(Duration::from_millis(100), &mut stalled).await.is_err());
    }
    node.store.set(|_, _| Fate::Done);
    node.restart();
    for _ in 0..3 {
        (0..20).for_each(|_| world.log(db, Event::Write));
        world.settle(&node).await;
        world.clock.advance(Duration::from_secs(130));
        node.lake.maintain().await.unwrap();
    }
    // It runs again, until it has changed the manifest or has nothing left to do.
    let manifest = async || node.store.peek().await.unwrap().shards[0].manifest;
    let before = manifest().await;
    while manifest().await == before
        && tokio::time::timeout(Duration::from_millis(1), &mut stalled).await.is_err()
    {}
    drop(stalled);
    node.restart();
    check::moment(&node.lake, &world, Moment::Snapshot(first)).await.unwrap();
}

#[test]
fn p5_a_stalled_compactor_never_brings_back_a_deleted_base() {
    run(stalled_after_a_base());
}

#[test]
fn a_compaction_that_the_horizon_overtakes_starts_again() {
    run(async {
        let (node, mut world) = start(2, |o| o.config.retention = jiff::Span::new().days(1)).await;
        let databases: Vec<_> = (0..8).map(|_| world.create()).collect();
        (0..30).for_each(|_| databases.iter().for_each(|db| world.log(*db, Event::Write)));
        databases[4..].iter().for_each(|db| world.log(*db, Event::Delete));
        world.settle(&node).await;
        node.lake.compact().await.unwrap();
        world.clock.advance(2 * DAY);
        world.settle(&node).await;
        node.store.set(|verb, path| match (verb, path.extension()) {
            (Verb::Get, Some("parquet")) => Fate::Slow(Duration::from_secs(3)),
            _ => Fate::Done,
        });
        let hours_pass = async {
            for _ in 0..30 {
                world.clock.advance(HOUR);
                world.settle(&node).await;
                // It moves the horizon, and then waits for the other compaction.
                _ = tokio::time::timeout(Duration::from_secs(1), node.lake.compact()).await;
            }
        };
        // Paused time doesn't move by itself while a job has a thread.
        let seconds_pass = tokio::spawn(async {
            loop {
                tokio::time::advance(Duration::from_millis(20)).await;
                std::thread::sleep(Duration::from_micros(100));
            }
        });
        tokio::join!(node.lake.compact(), hours_pass).0.unwrap();
        seconds_pass.abort();
        node.store.set(|_, _| Fate::Done);
        let newest = world.settle(&node).await.snapshot;
        check::moment(&node.lake, &world, Moment::Snapshot(newest)).await.unwrap();
    });
}

/// A file is stored, and its writer stalls for `stall` while the sweep runs twice.
pub async fn stalled_writer(stall: Duration) {
    let (mut node, mut world) = start(6, |_| {}).await;
    world.act(100);
    node.store.set(|verb, path| match (verb, path.extension()) {
        (Verb::Put, Some("parquet")) => Fate::Slow(Duration::from_secs(8)),
        _ => Fate::Done,
    });
    let shipment = world.shipment(true);
    let sweep = async {
        tokio::time::sleep(Duration::from_secs(5)).await;
        for _ in 0..3 {
            world.clock.advance(stall / 3);
            node.lake.maintain().await.unwrap();
        }
    };
    let (receipt, ()) = tokio::join!(node.ship(&shipment), sweep);
    world.confirm(&receipt.unwrap());
    assert_eq!(world.is_confirmed(), stall < WRITER_TIME);
    node.store.set(|_, _| Fate::Done);
    let newest = world.settle(&node).await.snapshot;
    node.restart();
    check::moment(&node.lake, &world, Moment::Snapshot(newest)).await.unwrap();
}

#[test]
fn the_sweep_takes_only_the_lakes_own_objects_and_passes_one_that_it_cannot_delete() {
    use object_store::{ObjectStoreExt, path::Path};
    run(async {
        let (node, mut world) = start(6, |options| options.config.shards = 1).await;
        for _ in 0..3 {
            world.act(50);
            world.settle(&node).await;
        }
        let all = async || node.store.list_all().await.into_iter().map(|object| object.location);
        let fresh = all().await.filter(|path| path.extension() == Some("parquet"));
        let fresh: Vec<_> = fresh.collect();
        let (folder, name) = fresh[0].as_ref().rsplit_once('/').unwrap();
        let theirs = [
            format!("{folder}/2024-01.parquet"),
            format!("{folder}/{name}.bak"),
            format!("{folder}/copies/{name}"),
            format!("{}/0-1.csv", tidewater_lake::manifest::SHARED_FOLDER),
            format!("{}/0-notes", tidewater_lake::manifest::STAMP_FOLDER),
        ];
        let theirs = theirs.map(Path::from);
        for path in &theirs {
            node.store.objects.put(path, "theirs".into()).await.unwrap();
        }
        for locked in [&fresh[..1], &[]] {
            *node.store.locked.lock() = locked.into();
            for _ in 0..4 {
                world.clock.advance(DAY);
                world.settle(&node).await;
                node.lake.maintain().await.unwrap();
            }
            let left: Vec<_> = all().await.collect();
            assert!(fresh.len() > 2 && fresh.iter().filter(|it| left.contains(it)).eq(locked));
            assert!(theirs.iter().all(|path| left.contains(path)));
        }
    });
}

#[test]
fn p2_a_stalled_writer_never_commits_a_file_that_the_sweep_took() {
    run(stalled_writer(WRITER_TIME * 9 / 10));
    run(stalled_writer(6 * WRITER_TIME));
}

#[test]
fn p2_an_upgrades_parts_outlast_the_sweep_until_its_record_comes_and_unused_ones_do_not() {
    run(async {
        let (node, mut world) = start(2, |_| {}).await;
        world.has_large_upgrades = true;
        let databases: Vec<_> = (0..8).map(|_| world.create()).collect();
        let before = world.settle(&node).await.snapshot;
        databases.iter().for_each(|db| world.log(*db, Event::Upgrade));
        // The first try of each upgrade came to nothing.
        world.send_parts(&node).await;
        world.parts.clear();
        world.send_parts(&node).await;
        let pass_a_day = async |world: &World| {
            for _ in 0..3 {
                world.clock.advance(DAY / 3);
                node.ship(&Shipment { versions: world.stored_versions.clone(), ..<_>::default() })
                    .await
                    .unwrap();
                node.lake.maintain().await.unwrap();
            }
        };
        pass_a_day(&world).await;
        let after = world.settle(&node).await.snapshot;
        pass_a_day(&world).await;
        for snapshot in [before, after] {
            check::moment(&node.lake, &world, Moment::Snapshot(snapshot)).await.unwrap();
        }
        assert_eq!(parquet_files(&node).await, node.lake.status().await.unwrap().files);
        let objects = node.store.list_all().await;
        assert!(!objects.iter().any(|object| object.location.as_ref().starts_with("pins")));
    });
}

#[test]
fn a_lost_head_never_starts_a_new_lake_over_the_old_files() {
    run(async {
        let (mut node, mut world) = start(7, |_| {}).await;
        world.act(50);
        world.settle(&node).await;
        node.store.objects.delete(&HEAD_PATH.into()).await.unwrap();
        node.restart();
        assert_eq!(node.ship(&world.shipment(true)).await.unwrap_err().code, Code::Unavailable);
        assert_eq!(node.store.peek().await, None);
    });
}

#[test]
fn p5_settled_history_is_read_and_expired_through_the_archive() {
    run(async {
        let (mut node, mut world) = start(8, |options| {
            (options.config.shards, options.group_rows) = (1, 1024);
            options.config.retention = jiff::Span::new().days(30);
        })
        .await;
        let databases: Vec<_> = (0..3).map(|_| world.create()).collect();
        let mut snapshots = Vec::new();
        for _ in 0..40 {
            (0..60).for_each(|_| databases.iter().for_each(|db| world.log(*db, Event::Write)));
            snapshots.push(world.settle(&node).await.snapshot);
            node.lake.maintain().await.unwrap();
            world.clock.advance(DAY);
        }
        let manifest = manifest(&node).await;
        let lane = &manifest.lanes[&Lane::Table(APP, TABLES[0])];
        assert!(lane.archive.is_some() && lane.expired.is_some() && lane.bases.len() == 1);
        node.restart();
        for day in [10, 15, 25, 39] {
            check::moment(&node.lake, &world, Moment::Snapshot(snapshots[day])).await.unwrap();
        }
    });
}

#[test]
fn the_log_outlasts_a_short_retention_only_while_it_has_a_key_that_is_alive() {
    run(async {
        let (node, mut world) = start(1, |options| {
            (options.config.shards, options.config.retention) = (1, jiff::Span::new().hours(1));
        })
        .await;
        let db = world.create();
        world.log(db, Event::Write);
        let key = UsedKey { hash: [7; 16], expires: world.clock.now().plus(DAY) };
        let record = &mut world.databases.get_mut(&db).unwrap().log.last_mut().unwrap().record;
        record.changes = record.changes.clone().with_used_keys(&[key]);
        let keyed = world.settle(&node).await.snapshot;
        for hours in 0..30 {
            world.act(10);
            world.log(db, Event::Write);
            let newest = world.settle(&node).await.snapshot;
            node.lake.maintain().await.unwrap();
            check::moment(&node.lake, &world, Moment::Snapshot(newest)).await.unwrap();
            let database = node.lake.database(db, None).await.unwrap().unwrap();
            let keys = node.lake.used_keys(&database).try_concat().await.unwrap();
            assert_eq!(keys, Vec::from_iter((hours < 24).then_some(key)), "after {hours} hours");
            world.clock.advance(HOUR);
        }
        assert!(manifest(&node).await.lanes[&Lane::Log].expired.unwrap().snapshot > keyed);
    });
}
