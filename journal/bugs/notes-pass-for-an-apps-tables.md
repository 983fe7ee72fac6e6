# A synced file's notes passed for an app's tables

**Found by** [the check of the promises together](../checking-the-promises.md), which crashed on them. [The notes](../push-notes.md) made it.

**How it showed.** A program that lists a file's tables, and skips the client's own by their prefix, met `__tw_sync_*`. It had worked on 0.4.0.

**Cause.** No such program knew that prefix.

**Fix.** The names begin with `turso_tw_sync_`. Both clients still push and replay those, as they would not `__turso_internal_*`.

**Test.** "lists none but its app's tables and its client's" in `sync-files.test.js`.
