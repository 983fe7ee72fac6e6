# A libSQL file kept lost rows after a restore from a backup

**Found by** independent testers of 0.4.0, which were models.

**How it showed.** It synced into a mix of lost and new pages. In another case, one file's refused syncs locked every replica
out.

**Cause.** A catalog that was put back gave out its generations again. Each refused sync also used one up.

**Fix.** A reseed that mends the catalog skips 1,000 to 2,000 generations of each database, and each new copy skips up to 32.
None is claimed for a client that can't reach it.

**Cost.** A client makes a request for each generation that it skips.

**Test.** `wrong_synced_file_keeps_lost_rows_after_a_restore_from_a_backup` and `sync.test.js`.

**Still open.** It is left to chance if no reseed runs, or if more generations were lost than are skipped. A file must then
have both the same generation and the same count of frames. Generations by the clock would be sure, but an idle client would
have to walk through them all.
