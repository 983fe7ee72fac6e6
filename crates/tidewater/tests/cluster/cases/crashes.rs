//! The cases in `tests/cases/crashes`.

cases! {
    stop_audit_entry_stops_its_readers,
    stop_connections_past_the_limit_kill_edges,
    stop_nested_sql_overflows_edge,
    stop_one_deep_read_kills_edges,
    stop_postgres_client_past_the_limit_hears_nothing,
    stop_postgres_parses_sql_without_a_token,
    stop_pragma_argument_not_utf8,
    stop_refused_clients_fill_postgres_port,
    stop_rewriting_outlives_every_limit,
}
