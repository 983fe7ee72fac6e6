# A restore misjudged what a release does to its rows

**Found by:** the tester of the operator's tools. The guesses from a release's text, and with them the limits below, have since given way to
[a record and a rehearsal](../release-records.md).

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

The tester's name for the sixth case is `wrong_restore_without_release_breaks_a_foreign_key_and_converts_values`. The new column's type still converts the values, as an insert would, and the manual says so.

## What the tester of these fixes found

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| `--without-release` was refused for an orphan that the moment had | Any orphan counted | Only more than the old column had do | `stop_restore_without_release_blames_an_orphan_that_was_there` |
| An untouched own table read as changed, or took 16 s for 30,000 rows | Rows were sought by a key that held NULLs, or had its own collation | They are sought by rowid, if there is one. That took 0.8 s | `stop_restore_blames_a_release_for_an_own_table_with_null_keys` |
| A rebuild that sorted rows read as a loss | Each row was compared with another | Values that stay count only if the key stays | `stop_restore_is_refused_across_a_rebuild_that_keeps_every_value` |
| An idle `CREATE VIRTUAL TABLE IF NOT EXISTS` got `--without-release` refused | It counted as making the table again | The release must drop or rename the old one | `stop_restore_cannot_leave_out_a_release_that_tops_up_a_search_table` |

## What was mended last

The same two testers found these, but for the fifth, which showed when the fourth's advice was followed.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| A fork failed on an own table of 2,000 columns | The comparison selected every column, and then the key | A wide row is read in halves | `stop_fork_across_a_release_fails_on_a_widest_own_table` |
| It named a virtual table as dropped that the release had refilled | Shadow tables have no namesakes | It isn't named if the new table has every old row | `wrong_restore_says_a_refilled_search_table_loses_its_values` |
| It replayed a delete if the table was then renamed | The name in the `DELETE` was matched with the later one | Renames are followed | `loss_restore_replays_a_delete_if_the_release_also_renames_the_table` |
| `--only-deleted` found nothing if the id was given out again | The doubt counted as a lost value | It counts as a deleted row, if a later insert leaves the id to SQLite | `loss_only_deleted_finds_nothing_if_a_release_gave_the_id_out_again` |
| With `--without-release`, it then gave that row's children to the new one | An upgrade logs net changes, so this was an update | It is read as a delete and an insert | `wrong_only_deleted_without_release_gives_children_to_a_stranger` |
| `--only-deleted` gave a row a living one's number | A row that the home no longer had has nothing to be compared with | It is refused if such a row gets a value with a digit, from a release that reads the table's other rows | `wrong_only_deleted_gives_a_row_anothers_number_across_a_release` |

Refusing only on a clash with the home's numbers was not taken, as the app may give the number out later.

**Limits:** The last four go by the release's statements, and don't see what its triggers do. If a release updates the table too, only its last row is
taken for a newer one.

**Cost:** `--only-deleted` asks for a choice across a release that fills a number from other rows of the same table, such as a count of children.

## What the tester of those mends found

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| `--only-deleted` was refused, or with `--without-release` left out the last row's children, though no id was reused | Any `DELETE` before an insert counted | Not under `AUTOINCREMENT`, nor if as many rows are new as the release spells out | `stop_only_deleted_is_refused_across_a_release_that_reuses_no_id`, `loss_only_deleted_takes_the_last_updated_row_for_a_stranger` |
| It doubled rows that a trigger had updated | Each update passed for a delete and an insert | Triggers and foreign keys' actions count as updating | `wrong_only_deleted_without_release_doubles_rows_that_a_trigger_updated` |
| It was refused across a plain backfill | Any second reading of the table, or any window, counted as numbering | The reading must count, rank or give out ids, and a window must reach the table | `stop_only_deleted_takes_a_backfill_for_a_running_number`, `stop_only_deleted_takes_a_new_view_with_a_window_for_a_running_number` |
| A restore was refused across a rebuild that emptied its old or new table | That `DELETE` counted under a joined name | Not straight after its `CREATE`, or before its `DROP` | `stop_restore_blames_a_rebuild_that_empties_its_old_table` |
| A dropped table went unnamed if another had had its name | Its name was looked up on either side of one release | The moment's rows are compared with the final ones | `loss_restore_is_silent_about_a_dropped_table_whose_name_lives_on` |
| A fork with `--without-release` had all of the release's damage, as in 0.3.0 | It stayed at the version before, and its home then upgraded it | It is refused | `wrong_fork_runs_a_release_that_it_cannot_leave_out` |

**Limits:** A number that comes from a plain join of the table with itself is not seen. A release that deletes nothing, inserts with `SELECT` and
updates the table still has its last row doubted (`stop_only_deleted_doubts_the_last_row_after_an_insert_from_a_query`).
The log has only net changes, so it can't tell. Dropping the doubt would again give children to a stranger, in silence.

A release that was left out and still lost values was refused with no cause, and with the advice to leave it out
(`promise_restore_advises_leaving_out_a_release_that_is_left_out`). The refusal now names it, and advises only `--with-release`.

## A virtual table that is refilled from a scratch table (open)

`--without-release` is refused with "no such table", as the statement that fills the new virtual table stays, and the scratch table that it reads doesn't.
These are expected to fail: `stop_restore_cannot_leave_out_a_release_that_refills_a_search_table`, `stop_restore_cannot_leave_out_a_release_that_passes_documents_on`,
`stop_restore_cannot_leave_out_a_release_that_refills_beside_a_replaced_column` and `stop_restore_cannot_leave_out_a_release_whose_trigger_fills_a_scratch_table`.

**Tried, and undone:** Keeping the statements that write such a table. The same tester showed that it lost or doubled documents, where the refusal changes nothing:

- The release's damage to the scratch table ran too (`loss_restore_without_release_replays_its_damage_to_a_scratch_table`).
- The scratch table read rows that were left out (`loss_restore_without_release_empties_a_search_table_refilled_from_left_out_rows`).
- The refill numbered the documents anew (`wrong_only_deleted_doubles_a_document_across_a_refill_that_renumbers`).

Keeping a scratch table that a trigger names left the virtual table empty, or let the trigger change the app's rows.
