//! The cases in `tests/cases/statements`.

cases! {
    promise_defer_foreign_keys_is_forgotten_after_ddl_in_its_request,
    slow_analyze_leaves_a_query_on_the_wrong_index,
    stop_counters_in_a_nested_outer_join_have_no_rowid fails with "no such column",
    stop_delete_beside_a_long_row_without_rowid_ends_the_edge,
    stop_foreign_key_to_a_search_tables_shadow_ends_the_edge,
    stop_matchinfo_of_a_search_with_not_ends_the_edge,
    stop_older_client_cannot_rename_an_own_table_beside_a_newer_view,
    stop_own_column_computed_from_itself_breaks_every_export,
    wrong_alter_column_skips_a_check_on_another_column,
    wrong_counters_beside_a_star_lose_their_rowid,
    wrong_export_has_other_versions_counters,
    wrong_orphan_that_adopts_an_orphan_is_stored_after_a_rename,
    wrong_reads_of_our_own_change_a_statements_outcome,
    wrong_statement_keeps_the_columns_of_a_rolled_back_schema,
    wrong_table_list_shows_other_versions_tables,
    wrong_update_or_replace_breaks_a_unique_key_and_then_the_past,
    wrong_view_of_the_schema_misses_own_tables_in_a_wide_app,
}
