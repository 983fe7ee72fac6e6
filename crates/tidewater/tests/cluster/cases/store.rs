//! The cases in `tests/cases/store`.

cases! {
    stop_lake_node_cannot_start_while_the_store_is_full fails with "The lake caught up: False",
    wrong_damaged_shared_file_freezes_every_iceberg_table,
    wrong_new_committer_gives_a_lost_snapshots_id_to_another,
}
