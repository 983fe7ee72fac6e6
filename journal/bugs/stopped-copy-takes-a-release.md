# A release or a lock that a stopped old copy took was lost with it

**Found by** the tester of the latest fixes. **Cases and tests:** `wrong_lock_taken_by_a_stopped_old_copy_is_not_in_force`,
`stop_release_given_to_a_stopped_old_copy_never_reaches_the_newest`.

**Cause.** A stopped group takes versions, since a reseed needs that. Publishing counted this, returned, and noted the version as
being everywhere. With the newest folders back, the group lacked it for good, so a lock let ill-typed writes commit.

**Fix.** Publishing asks each group for its status after giving it the version. One that is an old copy counts as not having it, so
the driver goes on giving it until the group has been mended.

**Data that it reached.** A group that lacks a version gets it with the app's next release.

**Cost.** One more call to each group for each release. While a group is stopped as an old copy, publishing gives
`OUTCOME_UNKNOWN`, as it does while one is down.

## It came back by chance

**Found by** CI: the second case failed once in four full runs, with version 2 missing for 120 s. That run kept no logs, so the cause is from reading.

**Cause.** The version and the status are two calls. If the old copy takes the first and is killed, the second is repeated until the newest folders answer it.
They have no rift, so the group counted as having the version. The same loss follows whenever a group takes a version and its folders are then exchanged for others without it.

**Fix.** The status must also show the version. And the driver no longer trusts the catalog's note that a version is everywhere: each round compares it with what
every sound group reports, and gives the version again to one that lacks it, or lacks the last change to its rollout. That also mends groups that earlier releases left behind.

**Cost.** One more read of the catalog's apps every 2 s.

**Test.** `a_group_that_has_lost_a_version_or_a_change_to_its_rollout_is_noticed`. No test forces the kill between the two calls.
