# A withdrawal left orphans, and changed keys that it didn't log

- **Found by:** an independent tester, which was a model
- **How it showed:** Withdrawing a retype parted the child 7 from the parent `'007'`. Withdrawing an `INTEGER PRIMARY KEY` left `'3'` at the
  home and 3 in the lake.
- **Cause:** Orphans were looked for only if the text had `ALTER COLUMN`, and a withdrawal has no text. Rows were compared only after a
  migration's own copy.
- **Fix:** Both go by the two storages. Children are also counted where a parent's primary key changes back.
- **Cost:** Such a withdrawal reads the children, or compares the table.
- **Data that it reached:** A withdrawal that 0.4.0 has run is not mended. `PRAGMA foreign_key_check` lists its orphans.
- **Tests:** `a_withdrawal_is_checked_and_logged_as_the_same_step_back_in_a_release`,
  `a_withdrawal_that_would_orphan_a_row_fails_until_that_is_mended`, and the two `wrong_withdrawn_` cases.
