# A fork or an import was given up while its lake node's clock was slow

**Found by:** the tester of the core.

**How it showed:** With that clock a minute slow, a fork that took seconds failed with `NOT_FOUND`. Nothing was lost.

**Cause:** The loader dated its claim on the name by its own clock, and the driver judged it by the catalog's leader's.

**Fix:** The claim is dated by the catalog's clock. Creates, deletes and moves still use the clock of the node that takes them. The driver then
only helps them along earlier or later.

**Test:** `stop_copy_is_given_up_while_a_lake_nodes_clock_is_slow`.
