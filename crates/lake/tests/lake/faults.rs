//! Ingest and commit while the store and the lake's nodes fail.

use crate::histories::{log_a_megabyte, start, tiny};
use crate::support::store::{Fate, Verb};
use crate::support::{Clock, Node, nodes};
use crate::world::World;
use crate::{check, run};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;
use tidewater_lake::Options;
use tidewater_model::changes::Changes;
use tidewater_model::shipping::{GroupNews, Shipment};
use tidewater_model::{Code, GroupId, Moment, NodeId, Timestamp};

/// Receipts may be lost here, so the checks are at times: they need no record's snapshot.
async fn check_times(node: &Node, world: &mut World) {
    assert!(world.is_confirmed());
    let logs = world.databases.values().flat_map(|db| &db.log);
    let times: Vec<Timestamp> = logs.map(|logged| logged.record.time).collect();
    for time in [*times.choose(&mut world.rng).unwrap(), world.clock.now()] {
        check::moment(&node.lake, world, Moment::Time(time)).await.unwrap();
    }
}

/// Puts fail, lose their answers, or take effect long after they timed out.
async fn unknown_outcomes(seed: u64) {
    let (mut node, mut world) = start(seed, |_| {}).await;
    let mut rng = StdRng::seed_from_u64(seed);
    node.store.set(move |verb, path| match rng.random_range(0..20) {
        0 if verb == Verb::Put || path.as_ref() == "head" => Fate::Refused,
        1 | 2 if verb == Verb::Put => Fate::AnswerLost,
        // Compaction puts its files from a thread, during which paused time stands still.
        3 | 4 if verb == Verb::Put && path.extension() != Some("parquet") => {
            Fate::Slow(Duration::from_secs(rng.random_range(11..60)))
        }
        _ => Fate::Done,
    });
    let mut newest = node.lake.status().await.map(|status| status.snapshot).unwrap_or_default();
    for step in 0..60 {
        world.act(10);
        if let Ok(receipt) = node.ship(&world.shipment(step % 2 == 0)).await {
            world.confirm(&receipt);
        }
        match step % 10 {
            4 => node.restart(),
            9 => drop(node.lake.compact().await),
            _ => {}
        }
        if let Some(snapshot) = node.store.peek().await.map(|head| head.snapshot) {
            assert!(snapshot >= std::mem::replace(&mut newest, snapshot), "snapshot ids only rise");
        }
    }
    node.store.set(|_, _| Fate::Done);
    world.settle(&node).await;
    tokio::time::sleep(Duration::from_secs(60)).await;
    node.restart();
    check_times(&node, &mut world).await;
}

#[test]
fn p2_each_record_lands_once_whatever_becomes_of_puts() {
    (0..3).for_each(|seed| run(unknown_outcomes(seed)));
}

/// Ships some records, and returns once the next put of `head` has met this fate.
async fn ship_to_meet(fate: Fate, node: &Node, world: &mut World) {
    let met = Arc::new(tokio::sync::Notify::new());
    let mut once = Some(met.clone());
    node.store.set(move |verb, path| {
        let met = once.take_if(|_| verb == Verb::Put && path.as_ref() == "head");
        met.inspect(|met| met.notify_one()).map_or(Fate::Done, |_| fate)
    });
    world.act(30);
    let shipment = world.shipment(true);
    let shipping = tokio::time::timeout(Duration::from_secs(5), node.ship(&shipment));
    drop(tokio::join!(shipping, met.notified()));
}

/// A commit takes effect unbeknown to its ingester, whose offer is then out of date.
pub async fn lost_answer_of_head() {
    let (mut node, mut world) = start(1, |_| {}).await;
    for _ in 0..3 {
        ship_to_meet(Fate::AnswerLost, &node, &mut world).await;
        world.settle(&node).await;
        let (head, mut listed) = (node.store.peek().await.unwrap(), BTreeSet::new());
        for fresh in head.shards.iter().flat_map(|shard| &shard.fresh) {
            assert!(listed.insert(fresh.file.id), "a file was committed twice");
        }
    }
    node.restart();
    check_times(&node, &mut world).await;
}

/// A put of `head` hangs, and takes effect after the node has restarted and committed more.
pub async fn late_put_of_head() {
    let (mut node, mut world) = start(1, |_| {}).await;
    let delay = Duration::from_secs(600);
    ship_to_meet(Fate::Slow(delay), &node, &mut world).await;
    node.restart();
    for _ in 0..3 {
        world.act(10);
        world.settle(&node).await;
    }
    // Nothing else writes `head` now, so no later commit can hide what the late put does.
    node.lake.stop();
    tokio::time::sleep(Duration::from_secs(1)).await;
    let newest = node.store.peek().await.unwrap().snapshot;
    tokio::time::sleep(delay).await;
    assert_eq!(node.store.peek().await.unwrap().snapshot, newest, "the late put took effect");
    node.restart();
    check_times(&node, &mut world).await;
}

#[test]
fn p2_an_offer_whose_commit_went_unanswered_lands_once() {
    run(lost_answer_of_head());
}

/// Ships more and more while each request of the store takes this long, and expects a receipt.
async fn confirms_while_the_store_takes(latency: Duration) {
    let (node, mut world) = start(1, |_| {}).await;
    world.act(10);
    world.settle(&node).await;
    let before = node.store.peek().await.unwrap().snapshot;
    node.store.set(move |_, _| Fate::Slow(latency));
    for _ in 0..10 {
        world.act(10);
        if node.ship(&world.shipment(true)).await.is_ok_and(|it| !it.watermarks.is_empty()) {
            return;
        }
    }
    assert!(node.store.peek().await.unwrap().snapshot > before, "nothing was committed");
    panic!("the lake commits, and confirms nothing");
}

#[test]
fn a_lake_whose_rounds_take_10_s_confirms_records() {
    run(confirms_while_the_store_takes(Duration::from_secs(2)));
}

#[test]
fn a_lake_whose_rounds_take_over_14_s_confirms_records() {
    run(confirms_while_the_store_takes(Duration::from_secs(4)));
}

/// Once the node has learnt how slow the store is, it gives up no shipment.
#[test]
fn a_lake_on_a_slow_store_confirms_every_shipment() {
    for (put, get) in [(3, 3), (4, 4), (9, 0), (9, 4)] {
        run(async {
            let (node, mut world) = start(1, |_| {}).await;
            let seconds = move |verb| if verb == Verb::Put { put } else { get };
            node.store.set(move |verb, _| Fate::Slow(Duration::from_secs(seconds(verb))));
            world.act(10);
            world.settle(&node).await;
            for _ in 0..5 {
                world.act(10);
                let receipt = node.ship(&world.shipment(true)).await.unwrap();
                world.confirm(&receipt);
            }
        });
    }
}

#[test]
fn p5_a_late_put_of_head_changes_nothing() {
    run(late_put_of_head());
}

#[test]
fn p9_without_the_store_shipments_are_refused_and_then_catch_up() {
    run(async {
        let (node, mut world) = start(1, |_| {}).await;
        node.store.set(|_, _| Fate::Refused);
        world.act(300);
        let shipment = world.shipment(true);
        let mut large =
            Shipment { records: vec![shipment.records[0].clone()], ..Shipment::default() };
        large.records[0].lsn.0 = 1 << 40;
        large.records[0].changes = Changes(vec![0; 64 << 20].into());
        assert!(tokio::time::timeout(Duration::from_secs(3), node.ship(&shipment)).await.is_err());

        let refusals = futures::future::join_all((0..6).map(|_| node.ship(&large))).await;
        let full = refusals.iter().filter(|r| r.as_ref().unwrap_err().message.contains("full"));
        assert_eq!(full.count(), 2, "the queue holds 256 MiB");
        assert_eq!(node.lake.status().await.unwrap_err().code, Code::Unavailable);

        tokio::time::sleep(Duration::from_secs(600)).await;
        node.store.set(|_, _| Fate::Done);
        let back = tokio::time::Instant::now();
        world.settle(&node).await;
        assert!(back.elapsed() < Duration::from_secs(5));
        check_times(&node, &mut world).await;
    });
}

/// An edge holds its writers for a lake that is only busy, so one without a store must not say that.
async fn is_not_busy_while_the_store_hangs(hangs: fn(Verb) -> bool) {
    let (node, mut world) = start(1, |_| {}).await;
    log_a_megabyte(&mut world);
    let for_ever = Fate::Slow(Duration::from_secs(3600));
    node.store.set(move |verb, _| if hangs(verb) { for_ever } else { Fate::Done });
    let refusal = node.ship(&world.shipment(true)).await.unwrap_err();
    assert_eq!(refusal.code, Code::Unavailable, "{refusal}");
}

#[test]
fn p9_a_lake_whose_store_hangs_is_not_only_busy() {
    run(is_not_busy_while_the_store_hangs(|_| true));
}

#[test]
fn p9_a_lake_whose_puts_go_unanswered_is_not_only_busy() {
    run(is_not_busy_while_the_store_hangs(|verb| verb == Verb::Put));
}

#[test]
fn p9_the_lake_catches_up_soon_after_a_long_time_of_unanswered_puts() {
    for minutes in [3, 7, 20, 45] {
        run(async {
            let (node, mut world) = start(1, |_| {}).await;
            log_a_megabyte(&mut world);
            let for_ever = Fate::Slow(Duration::from_secs(1 << 20));
            node.store.set(move |verb, _| if verb == Verb::Put { for_ever } else { Fate::Done });
            let back = tokio::time::Instant::now() + Duration::from_secs(60 * minutes);
            while tokio::time::Instant::now() < back {
                let refusal = node.ship(&world.shipment(true)).await.unwrap_err();
                assert_eq!(refusal.code, Code::Unavailable, "{refusal}");
            }
            node.store.set(|_, _| Fate::Done);
            world.settle(&node).await;
            assert!(back.elapsed() < Duration::from_secs(30), "{:?}", back.elapsed());
        });
    }
}

/// Or edges would stop slowing a bulk load where that matters most.
#[test]
fn p8_a_lake_whose_large_puts_are_slow_is_only_busy() {
    run(async {
        let (node, mut world) = start(1, |_| {}).await;
        log_a_megabyte(&mut world);
        node.store.set(|verb, path| match (verb, path.extension()) {
            (Verb::Put, Some("parquet")) => Fate::Slow(Duration::from_secs(30)),
            _ => Fate::Done,
        });
        let refusal = node.ship(&world.shipment(true)).await.unwrap_err();
        assert_eq!(refusal.code, Code::NotYet, "{refusal}");
    });
}

/// A reseed gives news of each group in turn, so on a slow store those waits would add up.
#[test]
fn news_of_a_group_does_not_wait_for_a_rounds_files() {
    run(async {
        let (node, mut world) = start(1, |_| {}).await;
        node.store.set(|verb, path| match (verb, path.extension()) {
            (Verb::Put, Some("parquet")) => Fate::Slow(Duration::from_secs(9)),
            _ => Fate::Done,
        });
        world.act(10);
        let (shipment, groups) = (world.shipment(true), [GroupId(99)]);
        tokio::time::timeout(Duration::from_secs(2), node.ship(&shipment)).await.unwrap_err();
        let told = node.lake.tell(&groups, GroupNews::Register);
        tokio::time::timeout(Duration::from_secs(2), told).await.unwrap().unwrap();
        assert!(node.store.peek().await.unwrap().groups.contains_key(&groups[0]));
    });
}

/// Writes and ships to all of `nodes` until the lake has everything and `ingesters` share it.
async fn carry_on(nodes: &[&Node], world: &mut World, ingesters: &[u32]) {
    world.act(60);
    for _ in 0..120 {
        let (shipment, was_confirmed) = (world.shipment(true), world.is_confirmed());
        let patience = Duration::from_secs(2);
        let ships = nodes.iter().map(|node| tokio::time::timeout(patience, node.ship(&shipment)));
        for receipt in futures::future::join_all(ships).await.into_iter().flatten().flatten() {
            world.confirm(&receipt);
            let owners = BTreeSet::from_iter(receipt.ingesters);
            if was_confirmed && owners.into_iter().eq(ingesters.iter().copied().map(NodeId)) {
                return;
            }
        }
    }
    panic!("the shards did not settle on {ingesters:?}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn p2_nodes_are_added_stalled_and_lost_under_compaction() {
    let clock = Clock::default();
    let mut options = Options { automatic: true, ..tiny(&clock) };
    options.config.shards = 4;
    let (mut all, mut world) = (nodes(3, &Arc::default(), &options).await, World::new(1, &clock));
    all[2].lake.stop();
    carry_on(&[&all[0], &all[1]], &mut world, &[1, 2]).await;
    all[2].restart();
    let everyone = [&all[0], &all[1], &all[2]];
    carry_on(&everyone, &mut world, &[1, 2, 3]).await;

    // The committer's requests hang, and take effect after another node has taken over.
    let stalled = all[0].store.peek().await.unwrap().committer.0;
    let others: Vec<_> = (1..=3).filter(|id| *id != stalled).collect();
    let store = &all[stalled as usize - 1].store;
    store.set(|_, _| Fate::Slow(Duration::from_secs(12)));
    clock.advance(Duration::from_secs(300));
    carry_on(&everyone, &mut world, &others).await;
    store.set(|_, _| Fate::Done);
    carry_on(&everyone, &mut world, &[1, 2, 3]).await;

    others.iter().for_each(|id| all[*id as usize - 1].lake.stop());
    let survivor = &all[stalled as usize - 1];
    carry_on(&[survivor], &mut world, &[stalled]).await;
    survivor.lake.compact().await.unwrap();
    check_times(survivor, &mut world).await;
}
