# A row whose retyped key is -0.0 was never found

**Found by:** the tester of the core. Case: `wrong_past_keeps_deleted_row_with_retyped_minus_zero_key`.

**How it showed:** The home and the lake rightly lacked a deleted row, but the past and a fork had it. A restore said that it deleted the row, and left it.
It took -0.0 in a `WITHOUT ROWID` key that was retyped to `TEXT`.

**Cause:** `TableSql` tells 0.0 from -0.0 with `atan2`, which gets a retyped column's converted value. That is the text `'0.0'`, so the row never matched.

**Fix:** The key passes through SQLite's `fts5_insttoken`, which returns its argument untouched. The engine converts no argument of that function.

**Tried:** Sixteen other spellings, among them `likely`, `coalesce`, a subquery and JSON, and then `replace`, `printf` and `quote`. All lose the sign. A cast to
the engine's own view of written values keeps it, but a lens refuses that name in every statement.

**Not taken:** Leaving the sign out for such columns. A delete of one zero could then remove the row that has the other.

**Data that it has reached:** The lake was right, so the past is too. Repeat such a fork or restore.
