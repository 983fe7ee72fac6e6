//! The cases in `tests/cases/sync`.

cases! {
    loss_replicas_script_with_a_pragma_never_reaches_the_home,
    loss_replicas_script_with_a_pragma_still_vanishes fails with "('no error', [])",
    loss_replicas_write_is_applied_though_it_gets_unavailable,
    promise_phones_pull_exactly_the_homes_rows,
    promise_pushes_apply_once_or_are_rejected,
    promise_pushes_keep_their_meaning_across_releases,
    promise_sync_marks_outlast_faults_and_restores,
    promise_tursos_clients_are_refused_by_name,
    stop_own_view_of_an_older_replica_breaks_at_a_rename,
    stop_replica_killed_in_a_sync_never_syncs_again,
    stop_replica_stops_syncing_while_the_catalog_is_away,
    stop_replicas_migrate_is_told_to_use_migrate fails with "foreign keys stay on",
    wrong_damaged_copy_on_a_lake_node_is_pulled_as_sound,
    wrong_import_of_a_phones_file_brings_its_notes,
    wrong_older_replica_computes_a_generated_column_by_its_old_formula,
    wrong_older_replica_never_follows_a_remade_search_table,
    wrong_pulled_file_gives_out_a_used_autoincrement_key,
    wrong_sync_after_a_broken_one_succeeds_without_a_confirmed_write,
    wrong_sync_after_one_that_broke_at_its_fifth_request_brings_nothing,
    wrong_synced_file_keeps_lost_rows_after_a_restore_from_a_backup,
}
