//! Feeds the traffic to a real lake node, which compacts as it would by itself, and saves its store.

use crate::lab::{Lab, encode, table};
use crate::traffic::*;
use futures::TryStreamExt;
use object_store::local::LocalFileSystem;
use object_store::{ObjectStore, ObjectStoreExt};
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;
use tidewater_lake::Options;
use tidewater_model::Timestamp;
use tidewater_model::record::Event;

/// The lake's clock jumps this far each round, so that replaced files don't pile up in memory.
const ROUND_TIME: Duration = Duration::from_secs(4 * 60);
const THREADS: usize = 4;

pub async fn lake(folder: &Path, traffic: &Traffic) {
    let jumps = Arc::new(AtomicU32::new(0));
    let read = jumps.clone();
    let clock = Arc::new(move || Timestamp::now().plus(ROUND_TIME * read.load(Ordering::Relaxed)));
    let options = Options { clock, automatic: false, ..Options::new(Default::default()) };
    let tables = vec![table(1, "jobs", &JOBS), table(2, "customers", &CUSTOMERS)];
    let mut lab = Lab::start_with(1, tables, options).await;
    let lake = lab.nodes[0].1.clone();

    let mut workspaces: Vec<_> = (0..traffic.databases).map(|it| traffic.workspace(it)).collect();
    for workspace in &mut workspaces {
        lab.log(workspace.number as u64, Event::Write, encoded(2, &workspace.customers()));
    }
    let (mut snapshots, mut compacting) = (Vec::new(), tokio::spawn(async {}));
    for (round, changes) in traffic.rounds.iter().enumerate() {
        for (db, transaction) in transactions(&mut workspaces, *changes) {
            lab.log(db as u64, Event::Write, transaction);
        }
        snapshots.push(lab.commit().await);
        let is_settled = round + FRESH_ROUNDS < traffic.rounds.len();
        if is_settled && (compacting.is_finished() || round % 8 == 7) {
            (&mut compacting).await.unwrap();
            let lake = lake.clone();
            compacting = tokio::spawn(async move { lake.maintain().await.unwrap() });
        }
        jumps.fetch_add(is_settled.into(), Ordering::Relaxed);
        if round + FRESH_ROUNDS + 1 == traffic.rounds.len() {
            std::mem::replace(&mut compacting, tokio::spawn(async {})).await.unwrap();
            for _ in 0..2 {
                lake.maintain().await.unwrap();
                jumps.fetch_add(5, Ordering::Relaxed);
            }
        }
        eprint!("\rround {} of {}", round + 1, traffic.rounds.len());
    }
    eprintln!("\n{:?}", lake.status().await.unwrap());
    lake.stop();
    save(lake.store(), &folder.join("store")).await;
    std::fs::write(folder.join("snapshots.json"), serde_json::to_vec(&snapshots).unwrap()).unwrap();
}

fn transactions(workspaces: &mut [Workspace], changes: usize) -> Vec<(usize, Vec<u8>)> {
    let of_some = |workspaces: &mut [Workspace]| {
        let mut all = Vec::new();
        for workspace in workspaces {
            let changes = workspace.round(changes);
            let each = changes.chunks(CHANGES_A_TRANSACTION);
            all.extend(each.map(|changes| (workspace.number, encoded(1, changes))));
        }
        all
    };
    std::thread::scope(|scope| {
        let parts = workspaces.chunks_mut(workspaces.len().div_ceil(THREADS));
        let parts: Vec<_> = parts.map(|part| scope.spawn(|| of_some(part))).collect();
        parts.into_iter().flat_map(|part| part.join().unwrap()).collect()
    })
}

fn encoded(table: u32, changes: &[Change]) -> Vec<u8> {
    let mut bytes = Vec::new();
    changes.iter().for_each(|(op, row)| encode(&mut bytes, table, *op, row));
    bytes
}

async fn save(store: &Arc<dyn ObjectStore>, folder: &Path) {
    std::fs::create_dir_all(folder).unwrap();
    let files = LocalFileSystem::new_with_prefix(folder).unwrap();
    for object in store.list(None).try_collect::<Vec<_>>().await.unwrap() {
        let bytes = store.get(&object.location).await.unwrap().bytes().await.unwrap();
        files.put(&object.location, bytes.into()).await.unwrap();
        store.delete(&object.location).await.unwrap();
    }
}
