//! Whether a region could lose an edge, and still keep up.
//!
//! An edge's heirs take over its CPU time in the proportion of its groups' requests. That counts its work
//! as a follower too, and a busier edge does more for each core, so the warning comes early rather than late.

use super::{Findings, Problem};
use std::collections::BTreeMap;
use tidewater_model::{GroupId, NodeId};

/// Queues grow long before an edge's cores are all busy.
const FULL: f32 = 0.9;
/// With fewer requests in a second, an edge's CPU goes to other work, which would not follow its groups.
const LEAST_RATE: f32 = 100.0;

/// A group's leader, its heir, and its requests in a second.
type Led = (NodeId, NodeId, f32);

/// The cores that an edge has lately used, and how many it has.
type Cores = (f32, f32);

/// The edge whose loss would fill another the most, that other, and the share of its cores that it would need.
fn worst_loss(groups: &[Led], cores: &BTreeMap<NodeId, Cores>) -> Option<(NodeId, NodeId, f32)> {
    let (mut led, mut inherited) = (BTreeMap::new(), BTreeMap::new());
    for (leader, heir, rate) in groups {
        *led.entry(*leader).or_insert(0.0) += rate;
        *inherited.entry((*leader, *heir)).or_insert(0.0) += rate;
    }
    let losses = inherited.into_iter().filter_map(|((lost, heir), rate)| {
        let ((used, _), (own, all)) = (cores.get(&lost)?, cores.get(&heir)?);
        (led[&lost] >= LEAST_RATE).then(|| (lost, heir, (own + used * rate / led[&lost]) / all))
    });
    losses.max_by(|a, b| a.2.total_cmp(&b.2))
}

impl Findings<'_> {
    pub(super) fn check_headroom(&mut self) {
        let cores = self.checkups.iter().filter_map(|(id, checkup)| {
            let profile = checkup.profile.as_ref()?;
            Some((*id, (*profile.busy_cores?, f32::from(*profile.loops?))))
        });
        let cores = cores.collect();
        for region in self.layout.regions.keys() {
            let routes = self.layout.open_groups(region).filter(|it| it.group != GroupId::CATALOG);
            let groups = routes.filter_map(|route| {
                let led = self.survey.groups.get(&route.group)?;
                let is_heir = |it: &&NodeId| **it != led.leader && led.status.healthy.contains(it);
                let heir = route.members.iter().find(is_heir)?;
                Some((led.leader, *heir, led.status.requests_per_second))
            });
            let worst = worst_loss(&Vec::from_iter(groups), &cores);
            if let Some((lost, heir, share)) = worst.filter(|(.., share)| *share > FULL) {
                let [lost, heir] = [lost, heir].map(|id| self.names([&id]).concat());
                self.warnings.push(Problem {
                    what: format!(
                        "{region} is too full to lose an edge: without {lost}, {heir} would need \
                         {:.0}% of its cores",
                        100.0 * share
                    ),
                    remedy: format!("add an edge to {region}, or give its edges more cores"),
                });
            }
        }
    }
}

#[test]
fn three_edges_are_too_full_above_six_tenths_and_seven_above_three_quarters() {
    let needed = |edges: u32, used: f32, rate: f32| {
        let pairs = (0..edges).flat_map(|leader| (0..edges).map(move |heir| (leader, heir)));
        let groups = pairs.filter(|(a, b)| a != b).map(|(a, b)| (NodeId(a), NodeId(b), rate));
        let cores = (0..edges).map(|edge| (NodeId(edge), (used, 8.0))).collect();
        worst_loss(&Vec::from_iter(groups), &cores).map(|(.., share)| share > FULL)
    };
    assert_eq!([needed(3, 4.7, 500.0), needed(3, 4.9, 500.0)], [Some(false), Some(true)]);
    assert_eq!([needed(7, 6.1, 500.0), needed(7, 6.3, 500.0)], [Some(false), Some(true)]);
    assert_eq!(needed(3, 8.0, 1.0), None);
}
