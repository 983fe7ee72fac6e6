# A pull lost unpushed changes to a key with a NULL

**Found by** the engineer who added [the notes](../push-notes.md).

**Cause.** In a replay, Turso 0.7.2 matches keys with `=`, and 0.8.4 deletes all such rows before it inserts another.

**Fix.** Triggers fail that pull, which leaves the file as it was, and say to push first. A push already finds such rows.

**Cost.** Three triggers for each table whose key may be NULL. An app that always pulls first must now push first to get past such a change.

**Test.** "a pull fails sooner than lose the changes to keys with a NULL" in `pushes.test.js`.

**What failed.** `turso_version()` gives the version in the file's header, so the client is told by the date in `sqlite_source_id()`.
