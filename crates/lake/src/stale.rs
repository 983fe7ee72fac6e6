//! Names the regions whose recent writes the newest snapshot may lack.
//!
//! Snapshots go on without a region that is down or cut off, and nothing in an answer's rows shows that.

use crate::Lake;
use std::collections::BTreeSet;
use std::time::Duration;
use tidewater_model::GroupId;

/// The promised lag. An idle lake commits more often than this.
const STALE_AFTER: Duration = Duration::from_secs(30);

pub(crate) type RegionOf = Box<dyn Fn(GroupId) -> Option<String> + Send + Sync>;

impl Lake {
    pub fn name_regions_with(
        &self,
        region_of: impl Fn(GroupId) -> Option<String> + Send + Sync + 'static,
    ) {
        self.region_of.get_or_init(|| Box::new(region_of));
    }

    /// As of the last `head` that this node read. A group whose region it doesn't know is named itself.
    pub fn stale_regions(&self) -> Vec<String> {
        let (head, now) = (self.objects.latest(), self.options.now());
        let name = |(_, group): (_, GroupId)| {
            let region = self.region_of.get().and_then(|region_of| region_of(group));
            region.unwrap_or_else(|| format!("group {group}"))
        };
        let homes = head.lags().filter(|(_, group)| *group != GroupId::CATALOG);
        let stale = homes.filter(|(since, _)| now.since(*since) > STALE_AFTER);
        Vec::from_iter(stale.map(name).collect::<BTreeSet<_>>())
    }
}
