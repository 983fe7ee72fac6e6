//! The cases in `tests/cases/console`.

cases! {
    stop_row_history_after_many_scratch_tables,
    stop_snapshot_slider_offers_ids_that_were_skipped,
    wrong_activity_counts_an_update_that_changed_nothing,
    wrong_activity_counts_replaced_rows_as_deleted,
    wrong_diff_misses_changes,
    wrong_preview_and_diff_misread_an_own_tables_columns,
    wrong_preview_shows_a_dropped_tables_stored_name,
    wrong_row_history_ends_at_a_rebuild_that_changes_its_only_value,
    wrong_row_history_joins_a_dropped_archive,
    wrong_row_history_joins_a_stranger_if_its_write_read_the_archive,
    wrong_row_history_joins_a_stranger_that_a_query_gave,
    wrong_row_history_joins_a_stranger_that_a_whole_copy_ignored,
    wrong_row_history_joins_tables_that_were_put_aside_under_one_name,
    wrong_row_history_of_an_archived_row_is_its_namesakes,
    wrong_timeline_merges_null_keys,
}
