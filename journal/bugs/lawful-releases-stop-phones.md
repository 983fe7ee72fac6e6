# Lawful schemas and releases stopped phones' pulls or pushes

**Found by** testers of 0.5.0, which were models.

**How it showed.** A string in double quotes, a dropped JSON index or formula, a formula that read a new column, reordered key columns and a release for another database each stopped a phone for good.

**Cause.** The phone got its version's text unchanged, sent a column that only it took for plain, and had its key compared in the table's order. The home's list of versions went beyond what the database was due to get.

**Fix.** SQLite itself requotes the schema, as it does when it renames a column. Dropped indexes that call functions are left out, and dropped formulas give NULL for bad JSON as the home's do. So do added virtual columns, which the random test showed to stop pulls too. Inserts leave out generated columns, and keys are compared column by column. Only releases that the database has or is due to get count against a write, and no withdrawn one that the write's version didn't have.

**Tried and dropped.** Telling strings from names by tokens would have had to resolve aliases in views.

**Cost.** A forgiving formula needs SQLite 3.42 on the phone. It gives NULL where reading an added column fails at the home.

**Tests.** `stop_no_phone_syncs_a_schema_with_a_double_quoted_string`, `stop_older_phones_inserts_are_rejected_once_a_formula_reads_a_new_column`, `stop_older_phones_never_pull_again_after_a_dropped_json_formula`, `stop_release_staged_for_another_database_rejects_a_phones_write`, `stop_reordered_key_columns_stop_older_phones`, and `answers.test.js` and `releases.test.js`.
