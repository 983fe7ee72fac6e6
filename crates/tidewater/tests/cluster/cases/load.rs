//! The cases in `tests/cases/load`.

cases! {
    stop_bound_portals_fill_lake_memory,
    stop_long_queries_fill_lake_memory_before_refusal,
    stop_prepared_statements_fill_lake_memory,
}
