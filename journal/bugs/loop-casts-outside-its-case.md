# In a join with no equality, a cast ran outside its CASE

Found by the tester of the analysts' fixes. Cases: `stop_join_with_no_equality_casts_outside_its_case`.

**How it showed.** The query failed on a row that the `CASE` kept from the cast.

**Cause.** DataFusion computes each one-sided part of a nested loop's condition beneath the join, for every row.

**Fix.** That step is left out of a plan in which such a condition has a `CASE` (`optimizer/projecting.rs`).

**Cost.** Those parts are then computed for each pair of rows. Not timed.

**Test.** The case.
