//! Hundreds of groups miss their receipts, and all ship their records again at once.

use crate::run;
use crate::support::store::{Fate, Verb};
use crate::support::{Clock, Node, alone};
use crate::world::World;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use tidewater_model::lineage::Rift;
use tidewater_model::record::Event;
use tidewater_model::shipping::Shipment;
use tidewater_model::{DbId, Lsn};

const GROUPS: usize = 300;
const SHARDS: u32 = 8;
const ROUNDS: usize = 6;

/// Each group has a database in most shards, and each database a record in every round.
async fn busy_lake() -> (Node, World, Vec<Vec<DbId>>) {
    let clock = Clock::default();
    let mut options = clock.options(SHARDS);
    // At full size, the files that are needed don't all fit.
    options.config.cache = "1 KiB".parse().unwrap();
    let (node, mut world) = (alone(options).await, World::new(1, &clock));
    let groups =
        Vec::from_iter((0..GROUPS).map(|_| Vec::from_iter((0..SHARDS).map(|_| world.create()))));
    for _ in 0..ROUNDS {
        groups.iter().flatten().for_each(|db| world.log(*db, Event::Write));
        world.settle(&node).await;
    }
    (node, world, groups)
}

/// Has each group ship its databases' records with this LSN, and counts the reads of files.
async fn ship_again(node: &Node, world: &World, groups: &[Vec<DbId>], lsn: Lsn) -> usize {
    let reads = Arc::new(AtomicUsize::new(0));
    let counted = reads.clone();
    node.store.set(move |verb, path| {
        let is_read = verb == Verb::Get && path.extension() == Some("parquet");
        counted.fetch_add(is_read.into(), Relaxed);
        Fate::Done
    });
    let ship = async |databases: &Vec<DbId>| {
        let record = |db| world.databases[db].log[lsn.0 as usize - 1].record.clone();
        let records = databases.iter().map(record).collect();
        let mut receipt = node.ship(&Shipment { records, ..Shipment::default() }).await.unwrap();
        receipt.watermarks.sort();
        let mut all = Vec::from_iter(databases.iter().map(|db| (*db, lsn)));
        all.sort();
        assert_eq!((receipt.rift, receipt.watermarks), (None, all));
    };
    futures::future::join_all(groups.iter().map(ship)).await;
    reads.load(Relaxed)
}

#[test]
fn records_that_a_running_node_has_lately_taken_need_no_file() {
    run(async {
        let (node, world, groups) = busy_lake().await;
        assert_eq!(ship_again(&node, &world, &groups, Lsn(3)).await, 0);
    });
}

#[test]
fn after_a_restart_all_groups_share_the_reads_and_only_another_history_is_refused() {
    run(async {
        let (mut node, world, groups) = busy_lake().await;
        node.restart();
        node.land(&Shipment { records: last_records(&world), ..Shipment::default() }).await;

        let mut forged = world.databases[&groups[0][0]].log[2].record.clone();
        forged.time.0 += 1;
        let (db, forged) = (forged.db, Shipment { records: vec![forged], ..Shipment::default() });
        let (reads, forged) =
            futures::join!(ship_again(&node, &world, &groups, Lsn(3)), node.ship(&forged));
        assert_eq!(forged.unwrap().rift, Some(Rift::Parted(db, Lsn(3))));
        let files = SHARDS as usize * ROUNDS;
        assert!((1..=files).contains(&reads), "{reads} reads");
    });
}

fn last_records(world: &World) -> Vec<tidewater_model::record::Record> {
    world.databases.values().map(|db| db.log.last().unwrap().record.clone()).collect()
}
