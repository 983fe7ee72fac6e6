//! The cases in `tests/cases/rollouts`.

cases! {
    loss_djangos_rename_of_a_model_strands_older_clients_links,
    loss_restore_without_a_withdrawal_writes_a_namesakes_values,
    loss_withdrawal_beside_a_silent_region_frees_a_paused_backfill,
    promise_migration_generated_again_after_a_withdrawal_is_skipped,
    promise_pause_outlasts_the_withdrawal_of_a_later_version,
    promise_publish_with_another_stage_succeeds_and_does_nothing,
    promise_rollout_does_not_stop_once_accepted_failures_are_mended,
    promise_versions_that_were_published_together_are_withdrawn_in_turn fails with "two withdrawals took back only",
    promise_withdrawal_applies_no_lock_or_retirement_that_was_paused,
    wrong_analysts_compute_a_staged_databases_column_by_the_old_formula,
    wrong_analysts_go_by_one_formula_for_all_databases,
    wrong_copy_of_a_table_loses_its_types_after_a_withdrawn_retype,
    wrong_evacuation_wipes_the_count_of_rows_that_a_release_changed,
    wrong_old_client_loses_its_rowids_to_a_without_rowid_rebuild,
    wrong_staged_retype_splits_analysts_groups,
    wrong_view_across_databases_computes_a_stored_column_again,
    wrong_withdrawal_restarts_an_autoincrement_counter,
    wrong_withdrawn_integer_key_splits_home_and_lake,
    wrong_withdrawn_retype_leaves_orphans,
}
