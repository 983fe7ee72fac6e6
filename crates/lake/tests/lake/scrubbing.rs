//! Damage that no reader comes across is found within one period, and stays listed until it is mended.

use crate::histories::start;
use crate::run;
use crate::support::{DAY, HOUR, Node};
use crate::world::World;
use object_store::ObjectStoreExt;
use object_store::path::Path;
use parking_lot::Mutex;
use std::collections::BTreeSet;
use std::sync::Arc;
use tidewater_lake::{Depth, check_copy};

async fn lake_with_history() -> (Node, World) {
    let (node, mut world) = start(1, |_| {}).await;
    for _ in 0..8 {
        world.act(100);
        world.settle(&node).await;
        world.clock.advance(HOUR);
        node.lake.compact().await.unwrap();
    }
    while world.settle(&node).await.snapshot.0 <= 257 {
        world.act(1);
    }
    node.lake.scrub().await.unwrap();
    (node, world)
}

/// All but `head`.
async fn objects_read(node: &Node, by: impl Future<Output = ()>) -> BTreeSet<Path> {
    let read = Arc::new(Mutex::new(BTreeSet::new()));
    let noted = read.clone();
    node.store.set(move |_, path| {
        noted.lock().extend((path.as_ref() != "head").then(|| path.clone()));
        Default::default()
    });
    by.await;
    read.lock().clone()
}

async fn objects_in_use(node: &Node) -> BTreeSet<Path> {
    let check = async { drop(check_copy(node.store.clone(), Depth::Checksums).await.unwrap()) };
    objects_read(node, check).await
}

#[test]
fn every_object_is_checked_within_a_week_however_often_the_node_restarts() {
    run(async {
        let (mut node, mut world) = lake_with_history().await;
        let (all, mut checked) = (objects_in_use(&node).await, BTreeSet::new());
        for _ in 0..7 {
            node.restart();
            // A node reads fresh files as it takes up its shards, which must not count as scrubbing.
            world.settle(&node).await;
            world.clock.advance(DAY);
            assert!(node.lake.status().await.unwrap().scrub_lag_seconds > 23 * HOUR.as_secs());
            let read = objects_read(&node, async { node.lake.scrub().await.unwrap() }).await;
            assert!(read.len() < all.len() / 2, "{} of {} in a day", read.len(), all.len());
            assert_eq!(node.lake.status().await.unwrap().scrub_lag_seconds, 0);
            checked.extend(read);
        }
        assert_eq!(Vec::from_iter(all.difference(&checked)), Vec::<&Path>::new());
    });
}

#[test]
fn damage_that_scrubbing_finds_is_listed_across_restarts_until_it_is_mended() {
    run(async {
        let (mut node, world) = lake_with_history().await;
        let all = objects_in_use(&node).await;
        let files = Vec::from_iter(all.iter().filter(|it| it.extension() == Some("parquet")));
        let (hurt, objects) = ([files[0], files[files.len() - 1]], node.store.objects.clone());
        let mut sound = Vec::new();
        for path in hurt {
            sound.push(objects.get(path).await.unwrap().bytes().await.unwrap());
        }
        objects
            .put(hurt[0], Vec::from_iter(sound[0].iter().map(|it| it ^ 1)).into())
            .await
            .unwrap();
        objects.delete(hurt[1]).await.unwrap();

        world.clock.advance(7 * DAY);
        for _ in 0..2 {
            assert!(node.lake.status().await.unwrap().damaged.is_empty());
            node.lake.scrub().await.unwrap();
            assert_eq!(node.lake.status().await.unwrap().damaged, hurt.map(Path::to_string));
            node.restart();
        }

        for (path, bytes) in hurt.into_iter().zip(sound) {
            objects.put(path, bytes.into()).await.unwrap();
        }
        world.clock.advance(HOUR);
        node.lake.status().await.unwrap();
        node.lake.scrub().await.unwrap();
        assert!(node.lake.status().await.unwrap().damaged.is_empty());
        assert_eq!(node.store.peek().await.unwrap().scrub.suspects, []);
    });
}

#[test]
fn scrubbing_goes_on_past_a_damaged_manifest_and_past_more_damage_than_it_lists() {
    for (extension, least) in [("manifest", 1), ("parquet", 33)] {
        run(async {
            let (mut node, mut world) = lake_with_history().await;
            let is_hurt =
                |it: &Path| it.as_ref().starts_with("shards/") && it.extension() == Some(extension);
            let hurt = Vec::from_iter(objects_in_use(&node).await.into_iter().filter(is_hurt));
            assert!(hurt.len() >= least, "{}", hurt.len());
            node.restart();
            world.settle(&node).await;
            for path in &hurt {
                node.store.objects.put(path, "damaged".into()).await.unwrap();
            }
            world.clock.advance(7 * DAY);
            node.lake.scrub().await.unwrap();
            let status = node.lake.status().await.unwrap();
            assert_eq!(status.scrub_lag_seconds, 0);
            assert!(status.damaged.len() >= least.min(32));
        });
    }
}
