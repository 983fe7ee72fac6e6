# A new group never opened while releases went on

- **Found by:** the tester of the core.
- **How it showed:** With 100 apps and a release every 18 s, a reopened region never took a database.
- **Cases:** `stop_region_never_reopens_while_releases_go_on`.
- **Cause:** A group opens only if nothing was published while it was given the versions. Each try gave it all of them again, one
  app after another, which took 25 s.
- **Fix:** A try gives only what the group lacks, eight apps at a time, so the second takes a few round trips.
- **Data that it reached:** None. Such groups open after the upgrade.
- **Cost:** None.
- **Test:** `a_region_reopens_while_releases_go_on`, in place of the case, which takes minutes.
