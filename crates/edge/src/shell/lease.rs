//! What the task that renews an edge's lease needs of its cores.

use super::{Edge, ask};
use std::collections::BTreeSet;
use std::time::Duration;
use tidewater_model::NodeId;
use tidewater_model::lease::Renewal;
use tidewater_net::boot_clock;
use tidewater_replication::FIRST_LOOP;

impl Edge {
    /// Asks a `question`, and takes its answer as of when it was asked. Says whether there was one.
    pub async fn renew_lease(&self, question: impl Future<Output = Option<Renewal>>) -> bool {
        let (asked, facts) = (boot_clock(), self.facts.clone());
        let Some(renewal) = question.await else { return false };
        self.ask_all(move |core| {
            core.take_renewal(asked, renewal);
            facts.show(core);
        })
        .await
        .for_each(drop);
        true
    }

    pub async fn pass_on_leases(&self) -> Renewal {
        // Every loop has taken the same renewals.
        ask(&self.loops[FIRST_LOOP].inbox, |core| core.pass_on_leases(boot_clock())).await
    }

    /// What its groups have left, or the edge itself if it has none.
    pub fn lease_left(&self) -> Duration {
        self.facts.lease_left()
    }

    pub async fn peers_to_ask_for_leases(&self) -> BTreeSet<NodeId> {
        self.ask_all(|core| core.peers_to_ask_for_leases()).await.flatten().collect()
    }
}
