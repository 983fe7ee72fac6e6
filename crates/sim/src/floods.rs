//! The story of an overload: the usual storm, on edges that are slow to run calls, with crowds of clients.
//!
//! The checks of the history then show that a refused call was not applied, and that a key still works.

use crate::choices::{ms, pick};
use crate::clients::Client;
use crate::plan::Story;
use crate::sim::Sim;
use tidewater_edge::{OverloadLimits, Reply};
use tidewater_model::home::{GroupCall, Refusal, is_overloaded};

pub async fn run(sim: &Sim) {
    sim.with(|world| {
        let plan = &mut world.plan;
        plan.edge.burst_calls = pick(&mut world.rng, &[1, 3]);
        plan.edge.overload = OverloadLimits { deadline: ms(10), patience: ms(80), flood_calls: 8 };
        (plan.burst_time, plan.slowness) = (ms(pick(&mut world.rng, &[3, 8])), 1);
        // In an outage, every read must be answered.
        if plan.story == Story::Outage {
            plan.story = Story::Storm;
        }
    });
    sim.spawn(send_crowds);
    crate::script::run(sim, false).await;
}

async fn send_crowds(sim: Sim) {
    while sim.world().storms_ended == 0 {
        sim.sleep(sim.pick(&[ms(1000), ms(2500)])).await;
        if sim.world().is_stormy {
            let db = sim.with(|world| world.some_database());
            (0..25).for_each(|_| sim.spawn(async move |sim| Client::new(&sim).crowd(db).await));
        }
    }
}

/// Only a client's new request or a listener's call may be refused for the load.
pub fn check(call: &GroupCall, reply: &Reply) {
    if !matches!(reply, Err(Refusal::Failed(error)) if is_overloaded(error)) {
        return;
    }
    let may_be_shed = match call {
        GroupCall::Sql { request, .. } => request.session.transaction.is_none(),
        other => matches!(other, GroupCall::Follow(_)),
    };
    assert!(may_be_shed, "overload: a home shed {call:?}");
    if matches!(call, GroupCall::Sql { request, .. } if request.idempotency_key.is_some()) {
        crate::coverage::reached("overload: a keyed write was shed");
    }
}
