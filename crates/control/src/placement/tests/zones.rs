use super::*;
use std::time::Duration;

impl World {
    fn set_zone(&mut self, node: usize, zone: char) {
        self.layout.nodes.get_mut(&NodeId(node as u32)).unwrap().config.zone = Some(zone.into());
    }

    fn zones_of(&self, nodes: &[NodeId]) -> usize {
        BTreeSet::from_iter(self.layout.configs(nodes).map(|node| &node.zone)).len()
    }
}

#[test]
fn groups_move_apart_once_edges_have_zones_and_all_edges_still_lead() {
    let mut world = World::on_hosts(&["abcdef"], &[]);
    (1..).zip("xxyyzz".chars()).for_each(|(node, zone)| world.set_zone(node, zone));
    world.settle();
    assert!(world.layout.groups_in("r0").all(|group| world.zones_of(&group.route.members) == 3));
    assert_eq!(world.leaders("r0").len(), 6);
    assert!((1..=6).all(|node| world.counts("r0", node) == 6), "{:?}", world.members("r0"));
}

/// `settle` fails if members go round and round.
#[test]
fn groups_are_in_as_many_zones_as_are_up_through_drains_deaths_and_additions() {
    for seed in 0..300u64 {
        let mut draws =
            (0..).map(|n| BuildHasherDefault::<DefaultHasher>::new().hash_one((seed, n)));
        let mut below = |end: usize| draws.next().unwrap() as usize % end;
        let (mut hosts, zones) = ('ā'.., &['w', 'x', 'y', 'z'][below(4)..]);
        let mut world =
            World::on_hosts(&[String::from_iter(hosts.by_ref().take(4 + below(3)))], &[]);
        (1..=world.layout.nodes.len()).for_each(|id| world.set_zone(id, zones[below(zones.len())]));
        world.loops = (seed % 4 == 0).then_some(1);
        for _ in 0..6 {
            world.gone.clear();
            world.layout.nodes.values_mut().for_each(|node| node.state = NodeState::Active);
            let node = NodeId(1 + below(world.layout.nodes.len()) as u32);
            match below(3) {
                0 => world.layout.nodes.get_mut(&node).unwrap().state = NodeState::Draining,
                1 => _ = world.gone.insert(node),
                _ => {
                    world.add_on("r0", hosts.next().unwrap());
                    world.set_zone(world.layout.nodes.len(), zones[below(zones.len())]);
                }
            }
            world.settle();
            let usable = world.layout.active_edges().map(|edge| edge.id);
            let usable = Vec::from_iter(usable.filter(|id| !world.gone.contains(id)));
            for GroupEntry { route, .. } in world.layout.groups_in("r0") {
                assert!(route.members.iter().all(|it| usable.contains(it)), "seed {seed}");
                let most = world.zones_of(&usable).min(MEMBERS);
                assert_eq!(world.zones_of(&route.members), most, "seed {seed}");
            }
        }
    }
}

#[test]
fn a_small_region_borrows_from_the_regions_that_were_measured_to_be_nearest() {
    let mut world = World::new(&[3, 3, 3, 3], &[]);
    for (region, ms) in [("r0", 150), ("r2", 40), ("r3", 20)] {
        world.distances.note("r4", region, Duration::from_millis(ms));
    }
    world.add("r4");
    world.settle();
    assert_eq!(world.regions_of(&world.members("r4")[0]), ["r4", "r3", "r2"]);
}
