# After a reseed, new tables and columns passed for lost ones

**Found by:** the tester of the operator's tools.

**How it showed:** A diff said that a lost table had been renamed to a new one, and the new one's rows had the lost one's history.

**Cause:** Own tables and columns are known by their ids. A home that was put back gave out those of the lost history again. Only a recovery moved them on.

**Fix:** DDL takes its ids from past the epoch of the last reseed or recovery, by the same rule as a recovery. No format changes.

**Data that it has reached:** Tables and columns that were made after an earlier reseed keep their ids, so a diff across that reseed stays wrong.
Reads of any moment were right.

**Cost:** Larger ids take two more bytes for each value of such a column in the log.

**Test:** `wrong_diff_takes_a_new_table_for_a_lost_one_after_a_reseed`.
