//! The cases in `tests/cases/access`.

cases! {
    leak_audit_entries_are_forged,
    leak_bucket_forgets_revocations_after_reseed,
    leak_damaged_line_revives_a_revoked_token,
    leak_error_text_drives_the_terminal,
    leak_failed_query_is_not_audited,
    leak_full_text_index_shows_deleted_rows,
    leak_restarted_edge_takes_revoked_admin_token,
    leak_retired_key_works_beside_unreadable_key,
    leak_retired_version_shows_dropped_values,
    leak_revocation_at_slow_clock_voids_nothing,
    leak_revoke_misses_spanning_group,
    leak_revoked_admin_keeps_a_token_that_no_entry_names,
    leak_revoked_token_fetches_rows,
    loss_audit_entry_goes_with_one_disk,
    loss_audit_entry_goes_with_the_catalogs_copy,
    loss_tenant_pushes_others_reads_out_of_the_trail,
    promise_refused_write_off_is_applied_and_not_audited,
    stop_column_named_like_an_index_table_forbids_every_write,
    wrong_flipped_bit_changes_an_audit_entry,
}
