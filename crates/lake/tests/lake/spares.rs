//! A fresh or shared file that is lost, or damaged beyond its parity, stops nothing.

use crate::damage::toggle_damage;
use crate::histories::start;
use crate::long_jobs::manifest;
use crate::support::store::{Fate, Verb};
use crate::support::{HOUR, Node};
use crate::world::World;
use crate::{check, run};
use object_store::ObjectStoreExt;
use object_store::path::Path;
use std::time::Duration;
use tidewater_lake::Rows;
use tidewater_lake::manifest::{Kind, ShardManifest, Stored};
use tidewater_model::updates::ClusterVersion;
use tidewater_model::{Moment, ShardId};

async fn quiet_lake() -> (Node, World, Moment) {
    quiet_lake_of(1, ClusterVersion(4)).await
}

async fn quiet_lake_of(shards: u32, version: ClusterVersion) -> (Node, World, Moment) {
    let (node, mut world) =
        start(1, |it| (it.config.shards, it.quiet_rows) = (shards, 10_000)).await;
    node.lake.finalize(version).await.unwrap();
    world.act(100);
    let moment = Moment::Snapshot(world.settle(&node).await.snapshot);
    (node, world, moment)
}

async fn files(node: &Node) -> Vec<Path> {
    let all = node.store.list_all().await.into_iter().map(|it| it.location);
    all.filter(|path| path.extension() == Some("parquet")).collect()
}

pub async fn early_spares(node: &Node) -> Vec<Path> {
    let all = node.store.list_all().await.into_iter().map(|it| it.location);
    all.filter(|path| path.prefix_matches(&"spares".into())).collect()
}

/// Returns the shared files, once they are old enough to have spares.
async fn share_and_spare(node: &Node, world: &mut World) -> Vec<Path> {
    for _ in 0..3 {
        world.clock.advance(HOUR);
        world.settle(node).await;
        node.lake.maintain().await.unwrap();
    }
    let shared = manifest(node).await.layers.concat();
    shared.iter().map(|it| it.file.id.path(Some(ShardId::WHOLE), Kind::Parquet)).collect()
}

async fn ruin(node: &Node, path: &Path, is_lost: bool) {
    match is_lost {
        true => node.store.objects.delete(path).await.unwrap(),
        false => toggle_damage(node, path).await,
    }
}

/// Ingest, reads and shredding, which Iceberg and erasures wait for.
async fn check_all_goes_on(node: &Node, world: &mut World, past: Moment) {
    world.act(50);
    let snapshot = world.settle(node).await.snapshot;
    world.clock.advance(Duration::from_secs(40));
    node.lake.maintain().await.unwrap();
    assert!(node.lake.shredded_view().await.unwrap().cut.snapshot >= snapshot);
    for moment in [past, Moment::Snapshot(snapshot)] {
        check::moment(&node.lake, world, moment).await.unwrap();
    }
}

#[test]
fn a_fresh_file_is_shredded_from_its_writers_memory() {
    for is_lost in [false, true] {
        run(async {
            let (node, mut world, past) = quiet_lake().await;
            for path in files(&node).await {
                ruin(&node, &path, is_lost).await;
            }
            check_all_goes_on(&node, &mut world, past).await;
        });
    }
}

#[test]
fn a_node_restarts_beside_a_ruined_shared_file_and_its_spare_goes_with_it() {
    for is_lost in [false, true] {
        run(async {
            let (mut node, mut world, past) = quiet_lake().await;
            let (paths, with_spares) =
                (share_and_spare(&node, &mut world).await, files(&node).await);
            assert_eq!((paths.len(), with_spares.len()), (1, 2));
            ruin(&node, &paths[0], is_lost).await;
            node.restart();
            check_all_goes_on(&node, &mut world, past).await;
            assert_eq!(node.lake.status().await.unwrap().damaged, [paths[0].to_string()]);

            node.lake.compact().await.unwrap();
            world.clock.advance(HOUR);
            node.lake.maintain().await.unwrap();
            assert!(files(&node).await.iter().all(|path| !with_spares.contains(path)));
            check::moment(&node.lake, &world, past).await.unwrap();
        });
    }
}

#[test]
fn rows_that_were_picked_before_their_file_was_lost_are_read_from_its_spare() {
    run(async {
        let (mut node, mut world, _) = quiet_lake().await;
        let path = share_and_spare(&node, &mut world).await.remove(0);
        let scan = crate::retention::scan(node.lake.view(None).await.unwrap().cut, Rows::Live);
        let picked = node.lake.pick(&scan).await.unwrap().remove(0);
        let group = (0..picked.row_groups.len()).find(|it| picked.rows_in(*it) > 0).unwrap();
        let rows = node.lake.read_picked(&scan, &picked, group).await.unwrap().unwrap();

        ruin(&node, &path, true).await;
        node.restart();
        assert_eq!(node.lake.read_picked(&scan, &picked, group).await, Ok(Some(rows)));
        assert_eq!(node.lake.status().await.unwrap().damaged, [path.to_string()]);

        for spare in files(&node).await {
            ruin(&node, &spare, true).await;
        }
        node.restart();
        let refusal = node.lake.read_picked(&scan, &picked, group).await.unwrap_err();
        assert!(refusal.message.contains(&format!("{path} is missing")), "{refusal}");
    });
}

#[test]
fn a_node_restarts_beside_ruined_files_that_are_seconds_old() {
    for (shards, is_lost, is_shredded) in
        [(1, false, false), (4, false, false), (4, true, false), (1, false, true), (4, true, true)]
    {
        run(async {
            let (mut node, mut world, past) = quiet_lake_of(shards, ClusterVersion(5)).await;
            if is_shredded {
                world.clock.advance(Duration::from_secs(40));
                node.lake.maintain().await.unwrap();
            }
            for path in files(&node).await {
                ruin(&node, &path, is_lost).await;
            }
            node.restart();
            check_all_goes_on(&node, &mut world, past).await;

            world.clock.advance(HOUR);
            node.lake.compact().await.unwrap();
            node.lake.maintain().await.unwrap();
            assert_eq!(early_spares(&node).await, []);
            check::moment(&node.lake, &world, past).await.unwrap();
        });
    }
}

#[test]
fn the_parts_of_a_large_upgrade_have_spares() {
    run(async {
        let (mut node, mut world, past) = quiet_lake_of(1, ClusterVersion(5)).await;
        world.has_large_upgrades = true;
        world.publish();
        world.act(100);
        world.send_parts(&node).await;
        world.settle(&node).await;
        assert!(node.store.peek().await.unwrap().shards[0].fresh.iter().any(|it| it.is_part()));
        for path in files(&node).await {
            ruin(&node, &path, false).await;
        }
        node.restart();
        check_all_goes_on(&node, &mut world, past).await;
    });
}

#[test]
fn a_shared_file_that_the_store_fails_to_give_is_read_from_its_spare() {
    run(async {
        let (mut node, mut world, past) = quiet_lake().await;
        let path = share_and_spare(&node, &mut world).await.remove(0);
        let refused = path.clone();
        node.store.set(move |verb, path| match verb == Verb::Get && *path == refused {
            true => Fate::Refused,
            false => Fate::Done,
        });
        node.restart();
        check::moment(&node.lake, &world, past).await.unwrap();
        assert_eq!(node.lake.status().await.unwrap().damaged, [path.to_string()]);

        node.store.set(|_, _| Fate::Done);
        node.lake.recheck_damage().await;
        assert!(node.lake.status().await.unwrap().damaged.is_empty());
    });
}

#[test]
fn any_number_of_lost_shared_files_are_read_from_their_spares() {
    run(async {
        let (mut node, mut world, _) = quiet_lake_of(64, ClusterVersion(4)).await;
        (0..200).for_each(|_| _ = world.create());
        let past = Moment::Snapshot(world.settle(&node).await.snapshot);
        for _ in 0..2 {
            world.clock.advance(Duration::from_secs(70));
            node.lake.maintain().await.unwrap();
        }
        let (head, mut lost) = (node.store.peek().await.unwrap(), 0);
        for (shard, state) in head.shard_ids().zip(&head.shards) {
            let Some(id) = state.manifest else { continue };
            let bytes = node.store.objects.get(&id.path(Some(shard), Kind::Manifest)).await;
            let manifest = ShardManifest::decode(&bytes.unwrap().bytes().await.unwrap()).unwrap();
            for shared in manifest.layers.concat() {
                ruin(&node, &shared.file.id.path(Some(shard), Kind::Parquet), true).await;
                lost += 1;
            }
        }
        assert!(lost > 32, "only {lost} files were lost");
        node.restart();
        check::moment(&node.lake, &world, past).await.unwrap();
    });
}
