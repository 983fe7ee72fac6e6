//! The cases in `tests/cases/restores`.

cases! {
    loss_restore_into_a_withdrawn_stage_cannot_be_undone,
    promise_repeated_undo_reverses_a_later_restore,
    stop_only_deleted_is_refused_after_two_plain_lookups,
    stop_restore_is_refused_across_every_release_of_alembic fails with "would not come back",
    stop_restore_of_one_table_is_refused_for_another_tables_rows,
    stop_restore_takes_a_rebuild_and_a_later_drop_for_a_failed_move fails with "would not come back",
    stop_undo_leaves_out_deleted_rows_beside_a_computed_default,
    wrong_only_deleted_repeats_a_number_from_a_self_join,
    wrong_repeated_undo_brings_a_row_back_twice,
}
