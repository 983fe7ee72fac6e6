# Pausing a release lifted the lock and the retirement of an earlier one

- **Found by:** an independent tester, which was a model
- **How it showed:** A database whose upgrade had failed refused ill-typed writes, until an unrelated release was paused.
- **Cause:** A held database is given its app without the held versions, and the lock was read from what was left. An earlier unlock was undone in the
  same way.
- **Fix:** That app has the lock and the oldest live version of the last release before the paused one. A command puts both on its last
  version, so a pause still holds those. The first fix kept only the lock, and a second tester showed a retired version's write.
- **Cost:** A database that a pause holds on a retired version takes only writes that name no version, as a failed one does.
- **Tests:** `promise_pause_of_a_later_release_unlocks_a_database`, `promise_pause_lifts_an_earlier_lock_and_retirement`,
  `promise_database_held_on_a_retired_version_still_serves` and `a_pause_holds_only_the_lock_of_its_own_version`.
