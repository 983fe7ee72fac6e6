# A lost time was answered if the database was recovered after its group had rejoined

- **Found by:** CI, where `p5_lost_times_are_refused_when_the_store_and_the_group_have_both_lost_them` failed one run in eight.
- **How it showed:** After the store was put back and every edge emptied, a read at a lost time gave the backup's rows.
- **Cause:** An emptied group rejoins before its databases are recovered, and then vouches for new times. The record by which a
  recovery skips lost LSNs took the last of those for the start of its loss. A read let that record overrule the group's own loss,
  if it fell before the last group had rejoined. The check of a token's earliest time believed it too.
- **Fix:** A time in a loss of the database's home is lost, whatever a reseed's record says. Nearby, an emptied group's loss is now
  opened before the group is founded again, and a catalog that can't be read fails the reseed, where it passed for one with no groups.
- **Data that it reached:** The fix is in the read, so such times are now refused.
- **Cost:** None.
- **Tests:** `lake`: `p5_a_lost_time_is_refused_though_the_database_was_recovered_after_its_home_had_rejoined`, which is certain.
  `p5_lost_times_are_refused_in_every_group_of_a_cluster_that_was_emptied` is that on a cluster, where it rests on timing. By hand, two of
  three such restores had one group in six answer wrongly, each time the one whose record came soonest after it had rejoined.
