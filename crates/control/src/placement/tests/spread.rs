use super::*;

fn region(edges: usize, loops: usize) -> World {
    World::with_loops(&[String::from_iter(('ā'..).take(edges))], &[], Some(loops))
}

impl World {
    /// How many of an edge's groups each other edge would take over.
    fn heirs_of(&self, leader: u32) -> Vec<usize> {
        let mut heirs = BTreeMap::new();
        for members in self.members("r0").iter().filter(|members| members[0] == leader) {
            *heirs.entry(members[1]).or_default() += 1;
        }
        heirs.into_values().collect()
    }
}

#[test]
fn an_edge_has_two_groups_for_each_loop_and_six_to_eight_heirs_where_the_region_has_them() {
    let shapes: [(usize, usize, &[usize]); 8] = [
        (3, 1, &[1; 2]),
        (3, 8, &[8; 2]),
        (4, 3, &[2; 3]),
        (5, 1, &[1; 4]),
        (7, 1, &[1; 6]),
        (16, 1, &[1; 6]),
        (16, 2, &[1; 8]),
        (16, 8, &[2; 8]),
    ];
    for (edges, loops, heirs) in shapes {
        let world = region(edges, loops);
        for edge in 1..=edges as u32 {
            assert_eq!(world.heirs_of(edge), heirs, "{edges} edges of {loops} loops");
            assert_eq!(world.counts("r0", edge), MEMBERS * heirs.iter().sum::<usize>());
        }
    }
    assert_eq!(World::with_loops(&["ab", "cde"], &["r1"], Some(4)).layout.groups.len(), 1 + 5 * 4);
}

#[test]
fn the_groups_that_fall_to_one_loop_have_the_same_followers() {
    for (edges, loops) in [(3, 3), (9, 3), (16, 4)] {
        let members = region(edges, loops).members("r0");
        let led = Vec::from_iter(members.iter().filter(|members| members[0] == 2));
        for (first, second) in led.iter().zip(&led[loops..]) {
            assert_eq!(**second, [first[0], first[2], first[1]], "{led:?}");
        }
    }
}

#[test]
fn a_region_gains_its_groups_when_its_update_is_finalized_and_copies_none() {
    for edges in [3, 4, 9] {
        let mut world = World::new(&[edges], &[]);
        world.loops = Some(3);
        assert_eq!(world.settle(), 0);
        assert_eq!(world.heirs_of(1), region(edges, 3).heirs_of(1), "{:?}", world.members("r0"));
    }
}

#[test]
fn heirs_are_spread_where_hosts_rule_some_out_and_in_a_region_that_has_grown() {
    let mut grown = region(3, 4);
    for host in 'a'..='i' {
        grown.add_on("r0", host);
        grown.settle();
    }
    for world in [grown, World::with_loops(&["aaabbbcccddd"], &[], Some(4))] {
        assert_eq!(world.least_spread(), 3);
        for heirs in (1..=12).map(|edge| world.heirs_of(edge)) {
            assert!(heirs.len() >= 4 && heirs.iter().all(|it| *it <= 2), "{heirs:?}");
        }
    }
}
