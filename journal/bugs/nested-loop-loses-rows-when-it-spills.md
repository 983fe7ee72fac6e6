# A join with no equality lost rows when memory was short

Found by reading DataFusion's source, to learn why such a join could fail with `TOO_LARGE`.

**How it showed.** With `lake.query_memory` at 64 MiB, a `RIGHT JOIN` and a `FULL JOIN` on `a.id < b.id` lacked the right
side's rows that had no partner: 168 rows for 170. There was no error.

**Cause.** DataFusion's nested loop then reads its left side again, in parts. If the last part ends with the last row,
it never puts out the right side's lone rows. With several partitions, each decides by itself which left rows are
lone. And an operator that is read again keeps its state, which gave the `TOO_LARGE`.

**Fix.** The second reading fails, and the query runs again in one partition, with right joins turned into left ones and
the left side reset (`optimizer/loops.rs`). A `FULL JOIN` has no such shape, and gets `TOO_LARGE`. PostgreSQL refuses
a `FULL JOIN` with no equality at any size.

**Data.** Nothing stored was wrong.

**Cost.** Such a query is started up to four times. Spread tasks have format 6.

**Tests.** `wrong_join_with_no_equality_loses_rows`, and `a_join_with_no_equality_keeps_its_rows_when_memory_is_short`.

**Later.** A `FULL JOIN` that outgrows memory now runs as a left join and then an anti join, which computes each side twice
(`stop_full_join_with_no_equality_does_not_spill`). Run side by side, the two took each other's memory.
join would compute each side twice. That has not been tried.
