# Generated histories differed from SQLite

**Found by** an independent tester, a model, as twelve seeds and a lead on `UNION ALL`. The seeds were run again and shrunk, against a
SQLite with our patches for its faults. That changes some of their histories. Four showed nothing. The others showed these.

| Difference | Verdict |
| --- | --- |
| An export had other versions' counters | [Fixed](counters-of-other-versions-are-listed.md) |
| A `STRICT` table refused -0.0 | [Fixed](../sqlite-fixes.md) |
| One row with no parent was stored, being the missing parent of an older orphan | [Fixed](hidden-triggers-change-a-statement.md) |
| `last_insert_rowid()` after an insert that failed | [Fixed](hidden-triggers-change-a-statement.md) |
| An own trigger that sets a dropped column gave another error, and a key to a dropped table gave none | Left. Both are still stored for older versions |
| An export had no empty `sqlite_sequence` after the last table with a counter was dropped | Left |
| A constant that overflows failed a `DELETE` which SQLite passed | Not explained. It changed nothing |

**`UNION ALL` over retyped columns.** Of 360 filters over pairs of arms, six differed. Each compared an arm's literal with a value of another
type. SQLite itself gives our answer to all six when it doesn't flatten the subquery, so this was ruled out.

**`total_changes()`** counts the rows that a newer version's trigger writes. Older clients obey that trigger, so this is as in SQLite.
