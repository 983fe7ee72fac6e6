# Hiding other versions' counters loses a rowid

**Found by** the tester of the fixes, a model, as a bug that hiding them beside a `*` had made.

**How it showed.** For an older client, `s.rowid` of a joined `sqlite_sequence` was named `_ROWID_`. Inside a join in parentheses it is unknown, and
an unnamed subquery's column is named by the rewritten SQL.

**Cause.** Beside a `*`, the table is replaced by a join, which keeps its rowid only one level deep.

**Fix.** Another table's `j.*` no longer counts, which mends the first. Inside an inner join in parentheses, the table stays, and the filter joins at the end.
A result whose text is rewritten gets its own text as an alias, also for `sqlite_schema`. In an outer join in parentheses, the rowid is still unknown.

**Test.** `wrong_counters_beside_a_star_lose_their_rowid`.
