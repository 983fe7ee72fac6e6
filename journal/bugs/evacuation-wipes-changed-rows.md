# An evacuation wiped the count of rows that a release had changed

- **Found by:** an independent tester, which was a model
- **How it showed:** `schema status` said that the release had changed 0 rows.
- **Cause:** Each group keeps its own count, and the evacuated ones had retired.
- **Fix:** A group's counts go to the catalog before it retires.
- **Cost:** A table of the catalog, from cluster version 3.
- **Write-offs** lost them too, so the driver now notes them whenever they change. What a group changed in its last seconds can still be missing.
  `wrong_write_off_wipes_the_count_of_rows_that_a_release_changed` rests on timing, so CI leaves it out.
- **Tests:** `wrong_evacuation_wipes_the_count_of_rows_that_a_release_changed`.
