# A restore misjudged what a release does to its rows

**Found by:** the tester of the operator's tools.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| It replayed `UPDATE jobs SET state = 'done'` | Only the values that changed were compared with each other | Those that stay count too, and so does an old 0 | `loss_restore_replays_an_update_that_forgot_its_where` |
| It replayed the delete of a last row | A new row took the id, which reads as an update | Overwriting counts as a loss in a table that the release deletes from | `loss_restore_replays_a_delete_whose_id_the_release_gave_out_again` |
| It replayed a cascade into an own table | Only the app's tables were compared | Own tables are, if a foreign key or a trigger may reach them | `loss_restore_loses_own_rows_to_a_release_in_silence` |
| It didn't name a virtual table that was dropped or made again | Shadow tables were passed over | The one that lists the rows counts | `loss_restore_is_silent_about_a_search_table_that_a_release_made_again` |
| `--without-release` gave old values to other rows | They were found by rowid, across a rebuild | It is refused | `wrong_restore_without_release_gives_values_to_other_rows` |
| It broke a new column's foreign key | Only checks were on | It is refused | `wrong_restore_without_release_breaks_a_foreign_key` |
| It left an index empty that was made again as it was | Only a new definition counted | Any that the release creates does | `wrong_restore_without_release_leaves_an_index_that_was_made_again_empty` |

**Data that it has reached:** Each restore is in the history, and can be repeated.

**Cost:** More restores ask for `--with-release` or `--without-release`. One across a release that changes rows also reads those own
tables, and keeps up to a million more hashes.

**Still open,** each expected to fail:

- `wrong_only_deleted_gives_a_row_anothers_number_across_a_release`. A row that the home no longer had at the release has nothing to be compared
  with, so numbering shows only if it changes another row too. Refusing every release that reads other rows would refuse ordinary backfills.
- `stop_restore_cannot_leave_out_a_release_that_refills_a_search_table`. The statement that fills the new virtual table stays, and the scratch
  table that it reads doesn't. No fix has been tried.

The tester's name for the sixth case is `wrong_restore_without_release_breaks_a_foreign_key_and_converts_values`. The new column's type still converts the values, as an insert would, and the manual says so.
