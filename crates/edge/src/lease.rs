//! Keeps a group from serving once it may have been written off. See [`tidewater_model::lease`].
//!
//! A group serves under the lease of any of its voters, so a member that restarts while the region is
//! cut off goes on under its peers'. The catalog needs none, as a write-off needs the catalog.

use crate::Core;
use crate::env::Env;
use crate::replica::Replica;
use std::collections::BTreeSet;
use std::time::Duration;
use tidewater_model::lease::{Renewal, is_overdue};
use tidewater_model::planted::planted;
use tidewater_model::{GroupId, NodeId};

pub const NO_LEASE: &str = "the home has no lease, as it has not heard lately from the lake or the \
     catalog that it is not written off: see `tidewater status`";

impl Env {
    pub fn lease_time(&self) -> Duration {
        self.now.steady + self.boot_clock_ahead_by
    }

    pub fn has_lease(&self, replica: &Replica) -> bool {
        // The first test spares the hot path a look at the voters.
        !self.leases.left(self.me(), self.lease_time()).is_zero()
            && !self.leases.is_fenced(replica.id)
            || self.lease_left(replica).is_none_or(|left| !left.is_zero())
            || planted("serve-without-a-lease")
    }

    /// `None` if it needs none. A retired group holds nothing, and only says where its databases went.
    fn lease_left(&self, replica: &Replica) -> Option<Duration> {
        self.config.lease.filter(|_| replica.id != GroupId::CATALOG && !replica.state.retired)?;
        let holders = self.raft.known_voters(replica.id).into_iter().chain([self.me()]);
        let left = holders.map(|edge| self.leases.left(edge, self.lease_time())).max();
        Some(left.filter(|_| !self.leases.is_fenced(replica.id)).unwrap_or_default())
    }
}

impl Core {
    /// Leases and dates go by a clock that counts a suspension. This says how far it is ahead of
    /// [`Now::steady`](tidewater_replication::Now), and comes before the tick that it is meant for.
    pub fn set_boot_clock_ahead_by(&mut self, span: Duration) {
        self.env.boot_clock_ahead_by = span;
    }

    /// Takes the answer to a question that was `asked` then, by the leases' clock.
    pub fn take_renewal(&mut self, asked: Duration, renewal: Renewal) {
        let length = self.env.config.lease.unwrap_or(Duration::MAX);
        self.env.leases.take(asked, renewal.granted_for_at_most(length));
    }

    pub fn pass_on_leases(&self, now: Duration) -> Renewal {
        self.env.leases.pass_on(now)
    }

    /// What is left of this edge's own lease.
    pub fn own_lease_left(&self) -> Duration {
        self.env.leases.left(self.env.me(), self.env.lease_time())
    }

    /// How long it is until the first of its groups stops for want of a lease, or `None` if none needs
    /// one. Those that are fenced have stopped for another reason.
    pub fn lease_left(&self) -> Option<Duration> {
        let replicas = self.groups.values().map(|group| &group.replica);
        let unfenced = replicas.filter(|replica| !self.env.leases.is_fenced(replica.id));
        unfenced.filter_map(|replica| self.env.lease_left(replica)).min()
    }

    /// The other voters of its groups, while its own lease is overdue.
    pub fn peers_to_ask_for_leases(&self) -> BTreeSet<NodeId> {
        let groups = self.groups.keys().filter(|_| self.is_lease_overdue());
        let voters = groups.flat_map(|group| self.env.raft.known_voters(*group));
        voters.filter(|voter| *voter != self.env.me()).collect()
    }

    fn is_lease_overdue(&self) -> bool {
        self.env.config.lease.is_some_and(|length| is_overdue(self.own_lease_left(), length))
    }

    /// On an operator's word that no write-off has begun. Returns the lease, if this edge needed one.
    pub(crate) fn grant_lease(&mut self, region: Option<&String>) -> Option<Duration> {
        let is_meant = region.is_none_or(|region| *region == self.env.config.region);
        let length = self.env.config.lease.filter(|_| is_meant && self.is_lease_overdue())?;
        tracing::warn!(?length, "an operator has granted this edge a lease");
        let granted = Renewal::whole(self.env.me(), length, BTreeSet::new());
        self.take_renewal(self.env.lease_time(), granted);
        Some(length)
    }
}
