# Databases are not found while a reseed rebuilds them (open)

Found by the tester of the fixes of revocations and recovery. Case: `wrong_databases_are_not_found_while_a_reseed_rebuilds_them`,
which CI does not run yet.

**How it shows.** While a reseed rebuilds emptied groups, their databases get `NOT_FOUND`, not `UNAVAILABLE`.

**Cause.** A group rejoins empty, and gets its databases only later.

**Tried.** Nothing yet.
