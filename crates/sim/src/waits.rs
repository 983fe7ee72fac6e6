//! Waits in simulated time for something to come true.

use crate::choices::ms;
use crate::sim::Sim;
use crate::world::{START, World};
use futures::future::{Either, select};
use std::{pin::pin, time::Duration};

pub async fn within(sim: &Sim, limit: Duration, failure: &str, work: impl Future<Output = ()>) {
    tracing::info!("next, unless \"{failure}\"");
    let expired = pin!(sim.sleep_until(sim.now() + limit));
    if let Either::Right(_) = select(pin!(work), expired).await {
        panic!("{failure}");
    }
}

pub async fn until(sim: &Sim, test: impl Fn(&mut World) -> bool) {
    while !sim.with(&test) {
        sim.sleep(ms(100)).await;
    }
}

pub fn lake_has_every_write(world: &World) -> bool {
    world.history.reported.iter().all(|(&db, &lsn)| world.store.ledger.watermark(db) >= lsn)
}

/// Every write must be in a snapshot, and history must become readable up to now.
pub async fn lake_catches_up(sim: &Sim) {
    let now = START.plus(sim.now());
    until(sim, |world| {
        let ledger = &world.store.ledger;
        lake_has_every_write(world)
            && world.directory.groups.keys().all(|&group| ledger.has_passed(group, now))
    })
    .await;
}
