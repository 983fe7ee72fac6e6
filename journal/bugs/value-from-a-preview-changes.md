# A value that was read from a preview changed

**Found by** an independent tester, a model. **Cases**, which are also the tests:
`homes/wrong_open_transaction_changes_a_backfill_that_a_preview_has_shown` and
`homes/wrong_pause_lets_older_writes_change_a_backfill_that_a_preview_has_shown`.

**Cause.** A preview is right only if every later write commutes with the migration. A writer that began before the release was
never held to it, and a pause let go of all writers.

**Fix.** A read waits for such a writer. Before the first reply from a preview, the group logs its version, and from then on a
rollout counts the database as having it. Until cluster version 3, only the leader remembers that, and only while the database is
in use.

**Cost.** A pause no longer frees the older writers of a database whose preview was read.

**Running out of time** also took a shown version back. An upgrade to such a version now has a day, also after a later release, which
keeps its usual time. The test is `only_a_version_that_a_preview_has_shown_outlasts_its_time`.
