# The only writer was refused for good over its new keyless row

**Found by** an independent tester, which was a model.

**How it showed.** Pushes blamed another writer after a phone deleted a new row that a trigger or an indirect cascade had deleted too, or edited one that it showed twice.

**Cause.** [An earlier fix](keyless-row-is-missed-or-refused.md) refuses a push if a phone's new row is missing and another has half of its values. That is a guess.

**Fix.** It is undone for deletes, where the row is often gone. It is also left out where the same push has already inserted or changed such a row, as no writer comes between those.
It stays for other updates, since a lost edit is worse than a refusal.

**Test.** `stop_only_writer_can_never_push_after_deleting` and `stop_edits_of_a_row_that_a_phone_shows_twice`.

**Still open,** with marked cases. A whole fix needs the rowid that the home gave each pushed row.

- As in 0.4.0, a delete of a new row is dropped if another writer has changed it and no row has its rowid (`loss_delete_of_a_new_row_with_no_key`).
- An update in a later push than the insert is refused if the row is gone and a similar one remains (`stop_edit_of_a_new_row_with_no_key`).
