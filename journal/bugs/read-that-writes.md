# `SELECT optimize(t)` wrote, and history then differed from the home

**Found by** the review of 0.3.0. **Cases:** `wrong_optimize_makes_history_differ_from_home`,
`wrong_fts_optimize_damages_history`.

**Cause.** FTS4's `optimize()` writes from a statement that SQLite calls read-only. The engine didn't watch savepoints for it,
so rows that were rolled back reached the lake. The router could also send it twice.

**Fix.** The guard refuses the function, and names the `INSERT` that does the same. Should any other read change rows in a
transaction that has not written, its whole request fails.

**Stored data.** The home was never harmed. `INSERT INTO t(t) VALUES ('rebuild')` writes the index to history afresh, and
moments before that keep the damaged one.

**Cost.** None. **Tests.** The cases.

Live rows that this left different in the lake are now [found and mended](../verifying-the-lake.md).
