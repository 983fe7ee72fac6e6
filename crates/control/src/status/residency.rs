//! Which copies are outside their jurisdiction, and which regions can't keep theirs inside.

use super::Findings;
use std::collections::{BTreeMap, BTreeSet};

impl Findings<'_> {
    /// The edges outside a region's jurisdiction that have yet to purge its rows: they have left its
    /// groups, or were the home of a database that has moved there.
    fn outside_logs_of(&self, region: &str) -> Vec<String> {
        let is_of_region =
            |id| self.layout.groups.get(id).is_some_and(|it| it.route.region == region);
        let keepers = self.survey.nodes.iter().filter(|(_, status)| {
            status.residue.iter().flat_map(|it| &it.logged).any(is_of_region)
        });
        let edges = keepers.filter_map(|(id, _)| self.config.node(*id));
        let outside = edges.filter(|edge| !self.layout.jurisdictions.allow(region, &edge.region));
        outside.map(|edge| edge.name.clone()).collect()
    }

    /// The edges outside a region's jurisdiction that were in its groups, and can't say what they still have.
    fn silent_leavers_of(&self, region: &str) -> BTreeSet<String> {
        let layout = &self.layout;
        let former = layout.groups_in(region).filter_map(|it| {
            let holders = layout.configs(layout.former_holders.get(&it.route.group)?);
            Some(holders.filter(|edge| !it.route.members.contains(&edge.id)))
        });
        let outside = former.flatten().filter(|it| !layout.jurisdictions.allow(region, &it.region));
        let silent =
            outside.filter(|it| layout.is_needed(it.id) && !self.survey.nodes.contains_key(&it.id));
        silent.map(|edge| edge.name.clone()).collect()
    }

    pub(super) fn check_residency(&mut self) {
        let layout = self.layout.clone();
        for region in layout.regions.keys() {
            let Some(name) = layout.jurisdictions.of(region) else { continue };
            let mut outside = BTreeMap::<_, Vec<_>>::new();
            for route in layout.groups_in(region).map(|group| &group.route) {
                for edge in layout.outsiders(route) {
                    outside.entry(edge).or_default().push(route.group.to_string());
                }
            }
            for (edge, groups) in outside {
                self.problem(
                    format!(
                        "{edge} is outside jurisdiction {name}, and holds copies of these groups \
                         of {region}: {}",
                        groups.join(", ")
                    ),
                    format!(
                        "see that {name} has edges up on three hosts, and they move in by themselves"
                    ),
                );
            }
            for edge in self.outside_logs_of(region) {
                self.problem(
                    format!(
                        "{edge} is outside jurisdiction {name}, and its log still has writes of {region}"
                    ),
                    "see that every member of its other groups is up, and they go by themselves",
                );
            }
            for edge in self.silent_leavers_of(region) {
                self.problem(
                    format!(
                        "{edge} is outside jurisdiction {name} and doesn't answer, so it may still \
                         have rows of the groups of {region} that it was in"
                    ),
                    "start it, and any such rows go by themselves. If it is gone, declare it dead",
                );
            }
            if layout.is_open(region) && layout.lacks_room_inside(region) {
                self.problem(
                    format!("jurisdiction {name} has too few edges for the groups of {region}"),
                    format!("add edges in {name}, until they are on three hosts"),
                );
            }
        }
    }
}
