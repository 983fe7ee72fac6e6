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

**Still open.** An upgrade that runs out of time after its preview was read takes its clients back. It now has a day, if the version
that was shown is still the newest. That has no test, as nothing makes the real run a minute slower than the preview's.
