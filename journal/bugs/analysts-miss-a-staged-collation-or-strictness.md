# Analysts missed a staged collation, and failed on a staged end of STRICT

- **Found by:** an independent tester, which was a model
- **How it showed:** A staged database's formula compared by the released collation. A stage that took `STRICT` from a table and added a
  `DATETIME` column failed every query of its generated column, which no release did.
- **Cause:** The scratch table took formulas and new columns from the staged version, but collations and `STRICT` from the released one.
- **Fix:** It takes the collations of the database's version, and is `STRICT` only if both are. Otherwise a strict `ANY` becomes no type.
- **Tests:** `wrong_analysts_miss_a_staged_collation_in_a_formula`, `stop_staged_release_makes_a_strict_tables_formula_unreadable` and
  `wrong_analysts_miss_what_a_stage_changes_in_a_table`.
