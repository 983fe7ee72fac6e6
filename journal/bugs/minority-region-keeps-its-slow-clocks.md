# A region with slow clocks took the others for fast

**Found by:** the tester of the core, a model, in its record of a soak.

**How it showed:** In a cluster of two regions, the clocks of the one with two of the five voters jumped back. It stored a `'now'` two hours early, and `status` said that all was well. With clocks
two days slow, an idempotency key had expired when it was stored, so a repeat was applied twice.

**Cause:** A node doesn't follow one region's voters more than 10 s ahead of its own clock. It never asked whose clock had moved.

**Fix:** A node remembers when its clock last agreed with the cluster's time, against its steady clock. It doubts the voters only if they are far ahead of that too. `status` names a node that doubts them.

**Dropped:** Following whatever is near the last median. The other region's clocks could then creep ahead without limit.

**Still open:** Edges that *start* with slow clocks have nothing to remember, and see the same as if the other region's were fast. The last commit in their log would tell in most cases, which we have not tried.

**Tests:** `wrong_slow_clocks_of_a_minority_region_are_not_corrected`, `wrong_keyed_write_applies_twice_after_a_minority_regions_slow_clocks_are_mended`, and one in `model/src/clock.rs`.
`wrong_minority_region_that_starts_with_slow_clocks_is_not_corrected` shows what is open.
