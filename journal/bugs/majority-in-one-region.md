# Placement gave one region a majority of a group that had to outlive it

**Found by** the tester of operations.

**How it showed.** After an evacuation, a spanning group had two members at home, and lost writes with that region:
`loss_spanning_region_stops_spanning_after_evacuation`. A region of one edge borrowed both members from one neighbour,
whose write-off then never ended: `stop_third_region_of_one_edge_blocks_write_off`.

**Cause.** Among candidates that added no new region, placement took the nearest.

**Fix.** A spanning group's region gets one seat while two edges are open elsewhere, and never gains a second. An
evacuation or a drain that would leave fewer is refused. Borrowed members come from different regions. `status`
reports a spanning group that its region could stop.

**Data that it reached.** Such groups are mended by themselves.

**Cost.** With only two regions open, a spanning group stops if the other region is lost.

**Test.** The two cases, and `the_rules_hold_through_random_evacuations_drains_and_replacements`.
