# Name made again during a rebuild takes writes that are erased (open)

Found by the tester of the fixes of revocations and recovery. Case:
`loss_name_made_again_during_a_rebuild_takes_writes_that_are_erased`, which CI does not run yet.

**How it shows.** If a database is deleted and its name made again while a reseed rebuilds emptied groups, writes can reach the
old one, and be erased with it.

**Cause.** The reseed reads the catalog once, and serves a rebuilt database before it looks for its delete.

**Tried.** Nothing yet.
