# A release during a reseed failed it

- **Found by:** an independent tester, which was a model.
- **How it showed:** The reseed failed after half a minute, and left a group stopped.
- **Cause:** The lake was given the versions only once, before any group had stopped.
- **Fix:** It is given them again before each stopped group's databases are compared.
- **Cost and limits:** A few more reads of the catalog for each group.
- **Tests:** `stop_release_during_a_reseed_fails_it_and_leaves_a_group_stopped`.
