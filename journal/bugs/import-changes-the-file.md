# An import changed or left out what the file had

**Found by:** the review of 0.3.0, and the tester of the operator's tools.

**How it showed:** With `--app`, values were converted, `CHECK` and foreign keys were skipped, a full-text table's
columns were swapped, the file's index was dropped for the app's of that name, and ids were given out again. Without
it, a stored generated column got another value.

**Cause:** Only the names of tables and columns were compared, and a home checks nothing while it loads. A file has a
counter under one spelling of one name.

**Fix:** The command tries each row in a temporary database of the app, and refuses the file if a value changes or a
constraint fails. An object with one of the app's names must have its definition. Each counter is raised under every
name that a live version has for its table.

**Tried and dropped:** Keeping the file's stored value would leave the home and its past apart, as the past computes
it again.

**Data that it has reached:** `PRAGMA integrity_check` and `foreign_key_check` show broken constraints. Converted
values are still in the file: import it again.

**Cost:** An import with `--app` needs temporary disk for a second copy, and inserts each row twice.

**Test:** `loss_import_into_app_converts_values`, `promise_import_into_app_skips_its_constraints`,
`wrong_import_lets_old_clients_reuse_ids`, `loss_import_into_app_drops_own_objects_in_silence`,
`loss_import_into_app_swaps_search_columns`, `wrong_import_into_app_reuses_ids_if_case_differs`, and
`an_import_is_refused_if_a_stored_column_would_get_another_value` for `loss_import_recomputes_stored_columns`, which
needs an old SQLite.

The first fix refused some sound files, as the tester of fixes found
(`stop_export_with_a_retyped_key_cannot_be_imported_again` and `an_import_takes_a_file_that_only_spells_its_app_otherwise`).
