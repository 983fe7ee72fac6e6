use super::*;

impl World {
    /// Binds these regions to one jurisdiction, and settles.
    fn bind(mut self, regions: &[&str]) -> Self {
        let regions = regions.iter().map(|it| it.to_string()).collect();
        self.layout.jurisdictions.0.insert(("eu".into(), regions));
        self.settle();
        self
    }

    /// The regions that hold copies of a region's groups.
    fn holding(&self, region: &str) -> Vec<&str> {
        Vec::from_iter(BTreeSet::from_iter(self.regions_of(&self.members(region).concat())))
    }

    fn bury(&mut self, edge: u32) {
        self.gone.insert(NodeId(edge));
        self.layout.nodes.get_mut(&NodeId(edge)).unwrap().state = NodeState::Dead;
        self.settle();
    }
}

#[test]
fn a_dead_member_waits_for_an_edge_inside_the_jurisdiction() {
    let mut world = World::new(&[3, 3], &[]).bind(&["r0"]);
    world.bury(3);
    assert_eq!((world.holding("r0"), world.counts("r0", 3)), (vec!["r0"], 6));
    assert!(world.layout.lacks_room_inside("r0"));
    world.add("r0");
    world.settle();
    assert_eq!((world.holding("r0"), world.counts("r0", 3)), (vec!["r0"], 0));
}

#[test]
fn members_are_borrowed_inside_it_though_a_region_outside_is_nearer() {
    let mut world = World::new(&[3, 3, 3], &[]).bind(&["r0", "r2"]);
    world.distances.note("r0", "r1", std::time::Duration::from_millis(5));
    world.bury(3);
    assert_eq!((world.holding("r0"), world.counts("r0", 3)), (vec!["r0", "r2"], 0));
}

#[test]
fn a_group_spans_only_as_far_as_its_jurisdiction_does() {
    for inside in [&["r0"][..], &["r0", "r3"], &["r0", "r3", "r4"]] {
        let world = World::new(&[3, 3, 3, 3, 3], &["r0"]).bind(inside);
        assert_eq!(world.holding("r0"), inside);
        let mut groups = world.layout.groups_in("r0");
        let at_home = if inside.len() == 1 { 3 } else { 1 };
        assert!(groups.all(|it| world.layout.count_in("r0", &it.route.members) == at_home));
    }
}

#[test]
fn a_member_that_is_outside_already_stays_until_it_can_move_in() {
    let mut world = World::new(&[2, 3], &[]).bind(&["r0"]);
    assert_eq!(world.holding("r0"), ["r0", "r1"]);
    assert!(world.layout.check_receives("r0").unwrap_err().message.contains("fewer than three"));
    world.add("r0");
    world.settle();
    assert_eq!(world.holding("r0"), ["r0"]);
    world.layout.check_receives("r0").unwrap();
}

#[test]
fn a_new_region_founds_no_group_until_its_jurisdiction_has_three_edges() {
    let mut world = World::new(&[3], &[]).bind(&["r1"]);
    let groups = [(); 3].map(|()| {
        world.add("r1");
        world.settle();
        world.members("r1").len()
    });
    assert_eq!((groups, world.holding("r1")), ([0, 0, 6], vec!["r1"]));
}

#[test]
fn a_voter_outside_is_replaced_though_the_edge_that_was_to_replace_it_died() {
    let mut world = World::new(&[2, 2, 2], &["r0"]).bind(&["r0", "r1"]);
    world.bury(4);
    let ids = |ids: &[u32]| Vec::from_iter(ids.iter().copied().map(NodeId));
    let (group, from) = (GroupId(2), ids(&[1, 3, 4]));
    world.layout.groups.get_mut(&group).unwrap().route.members = from.clone();
    let World { layout, config, gone, distances, .. } = &world;
    let (up, led) =
        (&BTreeSet::from_iter(ids(&[1, 2, 3, 5, 6])), &[(group, ids(&[1, 5, 3]))].into());
    let loops = &BTreeMap::new();
    let changes =
        Placement { layout, config, is_agreed: true, up, led, gone, distances, loops }.changes();
    assert_eq!(changes, [Change::Members { group, from, to: ids(&[1, 3, 2]) }]);
}

#[test]
fn balancing_moves_nothing_into_a_group_with_a_member_outside() {
    let shifts = |world: &World| {
        let mut survey = crate::survey::Survey::default();
        for (group, databases) in world.layout.groups_in("r0").zip([1000, 0]) {
            survey.groups.entry(group.route.group).or_default().status.databases = databases;
        }
        let mut balancer = crate::balance::Balancer::default();
        let mut due = |seconds| {
            balancer.due(&world.layout, &survey, "r0", std::time::Duration::from_secs(seconds))
        };
        due(0).len() + due(60).len()
    };
    let world = World::new(&[2, 3], &[]);
    assert_eq!(shifts(&world), 1);
    assert_eq!(shifts(&world.bind(&["r0"])), 0);
}
