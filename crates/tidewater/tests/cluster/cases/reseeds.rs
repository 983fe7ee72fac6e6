//! The cases in `tests/cases/reseeds`.

cases! {
    loss_paused_release_runs_after_a_reseed_joins_a_backup,
    loss_recovered_database_takes_a_stopped_version_that_it_never_tried,
    loss_reseed_drops_a_write_offs_list_of_losses,
    loss_reseed_replaces_a_catalog_that_it_cannot_read_just_now,
    promise_backup_from_before_a_reshard_needs_the_original_shards,
    promise_cluster_is_rebuilt_from_a_backup_from_before_a_reshard,
    promise_rebuild_from_a_backup_finalizes_the_update_unasked fails with "is at version 4",
    promise_reseed_that_is_stopped_at_each_step_ends_like_an_unbroken_one,
    promise_write_off_that_is_stopped_at_each_step_ends_like_an_unbroken_one,
    stop_database_that_stopped_a_rollout_cannot_be_mended_after_its_recovery,
    stop_fork_of_a_moved_database_is_refused_as_past_retention,
    stop_interrupted_reseed_leaves_groups_stopped,
    stop_live_databases_records_cannot_be_read_after_a_reseed_joins_a_backup,
    stop_reseed_of_found_disks_breaks_the_catalogs_versions_for_good,
    stop_reseed_takes_many_groups_one_at_a_time,
    wrong_read_at_a_time_during_a_reseed_gives_a_moved_databases_old_rows,
    wrong_replay_after_a_recovery_has_another_clock_than_the_home,
    wrong_undo_after_a_reseed_takes_the_upgrade_of_the_lost_history,
    wrong_undo_after_a_stores_reseed_brings_back_a_row_whose_key_was_used,
}
