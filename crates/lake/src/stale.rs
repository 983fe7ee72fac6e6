//! Names the regions whose recent writes the newest snapshot may lack.
//!
//! Snapshots go on without a region that is down or cut off, and nothing in an answer's rows shows that.

use crate::manifest::Head;
use crate::{Lake, View};
use std::collections::BTreeSet;
use std::time::Duration;
use tidewater_model::{GroupId, Timestamp};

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
        self.regions_of(self.lagging_groups())
    }

    /// The same for a view that was the newest just now. It adds the regions that a reseed had yet to put back.
    pub fn stale_regions_in(&self, view: &View) -> Vec<String> {
        let head = self.objects.latest();
        let missing = refills(&head).filter(|(_, end)| *end > view.time).map(|it| it.0);
        self.regions_of(missing.chain(self.lagging_groups()))
    }

    /// Whether a view is from before the last reseed of the lake had put every group back.
    pub fn awaits_reseed(&self, view: &View) -> bool {
        refills(&self.objects.latest()).any(|(_, end)| end > view.time)
    }

    fn lagging_groups(&self) -> Vec<GroupId> {
        let (head, now) = (self.objects.latest(), self.options.now());
        head.lags().filter(|(since, _)| now.since(*since) > STALE_AFTER).map(|it| it.1).collect()
    }

    fn regions_of(&self, groups: impl IntoIterator<Item = GroupId>) -> Vec<String> {
        let name = |group: GroupId| {
            let region = self.region_of.get().and_then(|region_of| region_of(group));
            region.unwrap_or_else(|| format!("group {group}"))
        };
        let homes = groups.into_iter().filter(|group| *group != GroupId::CATALOG);
        Vec::from_iter(homes.map(name).collect::<BTreeSet<_>>())
    }
}

/// When each group was back in a lake that was reseeded. That of one which isn't yet lies in the future.
fn refills(head: &Head) -> impl Iterator<Item = (GroupId, Timestamp)> {
    let lost = head.lineage.iter().flat_map(|it| &it.lost);
    let reseeded_at = Some(head.reseeded_at()).filter(|it| it.0 > 0);
    let of_lake = lost.filter(move |(_, times)| Some(times.start) <= reseeded_at);
    of_lake.map(|(group, times)| (*group, times.end))
}
