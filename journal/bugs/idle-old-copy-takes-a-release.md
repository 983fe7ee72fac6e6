# Idle groups on old folders took a release, so their newest folders were refused

- **Found by:** the tester of the latest fixes.
- **How it showed:** Putting back the newest folders mended one group and stopped the region's others.
- **Cases:** `stop_newest_folders_are_refused_for_the_idle_groups`.
- **Cause:** A group that had lost nothing was rightly vouched for, and took the waiting release. But a folder holds all of a
  node's groups.
- **Fix:** A group that has logged nothing for the lake since its leader's node started takes no new version, while another
  group on that node has stopped as an old copy or is still to be judged.
- **Not taken:** Refusing those groups' writes too, which would stop tenants who lost nothing. `status` now says that the newest
  folders help only until such a write.
- **Data that it reached:** A reseed mends those groups, and loses no row.
- **Cost:** Until the old copy is mended, clients of the new version are refused in those groups too.
- **Test:** The case.
