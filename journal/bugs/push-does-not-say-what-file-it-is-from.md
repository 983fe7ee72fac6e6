# A push did not say what file it was from

**Found by** independent testers, which were models.

**Cause.** A push has only a client's id, so the gateway guessed or ignored the rest.

**Fix.** A copy's table of changes starts with a note, numbered 0, of its database, version and tables. The clients neither count nor replay it, but push
it whenever they are told that the home has no cursor for them. The trail keeps it for later batches.

| How it showed | Now | Test |
| --- | --- | --- |
| Any database took a file's first push | Only its own does, or a fork of that | `sync-files.test.js` |
| An edit landed in a later version's column of the same name | The push runs under the file's version | The same, and `loss_unpushed_edit_lands` |
| A temporary table's rows overwrote its namesake's | The push is refused if it creates a table that the file and the home both have | `loss_write_to_a_phones_temporary` |
| A file of 0.4.0 lost a change of key | Every file is guarded until it has sent the note | `loss_file_from_0_4_0` |
| A phone's index on an app's table stopped its pushes | It is left out, unless it is unique | `stop_index_on_a_phone` |
| Finalizing stopped a file of 0.4.0 that had edited a keyless row | It goes by rowids, as before, until it has pulled | `stop_finalizing_refuses` |

The tester of updates found two more guesses. A trail from before finalizing passed for a tie to its database (`leak_file_that_pushed_before`). And a lake node
that had not yet read the catalog gave out notes (`stop_lake_node_that_starts_without`). Both now go by the node's cluster version. The cases that need 0.4.0 don't run in CI.

**Cost.** A `transform` sees a note in nearly every push, so one that takes all rows for one table's fails at once.

**Still open.**

- By reading, the note is not sent in the first push after a pull if the file had pushed over 64 KiB before that.
  A pull before the push replays a temporary table's rows into the real one.
- A file that has not pulled since 0.4.0 has no layout in its revision and no notes (`loss_first_pull_after`, `loss_upsert_that_waits`). Its replayed upsert is a delete and an insert,
  just as a true pair is. To fail its pull wherever any version has moved a column would stop the many files that stayed at one version.
- Such a file's change to a keyless row goes by its rowid, in a push or a pull, and can meet another row (`loss_finalized_cluster`). Refusing the push only stranded
  apps that push first, while the pull that freed them made the same mistake.
