# The only writer was refused for good over its new keyless row

**Found by** an independent tester, which was a model.

**How it showed.** Pushes blamed another writer after a phone deleted a new row that a trigger or an indirect cascade had deleted too, or edited one that it showed twice.

**Cause.** [An earlier fix](keyless-row-is-missed-or-refused.md) refuses a push if a phone's new row is missing and another has half of its values. That is a guess.

**Fix.** It is undone for deletes, where the row is often gone. It is also left out where the same push has already inserted or changed such a row, as no writer comes between those.
It stays for other updates, since a lost edit is worse than a refusal.

**Test.** `stop_only_writer_can_never_push_after_deleting` and `stop_edits_of_a_row_that_a_phone_shows_twice`.

## The home's rowids are now recorded

That left two bugs. A delete of a new row was dropped if another writer had changed it, and an update was refused if the row was gone and a similar one remained.

**Fix.** A push records the rowid that the home gives each keyless row, with a digest of its values, in the same transaction. A row that is not found by its values is looked for there.

**Cost.** One or two more statements for each run of such inserts. A file keeps up to 256 records in the table of cursors, each of up to 10 KB. The test of 600 batches in `sync-files.test.js` expected only two rows there, and now counts these apart.

**Test.** `loss_delete_of_a_new_row_with_no_key`, `stop_edit_of_a_new_row_with_no_key`, and "a pushed row that another changed is told from one that is gone" in `pushes.test.js`.

**Still open.** A row with no record goes by the guess. That is one before the last 1,024 of its run or the file's last 256 records, or one that replaced another. A record for every row
would double the writes of a file that never pulls. `pushes.test.js` has a marked test.

## A record rules out no other row

An independent tester, which was a model, found that the record made an edit vanish where it had got `CONFLICT`. It took the place of the older tests, but names the wrong row after
one of two equal rows is deleted, or after a rebuild. It now only adds to them. The test is `loss_edit_of_a_pushed_row_with_no_key_now_vanishes`.

**Still open.** That undoes one fix: an update is again refused if its row is gone and a similar one remains, as a refusal is better than a loss. `stop_edit_of_a_new_row_with_no_key` is marked,
and so is that step of the test in `pushes.test.js`. A change still vanishes where the record is wrong or missing and the guess fails too. `loss_edit_of_a_row_with_no_key_vanishes_after_a_replace` is marked.
