//! The cases in `tests/cases/lake`.

cases! {
    promise_lake_node_writes_through_a_link_at_its_name_in_dev_shm,
    stop_fresh_file_damaged_past_its_parity_stops_other_apps_iceberg_and_erasures,
    stop_one_flipped_bit_on_the_embedded_stores_disk_stops_a_shard,
}
