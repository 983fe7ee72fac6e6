//! Measures the edges against the cluster's time, and ends some runs by setting all their clocks wrong.

use crate::choices::{ms, pick};
use crate::coverage::reached;
use crate::endings::try_write;
use crate::sim::Sim;
use crate::waits::{lake_catches_up, until};
use crate::world::{Process, START, World};
use std::time::Duration;
use tidewater_model::clock::Clocks;
use tidewater_model::{DbId, NodeId};

/// They stand in for the catalog's. The last two may have wrong clocks.
const VOTERS: [(NodeId, &str); 5] =
    [(NodeId(1), "a"), (NodeId(2), "b"), (NodeId(3), "c"), (NodeId(4), "a"), (NodeId(5), "b")];
/// How long a question takes to reach a voter, and its answer to come back.
pub const PATHS_MICROS: [(u64, u64); 4] = [(100, 100), (1700, 20), (20, 1700), (90_000, 30_000)];

impl World {
    pub fn keep_measuring_time(&mut self, process: Process, mut clocks: Clocks) {
        let Some((there, back)) = self.plan.path_to_voters else { return };
        let (asked, takes) = (self.now, Duration::from_micros(there + back));
        self.after_in(process, takes, move |world| {
            for (place, (voter, _)) in VOTERS.into_iter().enumerate() {
                let errors = if place < 3 { &[0][..] } else { &[0, 300_000, -86_400_000_000] };
                let mut time = START.plus(asked + Duration::from_micros(there));
                time.0 += pick(&mut world.rng, errors);
                clocks.hear(voter, asked, world.now, time);
            }
            let median = clocks.measure(&VOTERS, world.now, world.wall_clock(process.node));
            world.with_loops(process.node, |core| core.set_cluster_time(median));
            world.after_in(process, ms(1000), move |it| it.keep_measuring_time(process, clocks));
        });
    }
}

/// A commit's time must lie between its request and its reply, as nearly as the edges can measure.
pub async fn write_under_wrong_clocks(sim: &Sim, db: DbId) {
    let Some((there, back)) = sim.world().plan.path_to_voters else { return };
    // A node that started with a wrong clock in the storm may have dated its group ahead.
    if dating_error(sim, db).await > ms(5) {
        return;
    }
    reached("clocks: all wrong together");
    let error = sim.pick(&[450, -450, 86_400_000, -3_600_000]);
    sim.with(|world| {
        world.live_edges().into_iter().for_each(|it| world.machine(it).clock_error_ms = error);
    });
    let allowed = if there + back < 2000 { ms(0) } else { Duration::from_micros(there + back) };
    for _ in 0..10 {
        let error = dating_error(sim, db).await;
        assert!(error <= allowed, "P5: a commit is dated {error:?} outside its request and reply");
    }
}

async fn dating_error(sim: &Sim, db: DbId) -> Duration {
    let (sent, answered, lsn) = loop {
        let sent = START.plus(sim.now());
        if let (_, Some(lsn)) = try_write(sim, db).await {
            break (sent, START.plus(sim.now()), lsn);
        }
        sim.sleep(ms(50)).await;
    };
    lake_catches_up(sim).await;
    // A write may be dated after its reply by the uncertainty, so the lake can pass the reply without it.
    let held = sim.world().store.ledger.watermark(db);
    until(sim, |world| world.store.ledger.watermark(db) >= lsn).await;
    let time = sim.world().store.ledger.logs[&db].record(lsn).expect("the lake has it").time;
    tracing::debug!(%lsn, %sent, %answered, dated = %time, lake_held = %held, "a write's time");
    sent.since(time).max(time.since(answered))
}
