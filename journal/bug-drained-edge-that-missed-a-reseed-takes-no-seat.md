# Drained edge that missed a reseed takes no seat (open)

Found by the tester of the fixes of revocations and recovery. Case: `stop_drained_edge_that_missed_a_reseed_takes_no_seat`, which
CI does not run yet.

**How it shows.** A drained edge that was off while its former groups were rebuilt can't be added again with its old folder.

**Cause.** Only edges that answer are told to forget the groups that they left.

**Tried.** Nothing yet.
