# Pausing a release lifted the lock of an earlier one

- **Found by:** an independent tester, which was a model
- **How it showed:** A database whose upgrade had failed refused ill-typed writes, until an unrelated release was paused.
- **Cause:** A held database is given its app without the held versions, and the lock was read from what was left. An earlier unlock was undone in the
  same way.
- **Fix:** That app has the lock of the last version before the paused one. A command puts its lock on its last version, so a pause still holds that.
- **Tests:** `promise_pause_of_a_later_release_unlocks_a_database` and `a_pause_holds_only_the_lock_of_its_own_version`.
