//! The cases in `tests/cases/connectors`.

cases! {
    loss_feed_skips_changes_as_current_setting_moves_the_snapshot,
    stop_asyncpg_cannot_bind_ordinary_parameters,
    stop_duckdb_cannot_list_databases_with_numeric_names,
    wrong_asyncpg_is_told_to_cut_a_price_to_an_integer,
    wrong_binary_copy_is_not_in_the_types_that_were_told,
    wrong_bound_list_of_decimals_loses_its_fractions,
    wrong_bound_text_loses_one_of_two_quotes,
    wrong_duckdb_loses_rows_of_a_column_retyped_to_text,
    wrong_duckdb_reads_computed_columns_as_raw_bytes,
    wrong_iceberg_table_is_empty_at_any_earlier_time,
    wrong_one_fraction_turns_duckdbs_prices_into_huge_integers,
    wrong_parameter_that_is_selected_alone_is_rounded,
    wrong_prepared_star_shows_values_under_old_names,
    wrong_repeatable_read_is_ignored_after_drivers_begin,
}
