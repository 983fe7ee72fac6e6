//! An ending in which a leader that was replaced unawares is asked to read, by way of a member that knows.
//!
//! That member's term stands in for a round of confirmation. So its router must never have an older term than
//! one that its loops have sent.

use crate::choices::ms;
use crate::coverage::reached;
use crate::endings::{home_of, try_write};
use crate::sim::Sim;
use futures::future::join;
use std::time::Duration;
use tidewater_model::home::{GroupCall, GroupReply, NodeCall};
use tidewater_model::sql::{SqlRequest, Statement};
use tidewater_model::{DbId, GroupId, NodeId};

/// After a longer one, the leader would doubt itself.
const PAUSE: Duration = ms(1900);
const ELECTION_TIME: Duration = ms(1000);

async fn leader_among(sim: &Sim, nodes: &[NodeId], group: GroupId) -> Option<NodeId> {
    for node in nodes {
        let status = sim.node_call(*node, NodeCall::Status).await;
        if status.is_some_and(|it| it.leading.contains(&group)) {
            return Some(*node);
        }
    }
    None
}

pub async fn read_at_a_deposed_leader(sim: &Sim, db: DbId) {
    let (group, mut others) = (home_of(sim, db), sim.world().live_edges());
    let Some(old) = leader_among(sim, &others, group).await else { return };
    others.retain(|node| *node != old);
    let wakes_at = sim.now() + PAUSE;
    sim.with(|world| {
        world.machine(old).paused_until = wakes_at;
        world.cuts.extend(others.iter().map(|node| (*node, old)));
    });
    sim.sleep_until(sim.now() + ELECTION_TIME).await;
    let Some(new) = leader_among(sim, &others, group).await else { return };
    let (_, Some(written)) = try_write(sim, db).await else { return };
    if sim.now() < wakes_at {
        reached("ending: a read at a deposed leader");
    }
    // Only the read gets through.
    sim.world().cuts.remove(&(new, old));
    let request = SqlRequest::single(Statement::new("SELECT count(*) FROM items", Vec::new()));
    let read =
        sim.group_call(new, old, group, GroupCall::Sql { db, request, witness: None }, PAUSE);
    if let (Some(Ok(GroupReply::Sql(reply))), _) =
        join(read, async { sim.world().cuts.insert((new, old)) }).await
    {
        assert!(reply.position.lsn >= written, "P3: node {old} gave a stale read after its term");
    }
}
