//! A round's fresh files share one object, which stays until no shard has needed it for a grace.

use crate::backups::flaws;
use crate::histories::{log_a_megabyte, start};
use crate::retention::scan;
use crate::support::store::{Fate, Verb};
use crate::support::{HOUR, Node};
use crate::{check, run};
use futures::TryStreamExt;
use std::time::Duration;
use tidewater_lake::manifest::BUNDLE_FOLDER;
use tidewater_lake::{Depth, Rows};
use tidewater_model::{Moment, TableId};

async fn bundles(node: &Node) -> usize {
    let all = node.store.list_all().await;
    all.iter().filter(|it| it.location.as_ref().starts_with(BUNDLE_FOLDER)).count()
}

#[test]
fn a_round_takes_one_put_for_all_of_its_shards_and_one_for_head() {
    run(async {
        let (mut node, mut world) = start(1, |options| options.config.shards = 64).await;
        (0..200).for_each(|_| _ = world.create());
        node.store.take_counts();
        let snapshot = world.ship(&node, true).await.snapshot;
        assert_eq!((node.store.take_counts().puts, bundles(&node).await), (2, 1));
        node.restart();
        check::moment(&node.lake, &world, Moment::Snapshot(snapshot)).await.unwrap();
    });
}

#[test]
fn a_file_that_is_too_large_to_fetch_whole_is_read_from_the_middle_of_a_bundle() {
    run(async {
        let (node, mut world) = start(1, |options| options.config.shards = 4).await;
        (0..6).for_each(|_| log_a_megabyte(&mut world));
        world.settle(&node).await;
        assert_eq!(bundles(&node).await, 1);
        assert_eq!(flaws(&node, Depth::Checksums).await, [[], []]);
        let read = async || {
            let mut rows = Vec::new();
            for db in world.databases.keys() {
                let state = node.lake.database(*db, None).await.unwrap().unwrap();
                rows.extend(node.lake.rows(&state, TableId::FIRST_OWN).try_concat().await.unwrap());
            }
            Vec::from_iter(rows.iter().map(|row| format!("{row:?}")))
        };
        let fresh = read().await;
        node.lake.compact().await.unwrap();
        assert!(fresh.len() >= 6 && fresh == read().await);
    });
}

/// The second shard can't shred its file of a bundle until long after the first has.
pub async fn one_shard_is_late() {
    let (mut node, mut world) = start(1, |_| {}).await;
    (0..12).for_each(|_| _ = world.create());
    world.act(100);
    let snapshot = Moment::Snapshot(world.settle(&node).await.snapshot);
    assert_eq!(bundles(&node).await, 1);
    node.store.set(|verb, path| {
        match verb == Verb::Put && path.as_ref().starts_with("shards/1/") {
            true => Fate::Refused,
            false => Fate::Done,
        }
    });
    // The first shard's work goes on after the call has failed.
    node.lake.compact().await.unwrap_err();
    tokio::time::sleep(Duration::from_secs(60)).await;
    assert!(node.store.peek().await.unwrap().shards[0].fresh.is_empty());
    world.clock.advance(HOUR);
    node.store.set(|_, _| Fate::Done);
    for (seconds, left) in [(0, 1), (20, 1), (11, 0)] {
        world.clock.advance(Duration::from_secs(seconds));
        node.restart();
        world.settle(&node).await;
        node.lake.maintain().await.unwrap();
        assert_eq!(bundles(&node).await, left, "after {seconds} s more");
        check::moment(&node.lake, &world, snapshot).await.unwrap();
    }
}

#[test]
fn a_bundles_grace_runs_from_when_the_last_shard_has_shredded_it() {
    run(one_shard_is_late());
}

#[test]
fn a_pick_across_shards_tells_the_files_of_one_bundle_apart() {
    run(async {
        let (node, mut world) = start(1, |options| options.config.shards = 4).await;
        (0..24).for_each(|_| _ = world.create());
        world.act(300);
        world.settle(&node).await;
        let scan = scan(node.lake.view(None).await.unwrap().cut, Rows::Live);
        let batches: Vec<_> = node.lake.scan(scan.clone()).try_collect().await.unwrap();
        let files = node.lake.pick(&scan).await.unwrap();
        assert!(files.iter().filter(|it| it.path == files[0].path).count() > 1);
        assert_eq!(
            files.iter().map(|it| it.keep.count_set_bits()).sum::<usize>(),
            batches.iter().map(|it| it.num_rows()).sum::<usize>()
        );
    });
}

#[test]
fn shipments_that_come_within_a_second_of_a_slow_round_share_the_next() {
    run(async {
        let (node, mut world) = start(1, |_| {}).await;
        node.store.set(|verb, path| {
            match verb == Verb::Put && path.extension() == Some("parquet") {
                true => Fate::Slow(Duration::from_secs(7)),
                false => Fate::Done,
            }
        });
        world.create();
        world.ship(&node, true).await;
        let [first, second] = [(); 2].map(|()| {
            world.create();
            world.shipment(true)
        });
        let later = async {
            tokio::time::sleep(Duration::from_secs(1)).await;
            node.ship(&second).await
        };
        let (first, second) = futures::join!(node.ship(&first), later);
        assert_eq!(first.unwrap().snapshot, second.unwrap().snapshot);
    });
}
