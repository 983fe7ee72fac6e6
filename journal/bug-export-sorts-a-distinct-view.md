# In an export, a DISTINCT over a retyped column comes sorted (open)

Found by the tester of the exports' fixes. Cases: `wrong_export_distinct_view_gives_its_rows_in_another_order`, which is expected to fail.

**How it showed.** A `LIMIT`, a scalar subquery or `group_concat` over such a view gave other values than at the home.

**Cause.** The fix that compares those values by their type turns `DISTINCT` into `GROUP BY`, which sorts.

**State.** No fix has been tried. That fix stays, as the view had wrong rows without it, and SQL leaves this order open.
