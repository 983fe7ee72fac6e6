# A repeat ran again in a fork that had taken its database's name

**Found by** a tester of this round's fixes, which was a model. 0.5.0 has it too.

**How it showed.** A write's reply was lost, and its database was deleted and forked under the same name. With an app's token, the repeat reached the fork and added the row again.

**Cause.** The fork had the write's row, but not its `Idempotency-Key`.

**Fix.** A fork that takes its source's name gets the unexpired keys of the records that it copies, as a recovered database does. A repeat then gets `OUTCOME_UNKNOWN`. Only pages can carry keys, so such a fork goes as pages however small it is.

**Tried and dropped.** A client can't name the database's id in its first request, as it has none yet. To send the age of the first try would change three protocols, and help only our own packages.

**Cost.** Such a fork may not share the connections of its app's other databases. One whose rows break a declared unique key still goes as SQL, without keys. A database that gets the name by an import, or by way of another name, has none either.

**Test.** `wrong_package_applies_a_write_twice_if_its_database_is_made_again_between_tries`.
