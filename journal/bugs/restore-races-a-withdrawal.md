# A restore that raced a withdrawal got `VERSION_RETIRED`

- **Found by:** an independent tester, which was a model
- **How it showed:** The restore named no version, and failed without changing anything.
- **Cause:** A transaction keeps the version that it began with, and ends when that is withdrawn or retired.
- **Fix:** The restore starts again, as it does after an election.
- **Wrong guess:** That it also fails on a database that can't leave the withdrawn version. An undo works there.
- **Test:** `stop_restore_that_races_a_withdrawal_is_told_that_its_version_is_retired`.
