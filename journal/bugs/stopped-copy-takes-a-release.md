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
