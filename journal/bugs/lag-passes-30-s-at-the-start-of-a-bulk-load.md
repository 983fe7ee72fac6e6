# The lag passes 30 s at the start of a bulk load, and after a burst of releases

**Found by** the run at [the whole peak](../whole-peak.md), and by a tester of 0.5.0, a model.

**How it showed.** A load into 14 groups put a slow lake over 30 s behind before any group knew its speed. And after one release to each of 1,600 apps, a write waited for over 30 s beside idle lake nodes.

**Causes.** Each group could have 4 MiB waiting beyond its credit, so the total grew with the number of groups. And a group shipped only 32 versions for each commit.

**Fix.** Each receipt now gives the group its share of one allowance: what the lake takes in a second, and at least 8 MiB for each node. A group's floor, its spare and its grace for small writes all follow that share.
A shipment carries up to 256 versions, within 1 MiB once it has 32, and a commit puts their objects side by side.

**Dropped.** [The earlier fix](bulk-load-outruns-the-lake.md) turned down a small first floor, since it would slow every new leader and not help a lake that is starved later. A share has neither fault: it is large where groups are few
or the lake is fast, and falls with the lake's rate. Shares by the number of *busy* groups fail when all begin at once.

**Cost.** In a cluster of many groups, a loader needs a few more rounds to reach the lake's speed, and small writes may wait for a round when traffic leaps from nothing. The share applies from cluster version 5.

**Still open.** A lake that takes under about 0.5 MB a second for each node is too slow even for the least allowance, which `p8_holds_on_a_lake_too_slow_for_the_floor` shows. A share is at least 128 KiB, and every group may always send one transaction.
Nothing slows publishing, so releases that come faster than about 200 a second for long would still get ahead.

**Tests.** `p8_holds_from_the_first_second_if_the_lake_gives_a_group_a_small_share` and `the_releases_of_an_outage_go_to_the_lake_in_bounded_lots`. The cases rest on timing. The lag reached 13 s in
`lake/promise_lag_passes_30_s_at_the_start_of_a_bulk_load_into_many_groups`, and 1 s in `lake/promise_lag_passes_30_s_after_a_burst_of_releases`.
