//! The cases in `tests/cases/store`.

cases! {
    leak_failed_import_leaves_its_rows_in_the_bucket_past_the_databases_erasure,
    loss_lease_renewal_deletes_a_teams_own_objects,
    stop_damaged_fresh_file_stops_all_iceberg_loads,
    stop_iceberg_refuses_a_kept_snapshot_until_the_reseed,
    stop_lake_node_cannot_start_while_the_store_is_full,
    stop_query_fails_when_s3_throttles_its_prefix,
    stop_reshard_beside_a_damaged_shared_file_stops_the_lake,
    stop_restart_beside_a_damaged_shared_file_stops_the_lake,
    stop_restarted_cluster_reads_and_frees_nothing_in_a_full_store,
    wrong_damaged_shared_file_freezes_every_iceberg_table,
    wrong_new_committer_gives_a_lost_snapshots_id_to_another,
    wrong_snapshot_id_falls_when_a_put_back_cluster_starts_on_a_full_store,
}
