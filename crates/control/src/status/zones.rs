//! Which groups would stop with one zone.

use super::{Findings, Problem};
use std::collections::{BTreeMap, BTreeSet};

impl Findings<'_> {
    pub(super) fn check_zones(&mut self) {
        let mut needing = BTreeMap::<_, usize>::new();
        for (id, group) in &self.layout.groups {
            let voters = self.survey.groups.get(id).map(|led| &led.status.members);
            let voters = voters.unwrap_or(&group.route.members);
            let zones = || self.layout.configs(voters).filter_map(|node| node.whole_zone());
            let is_needed = |zone: &_| 2 * zones().filter(|it| it == zone).count() >= voters.len();
            for zone in zones().filter(is_needed).collect::<BTreeSet<_>>() {
                *needing.entry(zone).or_default() += 1;
            }
        }
        for ((region, zone), groups) in needing {
            self.warnings.push(Problem {
                what: format!("{groups} groups would not survive the loss of zone {zone} in {region}"),
                remedy: format!(
                    "see that {region} has edges up in three zones, and they move apart by themselves"
                ),
            });
        }
    }
}
