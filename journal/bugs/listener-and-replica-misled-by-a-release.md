# A listener kept removed rows, and a replica's committed write seemed to have failed

**Found by** testers of 0.5.0, which were models.

**How it showed.** A listener with no version went on across a change of key. A replica's write committed and got `CONFLICT`. On a retired version, one sync made 188 copies. A lasting error of a first request left a file that libSQL never opened again.

**Cause.** Releases were judged only for listeners that name a version. A lasting error of a download kept its code, and one of `info` its status. A copy followed its database as a client of the retired version.

**Fix.** Such a stream ends at a release that drops a table, changes a key, or reuses or brings back a name. Every failed download gets `OUTCOME_UNKNOWN`, with a lasting cause's status and code. `info` quotes lasting errors too. A copy of a database that is still on a retired version follows it with no version.

**Tried and dropped.** We first ended streams at renames and new defaults too. Those leave no wrong row, and listeners are promised to resume across them.

**Cost.** Such a listener reloads once. A plain `sync()` that fails for a lasting cause gets `OUTCOME_UNKNOWN` too.

**Tests.** `stop_replica_of_a_database_left_on_a_retired_version_never_syncs`, `wrong_listener_with_no_version_keeps_rows_across_a_release`, `wrong_replicas_write_commits_and_gets_a_code_that_means_not_applied`, and `live::databases` in the cluster's tests.

**A name that came back later.** A tester of the fix dropped a column in one release and added its name in the next. The listener went on with the old values, since only the version before was compared. A release that gives out a name is now compared with all earlier versions. A cursor doesn't say when its listener began, so one that never knew the old column reloads too. `wrong_listener_keeps_a_dropped_columns_values_when_a_later_release_reuses_its_name` shows it.

**Still open.** A plain rename and a new column's default end no stream. The manual's live board follows renames, and every release of both fault tests renames a column under listeners that name no version. To end those streams would take away what the tests check across releases. `wrong_listener_with_no_version_misses_a_new_columns_default` shows it.
