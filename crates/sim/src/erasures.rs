//! Takes the edges through the purge of erased databases, and then searches their disks.

use crate::choices::ms;
use crate::coverage::reached;
use crate::operator;
use crate::sim::Sim;
use crate::waits::{lake_catches_up, within};
use crate::world::{START, World};
use futures::future::{join, join_all};
use std::cell::Cell;
use std::collections::HashSet;
use std::time::Duration;
use tidewater_model::erasure::{Purge, Purged, Waves};
use tidewater_model::updates::Since;
use tidewater_model::{DbId, NodeId, SnapshotId, Value, home::NodeCall};
use tidewater_replication::{Disk, SimDisk};

const PATIENCE: Duration = ms(10_000);
const PURGE_TIME: Duration = ms(120_000);
/// So many random bytes are nowhere by chance, and LZ4 leaves them as they are.
const TRACE_BYTES: usize = 12;

/// Erases a database, and all that were deleted before. Their purge runs during `storm`.
pub async fn erase_during(sim: &Sim, storm: impl Future<Output = ()>) {
    let delete = async {
        operator::delete(sim, sim.with(World::some_database)).await;
        lake_catches_up(sim).await;
    };
    within(sim, PURGE_TIME, "erasure: the database could not be deleted", delete).await;
    let mut driver = Driver::new(sim);
    let is_calm = Cell::new(false);
    let purge = async {
        while !is_calm.get() {
            if driver.ask_every_edge().await && sim.world().is_stormy {
                reached("erasure: complete in the storm");
            }
            if sim.chance(0.02) {
                reached("erasure: driver restarted");
                driver.waves = waves(sim);
            }
        }
    };
    join(purge, async {
        storm.await;
        is_calm.set(true);
    })
    .await;
    let finish = async { while !driver.ask_every_edge().await {} };
    within(sim, PURGE_TIME, "erasure: the purge did not end", finish).await;
    sim.with(|world| world.search_disks("erasure", world.live_edges(), &driver.order.databases));
    reached("erasure: disks searched");
}

/// Stands in for the lake's committer, and for the operator who deletes what only an operator may.
struct Driver<'a> {
    sim: &'a Sim,
    order: Purge,
    waves: Waves,
}

fn waves(sim: &Sim) -> Waves {
    Waves::new(START.plus(sim.now() + PATIENCE))
}

impl<'a> Driver<'a> {
    fn new(sim: &'a Sim) -> Self {
        let (waves, deleted_by, is_urgent) = (waves(sim), START.plus(sim.now()), sim.chance(0.7));
        let databases = sim.world().history.deleted.keys().copied().collect();
        let order = Purge {
            batch: SnapshotId(1),
            wave: waves.wave(),
            databases,
            deleted_by,
            is_urgent,
            is_open: Some(Since::always(true)),
        };
        Self { sim, order, waves }
    }

    /// Says whether the erasure is complete.
    async fn ask_every_edge(&mut self) -> bool {
        let sim = self.sim;
        sim.sleep(ms(300)).await;
        self.order.wave = self.waves.wave();
        let edges = sim.world().live_edges();
        let ask = |edge: &NodeId| sim.node_call(*edge, NodeCall::Purge(self.order.clone()));
        let replies = join_all(edges.iter().map(ask)).await.into_iter();
        let replies = Vec::from_iter(replies.map(|status| status?.purged));
        tracing::debug!("the purge is at {:?}: {replies:?}", self.order.wave);
        let mut is_over = self.waves.hear(&replies, START.plus(sim.now()));
        for (edge, reply) in edges.into_iter().zip(replies) {
            let Some(Purged::Done(kept)) = reply else { continue };
            for (folder, _) in kept {
                reached("erasure: a folder was left to the operator");
                let disk = sim.world().edge(edge).disk.clone();
                _ = disk.remove_folder(&folder).and_then(|()| disk.sync_folder("parted"));
                is_over = false;
            }
        }
        is_over
    }
}

impl World {
    /// Each as it is, and as a power cut would leave it.
    pub fn search_disks(&mut self, promise: &str, edges: Vec<NodeId>, databases: &[DbId]) {
        let rows =
            databases.iter().flat_map(|db| self.history.sent_to(*db)).flat_map(|write| &write.rows);
        let traces = HashSet::from_iter(rows.filter_map(|row| match &row[3] {
            Value::Blob(body) => body.first_chunk().copied(),
            _ => None,
        }));
        for edge in edges {
            let (disk, who) = (self.edge(edge).disk.copy(), format!("{promise}: edge {edge}"));
            search(&disk, "", &traces, &who);
            disk.crash(&mut self.rng);
            search(&disk, "", &traces, &who);
        }
    }
}

fn search(disk: &SimDisk, path: &str, traces: &HashSet<[u8; TRACE_BYTES]>, who: &str) {
    if let Ok(Some(bytes)) = disk.read(path) {
        let mut starts = vec![false; 1 << 16];
        let start = |bytes: &[u8]| usize::from(u16::from_le_bytes([bytes[0], bytes[1]]));
        traces.iter().for_each(|trace| starts[start(trace)] = true);
        let found =
            bytes.windows(TRACE_BYTES).position(|it| starts[start(it)] && traces.contains(it));
        assert!(found.is_none(), "{who} keeps a row in {path}, at {found:?}");
    }
    for name in disk.list(path).expect("a simulated disk lists") {
        search(disk, format!("{path}/{name}").trim_start_matches('/'), traces, who);
    }
}
