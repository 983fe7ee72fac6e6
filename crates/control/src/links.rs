//! Puts broken links into as few words as will name them all.

use std::collections::{BTreeMap, BTreeSet};
use tidewater_model::NodeId;
use tidewater_model::config::{LAKE_REGION, NodeConfig};

/// The ends of each link in `broken`, among `nodes` that are up. A region stands for all its nodes.
pub fn name_broken(
    nodes: &[&NodeConfig],
    broken: &BTreeSet<(NodeId, NodeId)>,
) -> Vec<(String, String)> {
    let mut left: BTreeSet<_> = broken.iter().flat_map(|(a, b)| [(*a, *b), (*b, *a)]).collect();
    let mut regions = BTreeMap::<&str, Vec<NodeId>>::new();
    nodes.iter().for_each(|node| regions.entry(&node.region).or_default().push(node.id));
    let regions = regions.into_iter().filter(|(_, nodes)| nodes.len() > 1);
    let regions = regions.map(|(region, nodes)| (place(region), nodes));
    let mut alone: Vec<_> = nodes.iter().map(|node| (&*node.name, vec![node.id])).collect();
    alone.sort_by_cached_key(|(_, node)| {
        std::cmp::Reverse(left.iter().filter(|(end, _)| *end == node[0]).count())
    });
    let ends: Vec<_> = regions.chain(alone).collect();
    let mut named = Vec::new();
    for (name, near) in &ends {
        let mut others = Vec::new();
        for (other, far) in &ends {
            let pairs = || near.iter().flat_map(|a| far.iter().flat_map(|b| [(*a, *b), (*b, *a)]));
            if pairs().all(|pair| left.contains(&pair)) {
                for pair in pairs() {
                    left.remove(&pair);
                }
                others.push(*other);
            }
        }
        named.extend((!others.is_empty()).then(|| (name.to_string(), others.join(", "))));
    }
    named
}

/// A region's name, as operators know it.
pub fn place(region: &str) -> &str {
    if region == LAKE_REGION { "the lake" } else { region }
}
