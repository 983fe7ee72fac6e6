//! The cases in `tests/cases/reseeds`.

cases! {
    loss_paused_release_runs_after_a_reseed_joins_a_backup fails with "the rollout is None",
    promise_backup_from_before_a_reshard_needs_the_original_shards fails with "lake node has exited",
    stop_database_that_stopped_a_rollout_cannot_be_mended_after_its_recovery fails with "no failed upgrade",
    stop_fork_of_a_moved_database_is_refused_as_past_retention fails with "got PAST_RETENTION",
    wrong_undo_after_a_reseed_takes_the_upgrade_of_the_lost_history fails with "it exited with 0",
}
