//! A copy of the bucket whose `head` is older than the rest.

use crate::histories::start;
use crate::retention::{manifest, parquet_files};
use crate::support::{HOUR, Node};
use crate::world::World;
use crate::{check, run};
use object_store::ObjectStoreExt;
use object_store::path::Path;
use std::collections::BTreeSet;
use std::time::Duration;
use tidewater_lake::manifest::{HEAD_PATH, Kind};
use tidewater_lake::{Depth, check_copy};
use tidewater_model::Moment;
use tidewater_model::config::LakeConfig;

const MINUTE: Duration = Duration::from_secs(60);

async fn start_with_default_grace() -> (Node, World) {
    let grace = LakeConfig::default().grace_seconds;
    start(3, |o| (o.config.grace_seconds, o.config.shards) = (grace, 1)).await
}

/// Writes, releases and compacts, a minute at a time.
async fn work(node: &Node, world: &mut World, minutes: u32) {
    for minute in 0..minutes {
        if minute % 20 == 0 {
            world.publish();
        }
        for _ in 0..3 {
            world.act(4);
            world.settle(node).await;
        }
        world.clock.advance(MINUTE);
        node.lake.maintain().await.unwrap();
    }
}

/// The objects that are missing, and those that are damaged.
pub async fn flaws(node: &Node, depth: Depth) -> [Vec<Path>; 2] {
    let copy = check_copy(node.store.objects.clone(), depth).await.unwrap();
    [copy.missing, copy.damaged]
}

#[test]
fn a_head_that_is_an_hour_old_still_has_all_that_it_names() {
    run(async {
        let (mut node, mut world) = start_with_default_grace().await;
        work(&node, &mut world, 12).await;
        let snapshot = world.settle(&node).await.snapshot;
        let objects = node.store.objects.clone();
        let head = objects.get(&HEAD_PATH.into()).await.unwrap().bytes().await.unwrap();
        work(&node, &mut world, 60).await;

        node.lake.stop();
        objects.put(&HEAD_PATH.into(), head.into()).await.unwrap();
        assert_eq!(flaws(&node, Depth::Checksums).await, [[], []]);
        node.restart();
        check::moment(&node.lake, &world, Moment::Snapshot(snapshot)).await.unwrap();
    });
}

#[test]
fn a_long_grace_leaves_manifests_short_and_nothing_behind() {
    run(async {
        let (node, mut world) = start_with_default_grace().await;
        work(&node, &mut world, 70).await;
        let replaced = manifest(&node).await.replaced;
        assert!(replaced.iter().any(|it| it.kind == Kind::Listing));
        assert!(replaced.len() < 300, "{}", replaced.len());
        for _ in 0..4 {
            world.clock.advance(2 * HOUR);
            world.settle(&node).await;
            node.lake.maintain().await.unwrap();
        }
        assert_eq!(parquet_files(&node).await, node.lake.status().await.unwrap().files);
        let all = node.store.list_all().await;
        let shared = all.iter().filter(|it| it.location.as_ref().starts_with("shared/"));
        assert_eq!(shared.count(), 2, "the directory of apps, and one index");
    });
}

#[test]
fn a_check_of_a_copy_names_each_kind_of_object_that_is_missing_or_damaged() {
    run(async {
        let (mut node, mut world) = start(3, |o| o.config.grace_seconds = 0).await;
        for _ in 0..3 {
            work(&node, &mut world, 1).await;
            node.restart();
        }
        // Until all that was replaced has been deleted.
        for _ in 0..4 {
            world.settle(&node).await;
            world.clock.advance(HOUR);
            node.lake.maintain().await.unwrap();
        }
        node.lake.stop();
        let objects = node.store.objects.clone();
        assert_eq!(flaws(&node, Depth::Checksums).await, [[], []]);
        let all = node.store.list_all().await.into_iter().map(|object| object.location);
        let mut kinds = BTreeSet::new();
        for path in all.filter(|path| path.as_ref() != HEAD_PATH) {
            let bytes = objects.get(&path).await.unwrap().bytes().await.unwrap();
            objects.delete(&path).await.unwrap();
            assert_eq!(flaws(&node, Depth::Sizes).await, [vec![path.clone()], vec![]]);

            objects.put(&path, bytes.slice(..bytes.len() - 1).into()).await.unwrap();
            assert_eq!(flaws(&node, Depth::Sizes).await, [vec![], vec![path.clone()]]);
            for at in [0, bytes.len() / 2, bytes.len() - 1] {
                let mut changed = bytes.to_vec();
                changed[at] ^= 1;
                objects.put(&path, changed.into()).await.unwrap();
                assert_eq!(flaws(&node, Depth::Checksums).await, [vec![], vec![path.clone()]]);
            }
            kinds.insert(path.parts().next().unwrap().as_ref().to_string());
            objects.put(&path, bytes.into()).await.unwrap();
        }
        assert_eq!(Vec::from_iter(kinds), ["apps", "shards", "shared", "stamps"]);
    });
}
