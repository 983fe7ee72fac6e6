//! The cases in `tests/cases/load`.

cases! {
    promise_batch_of_creates_overfills_the_buffer,
    promise_large_upgrade_stops_reads_in_outage,
    promise_moves_in_an_outage_multiply_the_backlog,
    promise_reads_stop_in_an_outage_while_an_upgrade_is_put_off,
    promise_release_that_fires_delete_triggers_outgrows_the_budget,
    stop_bound_portals_fill_lake_memory,
    stop_cursors_of_errors_fill_edge_memory,
    stop_diffs_at_once_fill_lake_memory,
    stop_exports_at_once_fill_lake_memory,
    stop_failover_during_a_buffered_upgrade_stops_reads,
    stop_idle_websockets_keep_their_largest_message,
    stop_large_commit_never_crosses_a_slow_link,
    stop_long_queries_fill_lake_memory_before_refusal,
    stop_past_reads_fill_lake_memory,
    stop_prepared_statements_fill_lake_memory,
    stop_reused_sql_fills_edge_memory,
    stop_slow_readers_hang_all_large_replies,
    stop_small_cursors_fill_edge_memory,
    stop_stored_sql_fills_edge_memory,
    wrong_write_gets_ahead_of_a_rule_of_an_upgrade_that_is_put_off,
}
