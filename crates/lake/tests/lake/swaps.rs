//! A store that is swapped or emptied under a running lake.

use crate::histories::start;
use crate::support::Node;
use crate::support::store::{Fate, Verb};
use crate::{check, run};
use object_store::ObjectStoreExt;
use object_store::path::Path;
use std::collections::BTreeSet;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;
use tidewater_lake::manifest::{HEAD_PATH, Head, Stored};
use tidewater_model::Moment;
use tidewater_model::lineage::Sender;
use tidewater_model::shipping::Shipment;

async fn paths(node: &Node) -> BTreeSet<Path> {
    node.store.list_all().await.into_iter().map(|object| object.location).collect()
}

/// Lets `work` write files but commit none, and then takes them away, as if the store had been an
/// old copy meanwhile.
async fn in_another_store(node: &Node, work: impl Future<Output = ()>) {
    let before = paths(node).await;
    let (sender, mut refusals) = tokio::sync::mpsc::unbounded_channel();
    let mut has_written = false;
    node.store.set(move |verb, path| match (verb, path.as_ref()) {
        (Verb::Put, _) if path.extension() == Some("parquet") => {
            has_written = true;
            Fate::Done
        }
        (Verb::Put, HEAD_PATH) if has_written => {
            _ = sender.send(());
            Fate::Refused
        }
        _ => Fate::Done,
    });
    let swap_back = async {
        refusals.recv().await;
        let written = &paths(node).await - &before;
        assert!(written.iter().any(|path| path.extension() == Some("parquet")));
        for path in written {
            node.store.objects.delete(&path).await.unwrap();
        }
        node.store.set(|_, _| Fate::Done);
    };
    futures::join!(work, swap_back);
}

#[test]
fn files_that_were_written_to_another_copy_of_the_store_are_never_committed() {
    run(async {
        let (mut node, mut world) = start(4, |o| o.config.shards = 1).await;
        world.act(100);
        world.settle(&node).await;
        world.act(100);
        in_another_store(&node, async { _ = world.settle(&node).await }).await;
        in_another_store(&node, async { node.lake.compact().await.unwrap() }).await;
        let newest = world.settle(&node).await.snapshot;
        node.restart();
        check::moment(&node.lake, &world, Moment::Snapshot(newest)).await.unwrap();
    });
}

#[test]
fn nothing_is_committed_over_an_emptied_store_that_lets_any_tag_match_a_missing_key() {
    run(async {
        let (node, mut world) = start(4, |_| {}).await;
        node.store.is_lax.store(true, Relaxed);
        world.act(50);
        world.settle(&node).await;
        for path in paths(&node).await {
            node.store.objects.delete(&path).await.unwrap();
        }
        world.act(50);
        assert!(node.ship(&world.shipment(true)).await.is_err());
        assert_eq!(node.store.peek().await, None);
    });
}

#[test]
fn a_lake_that_names_no_cluster_is_left_alone_until_a_group_of_its_age_ships() {
    run(async {
        let (mut node, mut world) = start(4, |_| {}).await;
        world.act(50);
        let snapshot = Moment::Snapshot(world.settle(&node).await.snapshot);
        node.lake.stop();
        let unnamed = Head { lineage: None, ..node.store.peek().await.unwrap() };
        node.store.objects.put(&HEAD_PATH.into(), unnamed.encode().into()).await.unwrap();
        node.restart();
        let from = |is_inherited| Shipment {
            sender: Some(Sender { is_inherited, ..Sender::default() }),
            ..Shipment::default()
        };
        for _ in 0..2 {
            tokio::time::sleep(Duration::from_secs(10)).await;
            let refusal = check::moment(&node.lake, &world, snapshot).await.unwrap_err();
            assert!(refusal.message.contains("another cluster"), "{refusal}");
            assert!(node.lake.compact().await.is_err());
            assert!(node.ship(&from(false)).await.is_err());
        }
        assert_eq!(node.store.peek().await, Some(unnamed));

        _ = node.ship(&from(true)).await;
        tokio::time::sleep(Duration::from_secs(1)).await;
        node.ship(&from(true)).await.unwrap();
        check::moment(&node.lake, &world, snapshot).await.unwrap();
    });
}
