//! The cases in `tests/cases/streams`.

cases! {
    loss_apps_stream_skips_writes_that_a_withdrawal_brings_back fails with "deleted later",
    wrong_apps_stream_keeps_old_values_of_a_replaced_column fails with "[1, 'Ann']",
    wrong_apps_stream_lacks_an_upgrades_updates_after_a_reseed fails with "the stream lacks [[",
    wrong_apps_stream_mixes_two_keys_while_a_key_is_staged fails with "It was sent",
    wrong_feed_by_time_misses_the_end_of_a_stage fails with "the feed gives {1: None}",
    wrong_lake_shows_a_default_that_the_feed_lacks_after_a_failed_upgrade fails with "gives {1: None",
    wrong_older_listener_keeps_deleted_rows_after_a_release_adds_a_key fails with "It was sent",
}
