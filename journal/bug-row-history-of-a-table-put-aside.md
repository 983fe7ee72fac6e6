# A row's history showed another table's row

Found by the review of 0.3.0. Cases: `console/stop_row_history_after_many_scratch_tables`.

**How it showed.** After `orders` was renamed to `orders_2026` and made again, a row of the old table showed the new
one's changes, and a delete that never happened. After 10,000 scratch tables, any row's history took over a minute.

**Cause.** A table that took another's name counted as its rebuild, even if the other lived on. That search also went
through all later schemas for each earlier one.

**Fix.** A rebuild needs the old table to have been dropped, and a table that kept its own name is passed over at once.

Once the table that was put aside is dropped too, the two look like a slow rebuild. A row is then joined to the old one
only if it began with some value of that one's, besides its key. Asking for all of them cut the history of a row that
a slow rebuild had changed. The log has no SQL, so two rows that share a value by chance are still joined
(`wrong_row_history_joins_a_dropped_archive`, which is expected to fail).

**Data.** Nothing stored changes.

**Cost.** None.

**Tests.** `a_table_that_is_put_aside_keeps_its_rows_history_apart_from_its_namesakes`, and the case, which takes a
twentieth of its time limit.

**Also open.** The tester of this fix found its other side: a row whose only value such a rebuild changes is taken for another's.
`wrong_row_history_ends_at_a_rebuild_that_changes_its_only_value` is expected to fail. No fix has been tried.
