//! The cases in `tests/cases/homes`.

cases! {
    loss_mixed_transactions_differ_from_their_replay,
    loss_whole_leftover_of_alembic_lets_a_parent_be_dropped,
    loss_write_after_a_read_only_transaction_brings_old_pages_back,
    promise_clean_stop_cuts_an_http2_reply_short,
    promise_reads_wait_for_an_open_transaction_after_a_backfill,
    promise_reads_wait_for_an_open_transaction_after_a_release,
    promise_reads_of_a_new_table_wait_for_an_open_transaction fails with "held for too long",
    promise_repeated_commit_is_told_that_its_logged_update_was_not_applied,
    promise_slow_read_that_looks_like_a_write_waits_for_a_transaction,
    promise_statement_after_a_read_only_transaction_is_refused fails with "the three statements got",
    stop_chained_transactions_shut_out_other_writers,
    wrong_chained_batch_skips_its_second_half_with_no_error,
    wrong_chained_commit_is_given_another_writers_position,
    wrong_keyed_commit_that_was_applied_gets_conflict_when_repeated,
    wrong_leftover_alembic_table_turns_off_foreign_keys_for_a_drop,
    wrong_open_transaction_changes_a_backfill_that_a_preview_has_shown,
    wrong_open_transaction_takes_back_a_version_that_a_preview_has_shown,
    wrong_package_takes_half_a_reply_for_the_whole,
    wrong_pause_lets_older_writes_change_a_backfill_that_a_preview_has_shown,
    wrong_read_only_transaction_loses_pages_that_the_cache_let_go,
}
