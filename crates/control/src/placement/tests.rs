use super::*;
use crate::layout::RegionState;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

struct World {
    layout: Layout,
    config: ClusterConfig,
    gone: BTreeSet<NodeId>,
    is_agreed: bool,
    distances: Distances,
    /// Each edge's, from cluster version 4.
    loops: Option<usize>,
}

impl World {
    /// Regions `r0`, `r1`… with so many edges each, numbered from 1, once they have settled.
    fn new(edges: &[usize], spanning: &[&str]) -> Self {
        let hosts: Vec<_> = edges.iter().map(|count| "a".repeat(*count)).collect();
        Self::on_hosts(&hosts, spanning)
    }

    /// The same, with a letter for each edge that names its host.
    fn on_hosts(regions: &[impl AsRef<str>], spanning: &[&str]) -> Self {
        Self::with_loops(regions, spanning, None)
    }

    fn with_loops(regions: &[impl AsRef<str>], spanning: &[&str], loops: Option<usize>) -> Self {
        let config = ClusterConfig::of_nodes(Vec::new(), "keys".into(), None);
        let mut world = Self {
            layout: Layout::default(),
            config,
            gone: BTreeSet::new(),
            is_agreed: true,
            distances: Distances::default(),
            loops,
        };
        for (region, hosts) in regions.iter().enumerate() {
            hosts.as_ref().chars().for_each(|host| world.add_on(&format!("r{region}"), host));
        }
        let nodes = world.layout.nodes.values().map(|node| node.config.clone()).collect();
        world.config = ClusterConfig::of_nodes(nodes, "keys".into(), None);
        world.config.spanning_regions = spanning.iter().map(|region| region.to_string()).collect();
        let members = world.config.catalog.clone();
        world.found(GroupRoute { group: GroupId::CATALOG, region: String::new(), members });
        world.settle();
        world
    }

    fn add(&mut self, region: &str) {
        self.add_on(region, 'a');
    }

    fn add_on(&mut self, region: &str, host: char) {
        let id = NodeId(self.layout.nodes.len() as u32 + 1);
        let config = NodeConfig {
            id,
            name: format!("n{id}"),
            role: Role::Edge,
            region: region.into(),
            host: host.into(),
            bind: None,
            url: None,
            port: 0,
            peer_port: 0,
            postgres_port: None,
            dir: <_>::default(),
            zone: None,
        };
        self.layout.nodes.insert(id, Node { config, state: NodeState::Active });
        self.layout.regions.entry(region.into()).or_default();
    }

    fn found(&mut self, route: GroupRoute) {
        self.layout.last_group = route.group;
        let group = GroupEntry { route, state: GroupState::Open, settled: true };
        assert!(self.layout.groups.insert(group.route.group, group).is_none());
    }

    /// Applies changes until there are none, and returns how many copies of groups they made.
    fn settle(&mut self) -> usize {
        let mut count = 0;
        for _ in 0..100 * self.loops.map_or(1, |loops| 3 * loops) {
            let up =
                self.layout.nodes.keys().filter(|id| !self.gone.contains(id)).copied().collect();
            let Self { layout, config, gone, distances, .. } = &*self;
            let has_majority = |group: &&GroupEntry| {
                let members = &group.route.members;
                2 * members.iter().filter(|member| !gone.contains(member)).count() > members.len()
            };
            let led = layout.groups.values().filter(has_majority);
            let led = led.map(|group| (group.route.group, group.route.members.clone())).collect();
            let is_agreed = self.is_agreed;
            let loops = &layout.nodes.keys().filter_map(|id| Some((*id, self.loops?))).collect();
            let changes =
                Placement { layout, config, is_agreed, up: &up, led: &led, gone, distances, loops }
                    .changes();
            if changes.is_empty() {
                return count;
            }
            for change in changes {
                match change {
                    Change::Found(routes) => routes.into_iter().for_each(|r| self.found(r)),
                    Change::Members { group, from, to } => {
                        let resizes = group == GroupId::CATALOG && to.len() != from.len();
                        assert!(!resizes || [3, 5].contains(&to.len()) || from.len() < MEMBERS);
                        assert!(to.len() >= from.len() || resizes, "only the catalog shrinks");
                        let hosts = |members| count_hosts(self.layout.configs(members));
                        let is_apart = self.layout.hosts_for_a_group() == MEMBERS;
                        assert!(
                            !is_apart || hosts(&to) >= hosts(&from).min(to.len()),
                            "{from:?} to {to:?}"
                        );
                        assert_eq!(to.iter().collect::<BTreeSet<_>>().len(), to.len());
                        let joiners = to.iter().filter(|member| !from.contains(member)).count();
                        assert!(
                            joiners <= 1 || from.len() < MEMBERS || resizes && to.len() == 5,
                            "{from:?} to {to:?}"
                        );
                        let region = &self.layout.groups[&group].route.region;
                        let is_inside =
                            |it: &NodeConfig| self.layout.jurisdictions.allow(region, &it.region);
                        assert!(
                            self.layout
                                .configs(&to)
                                .all(|it| is_inside(it) || from.contains(&it.id))
                        );
                        if self.config.spanning_regions.contains(region)
                            && self.layout.configs(&from).all(is_inside)
                        {
                            let at_home = |members| self.layout.count_in(region, members);
                            assert!(at_home(&to) <= at_home(&from).max(1), "{from:?} to {to:?}");
                        }
                        count += joiners;
                        self.layout.groups.get_mut(&group).unwrap().route.members = to;
                    }
                }
            }
        }
        panic!("placement never settles");
    }

    fn members(&self, region: &str) -> Vec<Vec<u32>> {
        let ids = |group: &GroupEntry| group.route.members.iter().map(|id| id.0).collect();
        self.layout.groups_in(region).map(ids).collect()
    }

    fn leaders(&self, region: &str) -> BTreeSet<u32> {
        self.members(region).iter().map(|members| members[0]).collect()
    }

    fn regions_of(&self, members: &[u32]) -> Vec<&str> {
        members.iter().map(|id| &*self.layout.nodes[&NodeId(*id)].config.region).collect()
    }

    /// The fewest hosts that any group is on.
    fn least_spread(&self) -> usize {
        let hosts = |group: &GroupEntry| count_hosts(self.layout.configs(&group.route.members));
        self.layout.groups.values().map(hosts).min().unwrap()
    }

    fn counts(&self, region: &str, node: u32) -> usize {
        self.members(region).iter().filter(|members| members.contains(&node)).count()
    }
}

#[test]
fn each_edge_leads_two_groups_that_different_edges_would_take_over() {
    let world = World::new(&[5, 3], &[]);
    let first = [[1, 2, 3], [2, 3, 4], [3, 4, 5], [4, 5, 1], [5, 1, 2]];
    let second = [[1, 3, 2], [2, 4, 3], [3, 5, 4], [4, 1, 5], [5, 2, 1]];
    assert_eq!(world.members("r0"), [first, second].concat());
    assert_eq!(
        world.members("r1"),
        [[6, 7, 8], [7, 8, 6], [8, 6, 7], [6, 8, 7], [7, 6, 8], [8, 7, 6]]
    );
}

#[test]
fn a_region_that_was_stored_with_one_group_for_each_edge_gains_the_others() {
    let mut world = World::new(&[3], &[]);
    let whole = world.members("r0");
    world.layout.last_group = GroupId(world.layout.last_group.0 - 3);
    world.layout.groups.retain(|id, _| *id <= world.layout.last_group);
    assert_eq!(world.members("r0"), [[1, 2, 3], [2, 3, 1], [3, 1, 2]]);
    assert_eq!((world.settle(), world.members("r0")), (0, whole));
}

#[test]
fn an_edges_homes_are_still_shared_after_edges_have_come_and_gone() {
    for (edges, gone) in (3..8).flat_map(|edges| (1..=edges).map(move |gone| (edges, gone))) {
        let mut world = World::new(&[edges], &[]);
        let is_shared = |world: &World| {
            let members = world.members("r0");
            members.iter().map(|it| &it[..2]).collect::<BTreeSet<_>>().len() == members.len()
        };
        world.gone = [NodeId(gone as u32)].into();
        world.settle();
        world.gone.clear();
        world.settle();
        assert!(is_shared(&world), "{:?}", world.members("r0"));
        world.add("r0");
        world.settle();
        assert!(is_shared(&world), "{:?}", world.members("r0"));
    }
}

#[test]
fn a_small_region_borrows_members_and_gives_them_back() {
    let mut world = World::new(&[1, 3], &[]);
    assert_eq!(world.regions_of(&world.members("r0")[0]), ["r0", "r1", "r1"]);
    world.add("r0");
    world.add("r0");
    world.settle();
    assert_eq!(world.leaders("r0"), [1, 5, 6].into());
    assert!(world.members("r0").iter().all(|members| world.regions_of(members) == ["r0"; 3]));
    assert_eq!(World::new(&[1], &[]).members("r0"), [[1]]);
}

#[test]
fn a_spanning_region_leads_at_home_and_follows_in_two_others() {
    let mut world = World::new(&[3, 3, 3], &["r1"]);
    world.add("r1");
    world.settle();
    assert_eq!(world.leaders("r1"), [4, 5, 6, 10].into());
    for members in world.members("r1") {
        assert_eq!(world.regions_of(&members).into_iter().collect::<BTreeSet<_>>().len(), 3);
    }
}

#[test]
fn a_member_that_stays_down_is_replaced_only_by_a_spare_in_its_region() {
    let mut world = World::new(&[4, 3], &[]);
    world.gone = [NodeId(2), NodeId(6)].into();
    world.settle();
    assert_eq!((world.counts("r0", 2), world.counts("r1", 6)), (0, 6));
    assert!(!world.leaders("r1").contains(&6));
    world.gone.clear();
    world.settle();
    assert_eq!((world.leaders("r0").len(), world.leaders("r1").len()), (4, 3));
    assert!((1..=4).all(|node| world.counts("r0", node) == 6));
}

#[test]
fn a_group_without_a_majority_is_left_as_it_is() {
    let mut world = World::new(&[3, 3], &[]);
    world.gone = [NodeId(5), NodeId(6)].into();
    assert_eq!(world.settle(), 0);
}

#[test]
fn an_added_node_takes_its_share_and_a_drained_one_gives_it_up() {
    let mut world = World::new(&[3, 3], &[]);
    world.add("r0");
    assert_eq!(world.settle(), 4, "no more copying than it takes");
    assert!([1, 2, 3, 7].iter().all(|node| world.counts("r0", *node) == 6));
    world.layout.nodes.get_mut(&NodeId(1)).unwrap().state = NodeState::Draining;
    world.settle();
    assert!(world.layout.is_clear_of(|node| node.id == NodeId(1)));
}

#[test]
fn the_catalog_leaves_an_evacuated_region_and_spreads_again_when_it_reopens() {
    let mut world = World::new(&[3, 3, 3], &[]);
    for (state, regions) in [(RegionState::Evacuating, 2), (RegionState::Open, 3)] {
        world.layout.regions.get_mut("r0").unwrap().state = state;
        world.settle();
        let catalog: BTreeSet<_> = world.regions_of(&world.members("")[0]).into_iter().collect();
        assert_eq!((catalog.len(), catalog.contains("r0")), (regions, regions == 3));
        assert_eq!(world.members("r0")[0], [1, 2, 3]);
    }
}

#[test]
fn members_are_on_three_hosts_however_the_edges_are_laid_out() {
    let layouts: [&[&str]; 7] = [
        &["aaabbbccc"],
        &["abcabcabc"],
        &["abbbbcc"],
        &["aAbc"],
        &["aaa", "bbb", "ccc"],
        &["aabb", "cde"],
        &["abc", "abc", "abc"],
    ];
    for (regions, spanning) in layouts.iter().flat_map(|it| [(it, &[][..]), (it, &["r0"])]) {
        let world = World::on_hosts(regions, spanning);
        assert_eq!(world.least_spread(), 3, "{regions:?}");
        assert_eq!(world.leaders("r0").len(), regions[0].len(), "{regions:?}");
    }
    let even = World::on_hosts(&["aaabbbccc"], &[]);
    assert!((1..=9).all(|node| even.counts("r0", node) == 6));
}

#[test]
fn groups_that_share_a_host_are_moved_apart() {
    let mut world = World::new(&[9], &[]);
    for (node, host) in world.layout.nodes.values_mut().zip("aaabbbccc".chars()) {
        node.config.host = host.into();
    }
    assert_eq!(world.least_spread(), 1);
    world.settle();
    assert_eq!((world.least_spread(), world.leaders("r0").len()), (3, 9));
}

#[test]
fn a_lost_host_is_not_made_up_for_on_the_other_two() {
    let mut world = World::on_hosts(&["aabbcc"], &[]);
    world.gone = [NodeId(5)].into();
    world.settle();
    assert_eq!((world.counts("r0", 5), world.least_spread()), (0, 3));
    world.gone.insert(NodeId(6));
    world.settle();
    assert_eq!((world.counts("r0", 6), world.least_spread()), (12, 3));
    world.add_on("r0", 'd');
    world.settle();
    assert_eq!((world.counts("r0", 6), world.least_spread()), (0, 3));
}

#[test]
fn a_spanning_group_leaves_an_evacuated_region_for_the_other_one_and_is_mended() {
    let mut world = World::new(&[3, 3, 3], &["r1"]);
    world.layout.regions.get_mut("r2").unwrap().state = RegionState::Evacuating;
    let mended = world.layout.groups_in("r1").next().unwrap().route.group;
    world.layout.groups.get_mut(&mended).unwrap().route.members = [4, 1, 5].map(NodeId).into();
    world.settle();
    for members in world.members("r1") {
        assert_eq!(world.regions_of(&members), ["r1", "r0", "r0"]);
    }
}

#[test]
fn a_region_of_one_edge_borrows_from_two_others() {
    let world = World::new(&[1, 3, 3], &[]);
    assert_eq!(world.regions_of(&world.members("r0")[0]), ["r0", "r1", "r2"]);
}

#[test]
fn groups_come_home_only_once_every_node_is_known_not_to_list_their_region() {
    let mut world = World::new(&[3, 3, 3], &["r1"]);
    let spread = world.members("r1");
    (world.config.spanning_regions, world.is_agreed) = (Vec::new(), false);
    world.settle();
    assert_eq!(world.members("r1")[..3], spread);
    world.is_agreed = true;
    world.settle();
    assert!(world.members("r1").iter().all(|members| world.regions_of(members) == ["r1"; 3]));
}

/// `settle` checks the rules at every step.
#[test]
fn the_rules_hold_through_random_evacuations_drains_and_replacements() {
    for seed in 0..300u64 {
        let mut draws =
            (0..).map(|n| BuildHasherDefault::<DefaultHasher>::new().hash_one((seed, n)));
        let mut below = |end: usize| draws.next().unwrap() as usize % end;
        let mut hosts = 'ā'..;
        let regions: Vec<String> =
            (0..3 + below(2)).map(|_| hosts.by_ref().take(1 + below(4)).collect()).collect();
        let mut world = World::on_hosts(&regions, &["r0"]);
        world.loops = (seed % 3 == 0).then_some(2);
        for _ in 0..12 {
            for _ in 0..1 + below(2) {
                let node = NodeId(1 + below(world.layout.nodes.len()) as u32);
                let region = format!("r{}", below(regions.len()));
                let (layout, gone) = (&mut world.layout, &mut world.gone);
                match below(7) {
                    0 => layout.regions.get_mut(&region).unwrap().state = RegionState::Evacuating,
                    1 => layout.regions.get_mut(&region).unwrap().state = RegionState::Open,
                    2 => layout.nodes.get_mut(&node).unwrap().state = NodeState::Draining,
                    3 => layout.nodes.get_mut(&node).unwrap().state = NodeState::Active,
                    4 => _ = gone.insert(node),
                    5 => gone.clear(),
                    _ => world.add_on(&region, hosts.next().unwrap()),
                }
            }
            world.settle();
            assert_eq!(world.least_spread(), 3, "seed {seed}");
            if world.gone.is_empty() && world.layout.edges_abroad("r0").count() >= 2 {
                for group in world.layout.groups_in("r0") {
                    assert!(world.layout.count_in("r0", &group.route.members) <= 1, "seed {seed}");
                }
            }
        }
    }
}

#[test]
fn a_group_is_lost_by_the_deaths_of_its_voters_and_not_of_those_that_it_should_have() {
    use tidewater_model::home::{Electorates, NodeStatus};
    let ids = |nodes: &[u32]| nodes.iter().copied().map(NodeId).collect::<Vec<_>>();
    // Node 4 is taking the place of node 3.
    let route = GroupRoute { group: GroupId(2), region: "r0".into(), members: ids(&[1, 2, 4]) };
    let is_lost = |sets: &[&[u32]], dead: &[u32], silent: &[u32]| {
        let mut layout = World::new(&[4], &[]).layout;
        ids(dead).iter().for_each(|id| layout.nodes.get_mut(id).unwrap().state = NodeState::Dead);
        let sets = sets.iter().map(|set| ids(set)).collect();
        let log = Electorates { group: route.group, last: <_>::default(), sets, dead: Vec::new() };
        let status = NodeStatus { electorates: vec![log], ..NodeStatus::default() };
        let answering = (1..=4).filter(|id| !dead.contains(id) && !silent.contains(id));
        layout
            .has_lost_majority(&route, &answering.map(|id| (NodeId(id), status.clone())).collect())
    };
    let (before, swap): (&[&[u32]], &[&[u32]]) = (&[&[1, 2, 3]], &[&[1, 2, 4], &[1, 2, 3]]);
    assert!(is_lost(before, &[1, 3], &[]) && is_lost(swap, &[1, 3], &[]));
    assert!(!is_lost(before, &[2, 4], &[]) && is_lost(swap, &[2, 4], &[]));
    assert!(!is_lost(swap, &[3, 4], &[]));
    assert!(!is_lost(before, &[1, 3], &[4]));
    assert!(is_lost(before, &[1, 2], &[3, 4]));
}

impl World {
    /// How many of the catalog's voters each region has.
    fn voters(&self) -> Vec<usize> {
        let members = &self.layout.groups[&GroupId::CATALOG].route.members;
        self.layout.regions.keys().map(|region| self.layout.count_in(region, members)).collect()
    }
}

#[test]
fn the_catalog_has_five_voters_where_they_outlast_more_than_three() {
    let shapes: [(&[&str], &[usize]); 9] = [
        (&["abc"], &[3]),
        (&["abcd"], &[3]),
        (&["abcdabcd"], &[3]),
        (&["abcde"], &[5]),
        (&["abc", "def"], &[3, 2]),
        (&["abc", "def", "g"], &[2, 2, 1]),
        (&["abcde", "f", "g"], &[1, 1, 1]),
        (&["aaa", "aaa", "aaa"], &[2, 2, 1]),
        (&["abc", "def", "ghi", "jkl", "mno", "pqr"], &[1, 1, 1, 1, 1, 0]),
    ];
    for (hosts, voters) in shapes {
        let mut world = World::on_hosts(hosts, &[]);
        assert_eq!(world.voters(), voters, "{hosts:?}");
        let members = &mut world.layout.groups.get_mut(&GroupId::CATALOG).unwrap().route.members;
        assert_eq!(*members, world.config.catalog, "a new cluster's voters stay");
        members.truncate(3);
        world.settle();
        assert_eq!(world.voters().iter().max(), voters.iter().max(), "{hosts:?}, from three");
        assert_eq!(
            world.members("")[0].len(),
            voters.iter().sum::<usize>(),
            "{hosts:?}, from three"
        );
    }
}

#[test]
fn the_catalog_shrinks_only_when_edges_are_let_go_and_keeps_those_that_are_up() {
    let mut world = World::on_hosts(&["abcde"], &[]);
    world.gone.insert(NodeId(2));
    world.settle();
    assert_eq!(world.voters(), [5]);
    let set_state = |world: &mut World, state| {
        world.layout.nodes.get_mut(&NodeId(3)).unwrap().state = state;
        world.settle();
    };
    set_state(&mut world, NodeState::Draining);
    assert_eq!(world.members(""), [[1, 4, 5]]);
    set_state(&mut world, NodeState::Active);
    assert_eq!(world.members(""), [[1, 4, 5]], "it never has four");
    world.gone.clear();
    world.settle();
    assert_eq!(world.voters(), [5]);
}

#[test]
fn the_catalog_lets_a_drained_member_go_while_its_only_spare_is_down() {
    let mut world = World::on_hosts(&["abcdef"], &[]);
    let members = world.layout.groups[&GroupId::CATALOG].route.members.clone();
    assert_eq!(members.len(), 5);
    world.gone.extend((1..=6).map(NodeId).filter(|it| !members.contains(it)));
    world.settle();
    world.layout.nodes.get_mut(&members[4]).unwrap().state = NodeState::Draining;
    world.settle();
    assert!(!world.layout.groups[&GroupId::CATALOG].route.members.contains(&members[4]));
}

#[test]
fn the_catalog_outlasts_any_one_of_three_zones() {
    for (zones, voters) in [("xxxxyyz", 5), ("xxxxxyz", 3)] {
        let mut world = World::on_hosts(&["abcdefg"], &[]);
        let nodes = world.layout.nodes.values_mut();
        nodes.zip(zones.chars()).for_each(|(node, zone)| node.config.zone = Some(zone.into()));
        world.settle();
        let members = &world.members("")[0];
        let in_x = members.iter().filter(|id| zones.as_bytes()[**id as usize - 1] == b'x').count();
        assert_eq!((members.len(), in_x), (voters, voters / 2), "{zones}");
    }
}

mod residency;
mod spread;
mod zones;
