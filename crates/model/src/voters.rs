//! Which edges vote in the catalog's group.
//!
//! Five voters outlast any two machines. A cluster keeps three if five would have to share a host, or
//! would depend on one region or zone where three need not. Four outlast no more than three do.

use crate::config::NodeConfig;
use crate::hosts::{count_hosts, region_that_the_catalog_needs};

pub const FEW_VOTERS: usize = 3;
pub const VOTERS: usize = 5;

/// Up to five of the edges, such that however many are taken from the front are on as many hosts as
/// they can be, and then spread as evenly over regions and zones. `preference` decides the rest: it gets an edge
/// and those that are seated, and the least wins.
pub fn rank<Key: Ord>(
    mut edges: Vec<&NodeConfig>,
    preference: impl Fn(&NodeConfig, &[&NodeConfig]) -> Key,
) -> Vec<&NodeConfig> {
    let mut seated: Vec<&NodeConfig> = Vec::new();
    while seated.len() < VOTERS {
        let order = |at: &usize| {
            let edge = edges[*at];
            let on_host = seated.iter().filter(|it| it.machine() == edge.machine()).count();
            let in_region = seated.iter().filter(|it| it.region == edge.region).count();
            let in_zone = seated.iter().filter(|it| it.shares_zone(edge)).count();
            (on_host, in_region, in_zone, preference(edge, &seated))
        };
        let Some(best) = (0..edges.len()).min_by_key(order) else { break };
        seated.push(edges.remove(best));
    }
    seated
}

/// How many of the `ranked` should vote. A cluster with under three hosts can't keep any group apart.
pub fn how_many(ranked: &[&NodeConfig]) -> usize {
    let shares_a_host = (FEW_VOTERS..VOTERS).contains(&count_hosts(ranked.iter().copied()));
    let needs_a_region = |count| region_that_the_catalog_needs(&ranked[..count]).is_some();
    let needs_a_zone = |count: usize| {
        let voters = &ranked[..count];
        voters.iter().any(|one| 2 * voters.iter().filter(|it| it.shares_zone(one)).count() >= count)
    };
    let is_better = ranked.len() == VOTERS
        && !shares_a_host
        && (needs_a_region(FEW_VOTERS) || !needs_a_region(VOTERS))
        && (needs_a_zone(FEW_VOTERS) || !needs_a_zone(VOTERS));
    if is_better { VOTERS } else { FEW_VOTERS }
}
