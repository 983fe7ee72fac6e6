//! The story of read errors that pass: the usual storm, in which any edge's reads fail for a while, and
//! often those of a whole group.
//!
//! No byte on those disks is harmed, so every database must serve again once the storm has ended.

use crate::choices::ms;
use crate::coverage::reached;
use crate::plan::Story;
use crate::sim::Sim;

pub async fn run(sim: &Sim) {
    sim.with(|world| {
        let plan = &mut world.plan;
        // Checkpoints are what reads a follower's pages.
        (plan.edge.checkpoint_every, plan.edge.checkpoint_bytes) = (ms(1000), 8 << 10);
        (plan.story, plan.slowness, plan.storms) = (Story::Storm, 1, 1);
    });
    let edges = sim.world().plan.edges();
    for node in edges {
        sim.spawn(async move |sim| {
            while sim.world().storms_ended == 0 {
                let fails = sim.world().is_stormy && sim.chance(0.6);
                if fails {
                    reached("fault: failing reads");
                }
                sim.world().edge(node).disk.fail_reads(fails);
                sim.sleep(sim.pick(&[ms(300), ms(1500), ms(4000)])).await;
            }
        });
    }
    crate::script::run(sim, false).await;
}
