# A row's history showed another table's row

Found by the review of 0.3.0. Cases: `console/stop_row_history_after_many_scratch_tables`.

**How it showed.** After `orders` was renamed to `orders_2026` and made again, a row of the old table showed the new
one's changes, and a delete that never happened. After 10,000 scratch tables, any row's history took over a minute.

**Cause.** A table that took another's name counted as its rebuild, even if the other lived on. That search also went
through all later schemas for each earlier one.

**Fix.** A rebuild needs the old table to have been dropped, and a table that kept its own name is passed over at once.

Once the table that was put aside is dropped too, the two look like a slow rebuild. The second fix joined two rows if they shared
a value. That joined strangers (`wrong_row_history_joins_a_dropped_archive`), and cut the history of a row whose only value a
rebuild changed (`wrong_row_history_ends_at_a_rebuild_that_changes_its_only_value`), as the testers of fixes found.

No rule on values can part those, so the home now records what it sees. A rename leaves a note in the own schema, and each
`INSERT … SELECT` into its namesake raises a count there. A row is joined if its record copied the whole table under its keys, or if it
is unchanged. Taking any query of the old table for a copy joined strangers again, as the tester of fixes found
(`wrong_row_history_joins_a_stranger_if_its_write_read_the_archive`). A program that reads rows and inserts them changed looks just like one that inserts new rows, and reads as that.

The third fix still joined rows by a shared value wherever the count said nothing (`wrong_row_history_joins_a_stranger_that_a_query_gave`).
It also judged a whole copy by its text, though `OR IGNORE`, a trigger or an upsert can pass over a row, and a `WITH` can stand for the table
(`wrong_row_history_joins_a_stranger_that_a_whole_copy_ignored`, from the tester of fixes).

So nothing is guessed now, and nothing counted. The note says only whether one statement has copied the whole table, which needs it to have inserted
as many rows as the table has. Any other row that differs begins its history in the new table, and the reply's `start` says that it may be a copy.

A reading of the code found that an archived row got its namesake's history, if that had more changes than the limit or
came first (`wrong_row_history_of_an_archived_row_is_its_namesakes`).

A comparison with stock SQLite over random rebuilds found that a table which was put aside under a name that had served before passed for
a rebuild of that name's last holder (`wrong_row_history_joins_tables_that_were_put_aside_under_one_name`). A table that takes a name by a
rename must now have been made beside the one that had it. Repeated rebuilds through `new` and through `old` have the same sequence of names,
so from the second on, both follow the stricter rule.

**Still open.** A row that a copy in parts changed begins its history there (`a_row_is_followed_through_a_copy_in_parts_that_changes_all_its_values`,
which is expected to fail). The log doesn't say which statement of a record inserted a row.

**Data.** Earlier releases' history has no notes, so only unchanged rows are joined there.

**Cost.** A whole copy counts the old table's rows, and logs the own schema again. While both tables exist, each insert's text is read once more.
Rows that a shared value used to join rightly now begin at their copy. A history that is longer than its limit reads each earlier table too.

**Tests.** The cases, `a_table_that_is_put_aside_keeps_its_rows_history_apart_from_its_namesakes` and
`a_row_is_followed_out_of_a_table_that_was_put_aside_only_if_a_statement_copied_it`. Three of the latter's scripts expected a join by a
shared value. They now expect a history that begins at the copy, and says so.

**A copy through two tables,** from the tester of fixes (`wrong_row_history_begins_anew_after_a_copy_through_two_tables`). A table that is made
after the old one was dropped, and then renamed, isn't made beside it, so its rows' histories began there in silence. They still aren't joined, as joining
strangers was worse. But a row that such a table had when it took the name now says that it may be a copy.
That first said so of a table that was only put aside under a name that had served before, as the tester of fixes found
(`wrong_row_history_calls_an_original_row_a_copy`). Such a rename no longer counts. That in turn took a second rebuild under one passing name for a putting aside
(`wrong_row_history_drops_its_warning_after_a_second_rebuild`), until it also asked which name the other table ends with.
