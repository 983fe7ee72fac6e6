//! The cases in `tests/cases/erasure`.

cases! {
    leak_audit_trail_keeps_a_restores_sql_past_an_erasure fails with "files have the value",
    leak_edge_outside_a_new_jurisdiction_keeps_rows_in_its_log fails with "these files have the rows",
    leak_erasure_is_complete_beside_a_written_off_region_that_has_its_rows fails with "`db show` says",
    leak_erasure_is_complete_while_a_stopped_lake_node_has_a_copy fails with "complete: True",
    leak_erasure_lists_no_forks_after_a_reseed_joins_a_backup fails with "lists the forks []",
    leak_lake_restored_from_a_later_backup_has_erased_bytes_again fails with "complete: True",
    leak_postgres_cursor_gives_an_erased_databases_rows fails with "a FETCH gave",
    leak_put_back_region_keeps_an_erased_databases_bytes fails with "complete: True",
    leak_reseed_rebuilds_a_database_outside_its_jurisdiction fails with "acme is in us-east",
    leak_write_off_leaves_a_jurisdiction_once_the_lost_region_is_unlisted fails with "is now in us-east",
    loss_erasing_again_as_advised_takes_a_new_database_of_the_name fails with "now gets NOT_FOUND",
    promise_erasure_refuses_another_databases_past_through_a_view fails with "gets ERASED",
}
