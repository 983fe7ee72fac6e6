# A copy was served while its name was not found, or waited for a lost home

**Found by:** the testers of releases and of operations.

**How it showed:** With its lake node dead at the last step, a fork took writes in one region and was `NOT_FOUND` in
another (`wrong_fork_takes_writes_while_its_name_is_not_found`). An import whose region was written off hung for 21
minutes (`stop_import_hangs_after_its_region_is_written_off`).

**Cause:** Only the loader told the catalog that a copy was complete. A batch was tried 120 times, however long each
try took.

**Fix:** Whoever finds a name still loading asks its home, and tells the catalog. A batch is tried for 90 s, and only
while the catalog still has the copy.

**Data that it has reached:** None.

**Cost:** A name that is not found costs a second read of the catalog.

**Test:** `a_copy_is_found_everywhere_once_its_home_serves_it` and `an_import_ends_once_its_copy_is_given_up`.
