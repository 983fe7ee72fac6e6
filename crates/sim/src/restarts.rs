//! An ending in which each edge is stopped cleanly in turn, under writes and changes of members.

use crate::choices::ms;
use crate::clients::Client;
use crate::endings::insertion;
use crate::operator::insist;
use crate::script::{groups, recover_group};
use crate::sim::Sim;
use crate::waits::until;
use futures::future::{join, join_all};
use rand::seq::SliceRandom;
use std::cell::Cell;
use tidewater_edge::Core;
use tidewater_model::home::{GroupCall, Refusal};
use tidewater_model::{Code, DbId, GroupId, NodeId};

pub async fn restart_in_turn(sim: &Sim, db: DbId, group: GroupId) {
    let is_over = Cell::new(false);
    let write = async |_| {
        let mut client = Client::new(sim);
        while !is_over.get() {
            let reply = client.call_group(group, &insertion(sim, db).1).await;
            if let Some(Err(Refusal::Failed(error))) = reply {
                assert!(error.code != Code::OutcomeUnknown, "clean stops: {error}");
            }
            sim.sleep(ms(200)).await;
        }
    };
    let restart_all = async {
        for node in sim.with(|world| world.live_edges()) {
            restart(sim, node, group).await;
        }
        is_over.set(true);
    };
    join(restart_all, join_all((0..2).map(write))).await;
}

async fn restart(sim: &Sim, node: NodeId, group: GroupId) {
    join_all(groups(sim).into_iter().map(|group| recover_group(sim, group))).await;
    sim.with(|world| world.with_loops(node, Core::abdicate));
    until(sim, |world| world.has_handed_over(node)).await;
    sim.world().kill(node);
    // They may span regions.
    let mut members = sim.world().live_edges();
    members.shuffle(&mut sim.world().rng);
    members.truncate(3);
    let start = async {
        sim.sleep(ms(sim.pick(&[50, 200, 1000]))).await;
        sim.world().start(node);
        // Until then a leader may still call its last run healthy.
        sim.sleep_until(sim.now() + ms(1000)).await;
    };
    join(insist(sim, group, GroupCall::SetMembers(members, None)), start).await;
}
