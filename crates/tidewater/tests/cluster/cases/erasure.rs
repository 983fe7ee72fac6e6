//! The cases in `tests/cases/erasure`.

cases! {
    leak_audit_trail_keeps_a_restores_sql_past_an_erasure,
    leak_edge_outside_a_new_jurisdiction_keeps_rows_in_its_log fails with "these files have the rows",
    leak_edge_takes_a_revoked_admins_token_after_its_lease,
    leak_erasure_is_complete_beside_a_written_off_region_that_has_its_rows,
    leak_erasure_is_complete_while_a_stopped_lake_node_has_a_copy,
    leak_erasure_lists_no_forks_after_a_reseed_joins_a_backup,
    leak_erasure_misses_the_live_database_after_a_reseed_joins_a_backup,
    leak_export_under_way_is_answered_after_an_erasure,
    leak_fork_under_way_escapes_an_erasure,
    leak_lake_restored_from_a_later_backup_has_erased_bytes_again fails with "complete: True",
    leak_postgres_cursor_gives_an_erased_databases_rows,
    leak_put_back_region_keeps_an_erased_databases_bytes,
    leak_reseed_rebuilds_a_database_outside_its_jurisdiction,
    leak_write_off_leaves_a_jurisdiction_once_the_lost_region_is_unlisted,
    loss_erasing_again_as_advised_takes_a_new_database_of_the_name,
    promise_erasure_refuses_another_databases_past_through_a_view fails with "gets ERASED",
    promise_one_erasure_makes_a_put_back_stores_past_unreadable fails with "gave UNAVAILABLE",
    stop_erased_database_stays_listed_and_keeps_its_name_after_a_restore,
    wrong_reseed_leaves_an_erased_databases_successor_out_of_the_catalog,
}
