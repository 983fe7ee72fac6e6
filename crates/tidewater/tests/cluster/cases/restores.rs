//! The cases in `tests/cases/restores`.

cases! {
    loss_restore_into_a_withdrawn_stage_cannot_be_undone,
    loss_undo_gives_reordered_rows_each_others_values,
    loss_undo_gives_rows_each_others_values_after_a_withdrawal,
    loss_undo_of_a_move_deletes_a_rows_only_copy,
    loss_undo_reverts_a_cell_that_was_set_to_its_own_value fails with "the prices are [900, 900]",
    promise_repeated_undo_reverses_a_later_restore,
    stop_only_deleted_is_refused_after_two_plain_lookups,
    stop_restore_is_refused_across_every_release_of_alembic,
    stop_restore_of_one_table_is_refused_for_another_tables_rows,
    stop_restore_takes_a_rebuild_and_a_later_drop_for_a_failed_move,
    stop_restores_and_undos_are_refused_across_what_orms_write,
    stop_two_releases_cannot_be_undone_in_turn,
    stop_undo_leaves_out_deleted_rows_beside_a_computed_default,
    wrong_diff_mixes_up_rows_after_a_withdrawn_rebuild,
    wrong_only_deleted_doubles_rows_after_a_withdrawal,
    wrong_only_deleted_gives_children_to_strangers_after_a_withdrawal,
    wrong_only_deleted_repeats_a_number_from_a_self_join,
    wrong_repeated_undo_brings_a_row_back_twice,
    wrong_restore_of_a_table_gives_its_rows_to_other_parents,
    wrong_undo_skips_a_backfill_in_an_idle_database,
}
