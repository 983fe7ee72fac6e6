//! Quiet tables share files until they are worth their own.

use crate::histories::start;
use crate::long_jobs::manifest;
use crate::support::store::Verb;
use crate::support::{DAY, HOUR};
use crate::{check, run};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use tidewater_model::Moment;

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
