//! Long jobs go in steps, which outlive their node and are shared with other nodes.

use crate::histories::{start, tiny};
use crate::support::store::{Fate, Verb};
use crate::support::{Clock, HOUR, Node, nodes};
use crate::world::World;
use crate::{check, run};
use object_store::ObjectStoreExt;
use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;
use tidewater_lake::Options;
use tidewater_lake::manifest::{Kind, ObjectId, ShardManifest, Stored, Underway};
use tidewater_model::record::Event;
use tidewater_model::{DbId, Moment};

fn in_small_steps(options: &mut Options) {
    (options.config.shards, options.long_job_rows, options.file_bytes) = (1, 60, 1 << 20);
    options.archive_runs = usize::MAX;
}

fn write_everywhere(world: &mut World) {
    let databases: Vec<_> = (0..30).map(|_| world.create()).collect();
    (0..30).for_each(|_| databases.iter().for_each(|db| world.log(*db, Event::Write)));
}

pub async fn manifest(node: &Node) -> ShardManifest {
    let id = node.store.peek().await.unwrap().shards[0].manifest.unwrap();
    let path = id.path(Some(DbId(0).shard(1)), Kind::Manifest);
    let bytes = node.store.objects.get(&path).await.unwrap().bytes().await.unwrap();
    ShardManifest::decode(&bytes).unwrap()
}

/// The files of any stored manifest's runs and bases. The newest may have replaced some already.
async fn ever_readable(node: &Node) -> BTreeSet<ObjectId> {
    let mut files = BTreeSet::new();
    for object in node.store.list_all().await {
        let bytes = node.store.objects.get(&object.location).await.unwrap().bytes().await.unwrap();
        for lane in ShardManifest::decode(&bytes).unwrap_or_default().lanes.into_values() {
            let runs = lane.bases.into_iter().chain(lane.runs);
            files.extend(runs.flat_map(|run| run.files).map(|file| file.id));
        }
    }
    files
}

fn jobs(manifest: &ShardManifest) -> impl Iterator<Item = &Underway> {
    manifest.lanes.values().flat_map(|lane| &lane.underway)
}

#[test]
fn a_long_job_goes_on_after_a_restart_with_the_steps_that_it_had_done() {
    run(async {
        let (mut node, mut world) = start(1, in_small_steps).await;
        write_everywhere(&mut world);
        let before = Moment::Snapshot(world.settle(&node).await.snapshot);
        world.clock.advance(HOUR);
        let mut puts = 0;
        node.store.set(move |verb, path| {
            let is_file = verb == Verb::Put && path.extension() == Some("parquet");
            puts += usize::from(is_file);
            if is_file && puts > 16 { Fate::Refused } else { Fate::Done }
        });
        node.lake.compact().await.unwrap_err();
        let halfway = manifest(&node).await;
        assert!(jobs(&halfway).all(|job| job.steps_left().count() > 0));
        let done: BTreeSet<ObjectId> =
            jobs(&halfway).flat_map(Underway::files).map(|file| file.id).collect();
        assert!(!done.is_empty());

        // The steps outlast the fence and the sweep, and a release comes between them.
        node.restart();
        world.clock.advance(HOUR);
        (0..3).for_each(|_| world.publish());
        world.settle(&node).await;
        drop(node.lake.maintain().await);
        check::moment(&node.lake, &world, before).await.unwrap();
        node.restart();
        node.store.set(|_, _| Fate::Done);
        node.lake.maintain().await.unwrap();
        while jobs(&manifest(&node).await).next().is_some() {
            tokio::time::sleep(Duration::from_secs(1)).await;
        }
        assert!(done.is_subset(&ever_readable(&node).await), "a step was done twice");
        for moment in [before, Moment::Snapshot(world.settle(&node).await.snapshot)] {
            check::moment(&node.lake, &world, moment).await.unwrap();
        }
    });
}

/// Gives how many files the node that has no shard tried to put.
async fn compact_beside_a_node_whose_puts_are(fate: Fate) -> usize {
    let clock = Clock::default();
    let mut options: Options = tiny(&clock);
    in_small_steps(&mut options);
    options.long_job_rows = 400;
    let (both, mut world) = (nodes(2, &Arc::default(), &options).await, World::new(1, &clock));
    let receipt = both[0].land(&Default::default()).await;
    let place = receipt.ingesters[0].0 as usize - 1;
    let (owner, other) = (&both[place], &both[1 - place]);
    write_everywhere(&mut world);
    let moment = Moment::Time(world.clock.now());
    world.settle(owner).await;
    let puts = Arc::new(AtomicUsize::new(0));
    let counted = puts.clone();
    other.store.set(move |verb, path| match (verb, path.extension()) {
        (Verb::Put, Some("parquet")) => (counted.fetch_add(1, Relaxed), fate).1,
        _ => Fate::Done,
    });
    owner.lake.compact().await.unwrap();
    assert!(owner.lake.status().await.unwrap().base_bytes > 0);
    assert_eq!(jobs(&manifest(owner).await).count(), 0);
    check::moment(&owner.lake, &world, moment).await.unwrap();
    puts.load(Relaxed)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_node_with_no_shard_takes_steps_of_another_nodes_job() {
    assert!(compact_beside_a_node_whose_puts_are(Fate::Done).await > 1);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_steps_that_another_node_fails_at_are_done_at_home() {
    assert!(compact_beside_a_node_whose_puts_are(Fate::Refused).await > 0);
}
