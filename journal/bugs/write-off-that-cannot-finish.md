# A write-off could not always be finished

- **Found by:** the review of 0.3.0, and the tester of the operator's tools.
- **How it showed:** An interrupted one stranded its databases, or let the group be moved and erased. One database
  that could not be rebuilt kept a region down. A group with one survivor had no way on.
- **Cases:** `stop_interrupted_write_off_strands_databases`, `loss_written_off_group_is_moved_and_erased`,
  `loss_region_back_just_after_write_off_is_erased`,
  `loss_one_table_stops_recovery_of_region`, `stop_one_schema_blocks_write_off_of_region`,
  `stop_region_lost_in_two_steps_cannot_be_written_off`, `promise_refused_write_off_is_applied_and_not_audited`.
- **Cause:** The lake was fenced before the catalog, placement ignored the fence, the first failure ended the
  recovery, and only groups with every member dead counted.
- **Fix:** The catalog is fenced first, and `status` names the unfinished write-off. A repeat also takes up groups
  that only the lake has fenced. Written-off groups are neither moved nor dissolved. Each database is recovered
  separately, and those that fail are named. A dead majority is enough. Once it has begun, every failure is
  `OUTCOME_UNKNOWN`.
  The driver stops emptying a group once it is written off: the drill showed it retiring one that had just returned.
- **Data that it reached:** Stranded databases come back when the write-off is run again. Erased writes are gone.
- **Cost:** A survivor's writes that the lake lacks are lost, and reported as such.
- **Tests:** The first, second and fifth cases, and
  `a_database_that_cannot_be_recovered_holds_up_no_other_and_can_be_given_up`.
