# Old revocation that only the home has is not copied (open)

Found by the tester of the fixes of revocations and recovery. Case: `leak_old_revocation_that_only_the_home_has_is_not_copied`,
which CI does not run yet.

**How it shows.** A token that 0.2.0 revoked reads the past, if the catalog and the store were put back from before that, ahead of
the upgrade.

**Cause.** Old revocations are copied from the catalog, and not from homes.

**Tried.** Nothing yet.
