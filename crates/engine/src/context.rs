//! What a caller gives the engine, beside a request.

use crate::{App, Client, Pages};
use std::cell::Cell;
use std::sync::Arc;
use tidewater_formats::cluster::{ClusterVersion, Spoken};
use tidewater_model::{DbId, Error, Position, Timestamp};

/// All that a call may depend on, beside its request.
pub struct Context<'a> {
    /// The database. It must not change during a call.
    pub pages: &'a mut dyn Pages,
    /// The versions of the database's app that its group has logged.
    pub app: Option<&'a App>,
    /// Seeds `random()` in upgrades, which must come out the same whenever they run.
    pub db: DbId,
    /// Serve the database at the version that it has, though the app has a later one.
    pub failed_upgrade: bool,
    /// The one that the database's group has logged.
    pub cluster_version: ClusterVersion,
    /// What SQL's clock reads.
    pub now: Timestamp,
    /// Seeds `random()` and the id of a new transaction. Use a fresh, unguessable one each time.
    pub seed: u128,
    /// Where a commit will go in the database's log. It is kept with an idempotency key.
    pub next: Position,
    pub writes: Writes,
    /// The pages show an upgrade that has not committed. A statement that would read what this
    /// writes ends its request.
    pub unsettled: Option<&'a Arc<PutOff>>,
    pub budget: Budget,
    /// With one, the call's memory counts against the node's, and it ends if the client leaves.
    pub client: Option<&'a Arc<Client>>,
    /// Is told how much work the call did, in steps of some 20 ns.
    pub steps: Option<&'a Cell<u64>>,
}

impl<'a> Context<'a> {
    /// With writes allowed, the full budget, and zero for the clock and the seed.
    pub fn new(pages: &'a mut dyn Pages, app: Option<&'a App>) -> Self {
        let (writes, budget) = (Writes::Allowed, Budget::Full);
        Self {
            pages,
            app,
            db: DbId(0),
            failed_upgrade: false,
            cluster_version: Spoken::BUILT.newest,
            now: Timestamp(0),
            seed: 0,
            next: Position::default(),
            writes,
            unsettled: None,
            budget,
            client: None,
            steps: None,
        }
    }
}

#[derive(Clone, Debug, PartialEq)]
pub enum Writes {
    Allowed,
    /// Someone else holds the write lock. A request that would write, or leave open a transaction
    /// that isn't read-only, ends as [`Outcome::MustWait`](crate::Outcome::MustWait).
    Locked,
    /// Each statement that would write fails with this error, before it runs.
    Refused(Error),
    /// Allowed, but a statement that doesn't commute with this upgrade ends its request.
    Beneath(Arc<PutOff>),
}

/// An upgrade that a database has yet to make.
#[derive(Debug)]
pub struct PutOff {
    pub access: tidewater_schema::Access,
    /// The lens of the version that the pages have.
    pub stored: Arc<tidewater_schema::Lens>,
    pub refusal: Error,
}

impl PartialEq for PutOff {
    fn eq(&self, other: &Self) -> bool {
        self.stored.id() == other.stored.id() && self.access == other.access
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Budget {
    /// Roughly a millisecond of work, counted in steps and bytes. On a node, time counts too.
    Inline,
    /// Up to the stated limits, past which a statement fails.
    Full,
}
