//! Quiet tables share files until they are worth their own.

use crate::histories::start;
use crate::long_jobs::manifest;
use crate::support::store::{Fate, Verb};
use crate::support::{DAY, HOUR};
use crate::{check, run};
use object_store::ObjectStoreExt;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use tidewater_lake::manifest::Kind;
use tidewater_model::{Moment, ShardId};

#[test]
fn quiet_tables_share_a_few_files_for_days_and_every_moment_keeps_its_answer() {
    run(async {
        let (node, mut world) = start(1, |it| (it.config.shards, it.quiet_rows) = (1, 300)).await;
        let (mut moments, mut most_layers) = (Vec::new(), 0);
        for round in 0..60 {
            world.act(if round % 20 == 10 { 150 } else { 10 });
            moments.push(Moment::Snapshot(world.settle(&node).await.snapshot));
            world.clock.advance(HOUR);
            node.lake.maintain().await.unwrap();
            most_layers = most_layers.max(manifest(&node).await.layers.len());
            assert!(round >= 10 || node.lake.status().await.unwrap().files <= 3);
            if round % 4 == 3 {
                check::moment(&node.lake, &world, moments[round]).await.unwrap();
                check::moment(&node.lake, &world, moments[round / 2]).await.unwrap();
            }
        }
        assert!((3..=6).contains(&most_layers), "{most_layers}");
        assert!(!manifest(&node).await.lanes.is_empty(), "no table has outgrown the layers");

        world.clock.advance(18 * DAY);
        node.lake.maintain().await.unwrap();
        assert!(manifest(&node).await.layers.is_empty(), "rows in layers would never expire");
        check::moment(&node.lake, &world, moments[59]).await.unwrap();
    });
}

#[test]
fn the_merges_of_many_tables_share_a_commit() {
    run(async {
        let (node, mut world) = start(1, |it| {
            (it.config.shards, it.quiet_rows, it.base_rows, it.archive_runs) = (1, 0, 1 << 20, 999)
        })
        .await;
        let databases = [(); 8].map(|()| world.create());
        let manifests = Arc::new(AtomicUsize::new(0));
        let counted = manifests.clone();
        node.store.set(move |verb, path| {
            let is_shards =
                path.as_ref().starts_with("shards/") && path.extension() == Some("manifest");
            counted.fetch_add(usize::from(verb == Verb::Put && is_shards), Relaxed);
            Default::default()
        });
        for _ in 0..8 {
            for db in databases.repeat(6) {
                world.log(db, tidewater_model::record::Event::Write);
            }
            world.settle(&node).await;
            world.clock.advance(HOUR);
            node.lake.maintain().await.unwrap();
        }
        let lanes = manifest(&node).await.lanes;
        assert!(lanes.values().filter(|lane| lane.runs.len() == 1).count() >= 5);
        assert_eq!(manifests.load(Relaxed), 8 + 1);
    });
}

#[test]
fn shredding_goes_on_beside_a_damaged_shared_file_and_loses_nothing() {
    shred_beside_a_damaged_shared_file(u64::MAX);
}

#[test]
fn tables_too_large_for_memory_are_shredded_beside_a_damaged_shared_file() {
    shred_beside_a_damaged_shared_file(5);
}

fn shred_beside_a_damaged_shared_file(held_rows: u64) {
    run(async {
        let (node, mut world) = start(1, |it| {
            it.held_rows = it.held_rows.min(held_rows);
            (it.config.shards, it.quiet_rows, it.config.cache) = (1, 300, Default::default())
        })
        .await;
        world.act(10);
        world.settle(&node).await;
        world.clock.advance(HOUR);
        node.lake.maintain().await.unwrap();
        let file = manifest(&node).await.layers[0][0].file.id;
        let path = file.path(ShardId::all(1).next(), Kind::Parquet);
        let sound = node.store.objects.get(&path).await.unwrap().bytes().await.unwrap();
        let damaged = Vec::from_iter(sound.iter().map(|it| it ^ 1));
        node.store.objects.put(&path, damaged.into()).await.unwrap();

        let mut moments = Vec::new();
        for round in 0..4 {
            world.act(40);
            moments.push(Moment::Snapshot(world.settle(&node).await.snapshot));
            world.clock.advance(10 * DAY);
            // The first job is what finds the damage.
            let failure = node.lake.maintain().await.err();
            assert!(failure.iter().all(|it| it.message.contains(path.as_ref())), "{failure:?}");
            // Streamed tables have runs, and a base of those needs the damaged part of the log.
            assert!(failure.is_some() == (round == 0) || held_rows < u64::MAX, "{round}");
            let delay = node.lake.shredding_delay().await.unwrap();
            assert_eq!(delay.is_some_and(|it| it.message.contains(path.as_ref())), round == 0);
        }
        assert!(check::moment(&node.lake, &world, moments[3]).await.is_err());

        node.store.objects.put(&path, sound.into()).await.unwrap();
        for _ in 0..2 {
            for moment in &moments {
                check::moment(&node.lake, &world, *moment).await.unwrap();
            }
            node.lake.maintain().await.unwrap();
        }
        assert!(manifest(&node).await.layers.is_empty());
    });
}

#[test]
fn a_job_that_the_store_has_no_room_for_leaves_no_file() {
    run(async {
        let (node, mut world) = start(1, |it| (it.config.shards, it.quiet_rows) = (1, 0)).await;
        world.act(100);
        let moment = Moment::Snapshot(world.settle(&node).await.snapshot);
        world.clock.advance(HOUR);
        let files = async || {
            let all = node.store.list_all().await.into_iter().map(|it| it.location);
            Vec::from_iter(all.filter(|it| it.as_ref().starts_with("shards/")))
        };
        let before = files().await;
        for room in 0.. {
            let mut puts = 0;
            node.store.set(move |verb, path| {
                let counts = verb == Verb::Put && path.as_ref().starts_with("shards/");
                puts += usize::from(counts);
                if counts && puts > room { Fate::Refused } else { Fate::Done }
            });
            let failed = node.lake.maintain().await.is_err();
            if node.lake.shredding_delay().await.unwrap().is_none() {
                assert!(room > 2, "the job has only {room} objects");
                break;
            }
            assert!(failed && files().await == before, "with room for {room}");
        }
        check::moment(&node.lake, &world, moment).await.unwrap();
    });
}
