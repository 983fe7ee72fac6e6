# A late push of changed keys was applied twice

**Found by** the seeded test with real clients, once it also killed and restarted the home's leader and each lake node. It failed twice in about 90 runs.

**How it showed.** From Python, a push landed after a pull had replayed its changes. The next push ran some again and failed for good on `UNIQUE`, or the next pull failed so.

| Cause | Fix |
| --- | --- |
| Turso 0.8 records a change of key before its note, so each replay takes one more. The double was matched with a later note, and the changes between passed for new | Equal notes in a row count as one |

**Test.** `loss_late_push_of_changed_keys_is_applied_twice`. Kills only made such orders likelier: 8 of 55 random runs with a held push failed without any, and none of 360 does now.

**Still open.** On such pages, a keyless row's insert is replayed beside the home's row, until the next push and pull. The replay has renumbered its changes, so the pages' cursor doesn't say
which they have, and an equal row may be meant. `sync-files.test.js` has a marked test.

## A fix that was undone

On pages that have the change already, Python's replayed update meets its own result, and the pull fails. A trigger removed the row with the new key during a replay.
An independent tester, which was a model, found two silent losses from that. Where only the case of a `NOCASE` key changed, it removed the updated row itself. Where another row had taken the old key,
it gave that row the new one, and the next edit stored the wrong row's value. A collation would have mended only the first, so the trigger is gone.

**Test.** `loss_pull_drops_a_change_of_a_keys_case` and `loss_pull_after_a_late_push_of_changed_keys_deletes_a_row`.

**Still open.** That pull fails again, until a push. `stop_pull_fails_after_a_late_push_of_changed_keys` is marked, and `loss_late_push_of_changed_keys_is_applied_twice` now pushes after just that failure.
The tester also saw a swap of keys show as swapped back, and its next push get `UNIQUE`, with or without the trigger. `stop_push_fails_after_a_late_swap_of_keys` is marked.
