# A large push during a pull ended a file's pushes

**Found by** an independent tester, which was a model. [An earlier fix](push-is-applied-twice.md) made it.

**How it showed.** After 32,768 changes or 512 batches during one pull, every push got `CONFLICT`.

**Cause.** The trail forgot older batches, since each push writes all of it. The pull's replay could then not be matched.

**Fix.** After 64 batches or 1,024 changes, the trail puts them aside in a row of their own. Those are read only if a replay reaches
back to them, and go at the next generation's first push. A file that never pulls keeps an hour's, and at least 32 rows.

**Cost.** Such a replay takes another call to the home. The trail's digests shrank from at most 350 KB to about 12 KB, by estimate.
A file that pushes for over an hour during one pull can still be refused.

**Test.** "600 batches that are pushed during one pull" in `sync-files.test.js`, and `stop_push_of_40000_rows`, which is too slow for CI.

**Passed over.** Matching only the remembered end of the replay fails where all changes look alike, as keyless inserts do.
