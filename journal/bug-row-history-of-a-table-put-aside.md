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

**Data.** Where there is no count, rows are joined by a shared value as before: in earlier releases' history, for rows that came
from any other query or under another name, and after 100 copies. That stays open
(`wrong_row_history_joins_a_stranger_that_a_query_gave`, which is expected to fail).

**Cost.** Up to 100 such statements each log the own schema again. While both tables exist, each insert's text is read once more.

**Tests.** The cases, `a_table_that_is_put_aside_keeps_its_rows_history_apart_from_its_namesakes` and
`a_row_is_followed_out_of_a_table_that_was_put_aside_only_if_a_statement_copied_it`.
