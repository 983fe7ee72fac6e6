# A state at a time named a later snapshot

**Found by** `twice::calls_about_apps_and_databases_can_be_repeated`, which failed when a snapshot came between its two restores.

**Cause.** A history reply named the snapshot through which the time was read, which is the newest. So the same call gave another
`snapshot` later, and that snapshot could hold later writes.

**Fix.** For a time, the reply names the snapshot that brought the last record, as it does for a record. Nothing stored is affected.

**Test.** `a_state_at_a_time_is_named_alike_after_later_snapshots`. The test that found it is unchanged.
