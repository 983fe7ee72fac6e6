# An evacuation wiped the count of rows that a release had changed

- **Found by:** an independent tester, which was a model
- **How it showed:** `schema status` said that the release had changed 0 rows.
- **Cause:** Each group keeps its own count, and the evacuated ones had retired.
- **Fix:** A group's counts go to the catalog before it retires.
- **Cost:** A table of the catalog, from cluster version 3.
- **Left:** The counts of a group that is written off are lost.
- **Tests:** `wrong_evacuation_wipes_the_count_of_rows_that_a_release_changed`.
