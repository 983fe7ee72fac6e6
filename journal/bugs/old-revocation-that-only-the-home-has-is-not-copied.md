# An old revocation that only the home had was not copied

- **Found by:** the tester of the fixes of revocations and recovery.
- **How it showed:** A token that 0.2.0 revoked read the past, if the catalog and the store were put back from before that, ahead of the upgrade.
- **Cause:** Old revocations were copied from the catalog, and not from homes.
- **Fix:** Each edge takes in those of every database that it loads or is given, as leader or follower. They spread from there.
- **Data that it reached:** Such a token is void everywhere once one of its home's members has started.
- **Cost:** An edge looks once a second.
- **Tests:** `a_revocation_that_only_the_home_has_reaches_its_nodes`. The case `leak_old_revocation_that_only_the_home_has_is_not_copied`
  holds too, but needs the binary of 0.2.0.
