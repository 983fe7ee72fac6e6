"""The open bugs among the cases that CI leaves out, each with the text that it must fail with."""

OPEN_BUGS = {
    "cluster/stop_update_from_0_1_0_waits_for_a_drained_edge": "until it hears from us-east-1",
    "cluster/wrong_minority_region_that_starts_with_slow_clocks_is_not_corrected": "s before it was sent",
    "homes/promise_clean_stop_rolls_back_a_chained_transaction": "got CONFLICT",
    "lake/stop_restart_deletes_new_shared_files_spares_once_anything_was_erased": "0 of their spares are left",
    "members/stop_one_cut_link_refuses_large_writes_of_a_group_whose_links_are_sound": "a lone write of 7 MB gets",
    "members/stop_reads_stop_when_a_leader_dies_beside_a_member_with_a_full_disk": "died, a read gets",
    "overload/stop_transaction_behind_a_websockets_bulk_load_is_rolled_back": "tx FAILED",
    "recovery/stop_update_on_an_old_store_does_not_resume_with_the_newest": "is ahead of it",
    "recovery/stop_wrong_clock_of_the_embedded_store_stops_the_lake": "the lake answers",
    "replicas/promise_leader_that_returns_after_being_declared_dead_fills_parted": "parted/ has",
    "rollouts/promise_withdrawal_is_refused_for_a_default_or_backfill_that_no_client_wrote": "jobs.made",
    "store/stop_shorter_retention_cannot_free_a_store_that_takes_no_put": "the bucket still has",
    "streams/stop_balancer_takes_half_as_many_listeners": "of 2100 listeners were served",
    "sync/slow_third_replica_downloads_everything_beside_two_on_slow_links": "where a slow one took",
}
