//! What the task that renews an edge's lease needs of its core.

use super::Edge;
use std::collections::BTreeSet;
use std::time::Duration;
use tidewater_model::NodeId;
use tidewater_model::lease::Renewal;
use tidewater_net::boot_clock;

impl Edge {
    /// Asks a `question`, and takes its answer as of when it was asked. Says whether there was one.
    pub async fn renew_lease(&self, question: impl Future<Output = Option<Renewal>>) -> bool {
        let asked = boot_clock();
        let Some(renewal) = question.await else { return false };
        self.node.state.lock().core.take_renewal(asked, renewal);
        true
    }

    pub fn pass_on_leases(&self) -> Renewal {
        let state = self.node.state.lock();
        state.core.pass_on_leases(boot_clock())
    }

    /// What its groups have left, or the edge itself if it has none.
    pub fn lease_left(&self) -> Duration {
        let state = self.node.state.lock();
        state.core.lease_left().unwrap_or_else(|| state.core.own_lease_left())
    }

    pub fn peers_to_ask_for_leases(&self) -> BTreeSet<NodeId> {
        self.node.state.lock().core.peers_to_ask_for_leases()
    }
}
