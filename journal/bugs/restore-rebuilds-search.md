# A narrow restore indexed rows that were kept out of a search

**Found by:** the review of 0.3.0.

**How it showed:** A private row became searchable.

**Cause:** The restore rebuilt the full-text index from all of its content.

**Fix:** `--table` puts the index back as it was. `--only-deleted` runs those steps of the table's insert triggers
that add to the index, and without any goes by what the index had then. An index is rebuilt only if neither can be
done, and not if a trigger has a `WHEN`.

**Data that it has reached:** Restore the index's table to a moment before that restore.

**Cost:** `--only-deleted` sends one more statement for each row and index.

**Test:** `leak_table_restore_indexes_rows_kept_out_of_search` and
`an_index_gets_back_only_what_its_triggers_or_its_app_had_put_in_it`.

**What the first fix got wrong,** as the tester of fixes found: a trigger's step ran for rows that the index didn't have
then, and gave the wrong id unless it named `new.id` (`leak_only_deleted_indexes_a_row_that_was_taken_out_of_search` and
`wrong_only_deleted_indexes_rows_under_other_ids`).
