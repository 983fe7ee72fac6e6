//! The cases in `tests/cases/reseeds`.

cases! {
    loss_paused_release_runs_after_a_reseed_joins_a_backup,
    promise_backup_from_before_a_reshard_needs_the_original_shards fails with "lake node has exited",
    stop_database_that_stopped_a_rollout_cannot_be_mended_after_its_recovery fails with "no failed upgrade",
    stop_fork_of_a_moved_database_is_refused_as_past_retention,
    stop_live_databases_records_cannot_be_read_after_a_reseed_joins_a_backup,
    stop_reseed_of_found_disks_breaks_the_catalogs_versions_for_good,
    wrong_read_at_a_time_during_a_reseed_gives_a_moved_databases_old_rows,
    wrong_undo_after_a_reseed_takes_the_upgrade_of_the_lost_history,
}
