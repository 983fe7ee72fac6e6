//! Orders of answers that a real cluster rarely gives.

use super::*;
use crate::layout::{GroupState, Node, Region, RegionState};
use tidewater_model::home::{GroupRoute, GroupStatus, NodeStatus};

const GROUP: GroupId = GroupId(2);
const EDGE: NodeId = NodeId(1);

/// The edge answered while the group had no leader.
fn problems(layout: Layout, groups: BTreeMap<GroupId, LeaderReport>) -> String {
    let config = &ClusterConfig::of_nodes(Vec::new(), "keys".into(), None);
    let nodes = [(EDGE, NodeStatus { groups: vec![GROUP], ..NodeStatus::default() })].into();
    let (survey, (checkups, up, problems, warnings)) =
        (Survey { nodes, groups, ..Survey::default() }, <_>::default());
    let mut findings = Findings { config, layout, survey, checkups, up, problems, warnings };
    findings.check_vouching();
    findings.check_groups();
    findings.problems.into_iter().map(|problem| problem.what).collect()
}

#[test]
fn a_group_that_began_to_wait_after_its_edge_had_answered_is_named() {
    let route = GroupRoute { group: GROUP, region: "oslo".into(), members: vec![EDGE] };
    let entry = GroupEntry { route, state: GroupState::Open, settled: true };
    let layout = Layout { groups: [(GROUP, entry)].into(), ..Layout::default() };
    let status = GroupStatus { awaits_witness: true, ..GroupStatus::default() };
    let said = problems(layout, [(GROUP, LeaderReport { leader: EDGE, status })].into());
    assert!(said.contains("1 of the groups in oslo has restarted"), "{said}");
}

#[test]
fn an_open_region_whose_groups_have_yet_to_be_placed_is_named() {
    let config = json!({"id": EDGE, "name": "oslo-1", "role": "edge", "region": "oslo",
        "host": "a", "port": 0, "peer_port": 0, "dir": ""});
    let config = serde_json::from_value(config).unwrap();
    let mut layout = Layout {
        regions: [("oslo".into(), Region::default())].into(),
        nodes: [(EDGE, Node { config, state: NodeState::Active })].into(),
        ..Layout::default()
    };
    let said = problems(layout.clone(), BTreeMap::new());
    assert!(said.contains("oslo has no group that takes databases"), "{said}");
    layout.regions.get_mut("oslo").unwrap().state = RegionState::Evacuated;
    assert!(!problems(layout, BTreeMap::new()).contains("oslo"));
}

#[test]
fn a_group_with_no_leader_is_named_without_the_catalog() {
    assert!(problems(Layout::default(), BTreeMap::new()).contains("group 2 has no leader"));
}
