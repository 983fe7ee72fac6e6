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

**After a push of over 64 KiB** the client is told a cursor, so its next pull was followed by no note, and an edit could again land in a column that had reused a name.
The trail now keeps the last version that the file named. If that or any later one gave another meaning to a name in the push, the home forgets the cursor that it tells, and says to push again.
That costs one failed push, and sending again what the file has pushed since its pull. The tests are "keeps to its version's names" in `sync-files.test.js`.

**A file that had not pulled since 0.4.0** took no notes, so its replayed upsert was a delete and an insert, and deleted the row's children. A revision now says whether its file takes notes.
If not, the pull fails where it would delete and insert one row of a table that a foreign key's `ON DELETE` action refers to. A push then sends the upsert as it was.
A true `REPLACE` there is refused too, since it looks the same. The test is `loss_upsert_that_waits`, which needs 0.4.0.

**Still open** are a temporary table's rows after a pull, and two more bugs of files of 0.4.0. [No request shows them](sync-client-never-sends-it.md#more-pairs).

An independent tester, which was a model, found three more ways for such an upsert to delete children. The pull now fails for a table with a `DELETE` trigger too.
Two are **still open**, and `loss_upsert_of_an_old_file_still_deletes_children` is marked with just those. Before finalizing a copy has no triggers. With no primary key,
the upsert's push fails on `UNIQUE`, so failing its pull too would strand the file.
