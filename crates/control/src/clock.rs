//! Tells this node whose clocks make the cluster's time.

use crate::Control;
use std::time::Duration;
use tidewater_catalog::Timeouts;
use tidewater_model::{GroupId, Timestamp};

/// How often a node asks who the catalog's voters are, and how soon after a failure.
const ASKING: (Duration, Duration) = (Duration::from_secs(10), Duration::from_secs(1));

impl Control {
    /// The cluster's time. A node whose own clock is wrong may take calls, and may lead the catalog.
    pub(crate) fn now(&self) -> Timestamp {
        self.net().now()
    }

    pub(crate) async fn keep_learning_voters(self) {
        loop {
            let led = self.group_status(GroupId::CATALOG, Timeouts::STATUS).await;
            let learnt = led.map(|led| self.net().set_catalog_voters(led.status.members));
            tokio::time::sleep(if learnt.is_ok() { ASKING.0 } else { ASKING.1 }).await;
        }
    }
}
