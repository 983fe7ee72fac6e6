//! The cases in `tests/cases/engine`.

cases! {
    loss_ddl_after_bom_misses_history,
    loss_pragma_after_bom_is_skipped_and_rows_cascade,
    loss_script_drops_its_rest_in_silence,
    loss_trigger_runs_in_other_tenants,
    stop_alter_column_runs_unguarded_sql,
    wrong_pragma_that_turns_foreign_keys_on_turns_them_off,
}
