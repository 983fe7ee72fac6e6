# A late push of changed keys was applied twice

**Found by** the seeded test with real clients, once it also killed and restarted the home's leader and each lake node. It failed twice in about 90 runs.

**How it showed.** From Python, a push landed after a pull had replayed its changes. The next push ran some again and failed for good on `UNIQUE`, or the next pull failed so.

| Cause | Fix |
| --- | --- |
| Turso 0.8 records a change of key before its note, so each replay takes one more. The double was matched with a later note, and the changes between passed for new | Equal notes in a row count as one |
| On pages that had the change already, the replayed update met its own result | During a replay, a trigger removes the row with the new key, and records nothing. A true clash still fails the push |

**Cost.** One more trigger for each table whose key is not its rowid. After a true clash, the file shows its own row in place of the other writer's.

**Test.** `loss_late_push_of_changed_keys_is_applied_twice`. Kills only made such orders likelier: 8 of 55 random runs with a held push failed without any, and none of 360 does now.

**Still open.** On such pages, a keyless row's insert is replayed beside the home's row, until the next push and pull. The replay has renumbered its changes, so the pages' cursor doesn't say
which they have, and an equal row may be meant. `sync-files.test.js` has a marked test.
