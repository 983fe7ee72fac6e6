# An upsert that set a key deleted children, or ended pushes

**Found by** an independent tester, which was a model. 0.4.0 does the same.

**How it showed.** `ON CONFLICT (email) DO UPDATE SET id = excluded.id`, with a text key, failed every push on the unique column. From Python, a pull first made it delete the row's children.

**Cause.** The client records it as an insert under the new key, and a replay puts a delete first. The [note of the key](../push-notes.md) was paired only with an update.

**Fix.** A note that follows an insert of its new key is that upsert's, since any other change to that key would have clashed. The home makes the note's update in the insert's place, and passes over the delete.
It then inserts the row only if it lacks it.

**Cost.** A column that the upsert set to the value it had is not written. JavaScript's pull still fails aloud until the upsert is pushed.

**Test.** `loss_upsert_that_sets_a_text_key_deletes_children_or_ends_pushes`, and "an upsert that sets a key" in `pushes.test.js`.

**Still open in own tables,** whose notes have only the key. To set all other columns would undo other writers' changes in silence. `loss_upsert_that_sets_an_own_tables_key_deletes_children_or_ends_pushes` is marked.

**Still open in small batches,** as another independent tester, also a model, found. With `pushOperationsThreshold: 1`, it fails every push in an app's table too. Probably a batch ends between the insert and its note,
so that `mend_upserts` doesn't see the pair. No fix has been tried. `stop_upsert_that_sets_a_text_key_still_ends_a_batching_files_pushes` is marked.

## An upsert in a table that the phone has made

The same tester found that this deletes children too, if a pull comes before its push. The table has no triggers until that pull. It is **still open**, with the marked case `loss_upsert_in_a_phones_new_table_deletes_children`.

Both clients were run through a recording proxy, once with that upsert and once with a `REPLACE` of the row. The pushes had the same changes: a delete and an insert. The first must keep the children, and the second must not.
The replay runs those same two statements, so no trigger in the pulled pages can tell them apart either. Nobody else has checked this pair.

Such a pull could be failed, as that of a file of 0.4.0 is. That was not built, as it would stop every new app that replaces a row in its first session and pulls before it pushes, which works today.
