# A database that couldn't upgrade served no version

- **Found by:** the review of 0.3.0, and the tester of releases
- **Cases:** `stop_failed_upgrade_on_retired_version_serves_nobody`,
  `stop_idle_database_is_stranded_on_a_retired_version`, `stop_retirement_in_a_short_cut_strands_a_listed_database`,
  `stop_lossy_cast_has_no_way_on_but_editing_each_database`
- **How it showed:** Its own version was retired, and it could reach no other. Or it failed for an older version's sake,
  which then couldn't be retired.
- **Cause:** The check before a retirement saw only the databases that had tried, in groups that answered at once, and
  took no account of why they had failed.
- **Fix:** A stuck database answers reads at its own version, retired or not. Idle databases try any release with a rule
  that rows may break. A retirement waits 10 s for a silent group, and may go ahead if the failure is for the retired
  versions' sake.
- **Data that it reached:** Stranded databases answer reads again.
- **Cost:** A release with a new constraint sweeps idle databases. A retirement takes 10 s longer while a group is down.
- **Test:** The cases.
