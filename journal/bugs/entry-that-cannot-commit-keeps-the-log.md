# One entry that could not commit kept the whole log

**Found by:** a tester of 0.5.0, a model.

**How it showed:** With one link cut, or beside a written-off group's last member, the shared log grew with every write of the edge's other groups until the disk was full.

**Cause:** Segments go from the oldest on, once every group has checkpointed its entries in them. A checkpoint covers only what is known to be committed.

**Fix:** Once the log is over its bound, a group that has checkpointed all that it can, and still keeps the oldest segment, writes its remaining entries again in the newest.
An `Entries` record already replaces what follows its `previous`, so no format changed. The old segment goes only after that frame is synced.

**Dropped:** Deleting segments out of order would keep one segment of 16 MiB for each such group, which is 768 MiB with 48. Writing again whatever keeps the oldest segment would
copy busy groups' logs during every checkpoint, since a pass reaches its groups one by one.

**Nearly missed:** An erasure condemns the present segments, and is complete when they are gone. Moving an entry would have let it complete while the entry, which may hold
erased rows, lived on. So a segment that takes condemned entries is condemned too.

**Cost:** Such a group's last entries are written once for each 256 MiB of log.

**Tests:** `stop_one_cut_link_makes_the_logs_fill_their_disks`, `stop_log_of_a_written_off_groups_last_member_grows_for_ever`,
`the_log_stays_bounded_beside_an_entry_that_cannot_commit_and_keeps_that_entry` and `an_entry_that_is_written_again_still_holds_up_the_purge_of_the_log`. The simulation must reach the path.
