# A row whose retyped key is -0.0 is never found (open)

**Found by:** the tester of the core. Case: `wrong_past_keeps_deleted_row_with_retyped_minus_zero_key`, which is expected to fail.

**How it shows:** The home and the lake rightly lack a deleted row, but the past and a fork have it. A restore says that it deleted the row, and leaves it.
It takes -0.0 in a `WITHOUT ROWID` key that was retyped to `TEXT`.

**Cause:** `TableSql` tells 0.0 from -0.0 with `atan2`, which gets a retyped column's converted value. That is the text `'0.0'`, so the row never matches.

**Tried:** At a home, sixteen spellings meant to hand `atan2` the value as written, among them `likely`, `coalesce`, a subquery and JSON. All lose the sign, but for
a cast to the engine's own view of written values, which a client may not name. Whether a load may is untested, and that is the likeliest fix.

**Not taken:** Leaving the sign out for such columns. A delete of one zero could then remove the row that has the other.
