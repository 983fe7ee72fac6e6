//! The cases in `tests/cases/crashes`.

cases! {
    stop_chained_unions_overflow_edges,
    stop_analysts_nesting_overflows_lake,
    stop_audit_entry_stops_its_readers,
    stop_connections_past_the_limit_kill_edges,
    stop_damaged_file_of_old_release_kills_lake,
    stop_key_with_two_slashes_keeps_lake_node_from_starting,
    stop_lake_node_cannot_start_while_some_puts_fail,
    stop_lake_node_cannot_start_while_some_replies_are_lost,
    stop_lake_node_probes_for_ever_if_deletes_are_denied,
    stop_lake_node_waits_for_ever_if_lists_are_denied,
    stop_nested_sql_overflows_edge,
    stop_one_deep_read_kills_edges,
    stop_postgres_client_past_the_limit_hears_nothing,
    stop_postgres_parses_sql_without_a_token,
    stop_pragma_argument_not_utf8,
    stop_refused_clients_fill_postgres_port,
    stop_rewriting_outlives_every_limit,
    stop_unanswered_list_holds_up_lake_node,
    stop_unanswered_put_holds_up_lake_node,
}
