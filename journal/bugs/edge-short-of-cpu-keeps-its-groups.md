# An edge that was short of CPU kept its groups beside idle neighbours

**Found** in [the whole peak](../whole-peak.md#a-full-edge-stays-full), where it failed 2.8% of requests. A tester of 0.5.0, a model, repeated it on one machine: five edges
had a core each at half load, and other processes took two thirds of one. That tester also saw the balancer put 42 of 60 databases at one edge after bursts of 3 s, and give a starved edge eight more.

**Cause.** An edge that got much done was excused from standing aside, since giving everything away had once collapsed a region. Nothing gave away less than everything.
The balancer evened out the requests that groups had run. A starved edge runs fewer, so it looked idle. And a group's rate shows a burst for up to 20 s, which is longer than the 15 s that a gap had to last.

**Fix.** An edge lends single groups to followers that have room, and the balancer then moves databases by room. A gap in load must last for 26 s, at one and the same edge.
[The design](../load-goes-where-there-is-room.md) has the options, the numbers and the costs.

**Tests.** `overload/stop_edge_that_is_short_of_cpu_keeps_its_groups_beside_idle_neighbours`, which measures and so stays out of CI. CI has the simulation's
`load_goes_where_there_is_room_and_stays_there`, and `a_group_goes_to_the_follower_that_has_room_and_comes_back_once_it_fits_at_home` with real handovers.
