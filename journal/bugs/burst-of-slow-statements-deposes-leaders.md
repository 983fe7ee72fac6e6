# A burst of slow statements deposed a region's leaders

**Found by** a tester of 0.5.0, a model. One write of 0.1 s to each of 1,200 databases caused elections, and unknown outcomes in quiet databases.
A burst of slow reads also left 256 running, and later ones took seconds. **Cases:** `overload/stop_burst_of_slow_writes…` and `stop_region_stays_slow…`, which measure.
**Tests:** those of `edge/src/slow_line.rs` and `engine/src/slices.rs`, and the first two in `edge/tests/scenarios/turns.rs`.

**Cause.** Every database's slow write got a thread at once, and so did 256 reads, whatever the cores. They left the loops too little CPU for heartbeats.

**Fix and cost.** See [slow statements take turns](../slow-statements-take-turns.md).
