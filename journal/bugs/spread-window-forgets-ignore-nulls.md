# A spread query forgot IGNORE NULLS

Found by the review of 0.3.0. Cases: `analysts/wrong_spread_query_forgets_ignore_nulls`.

**How it showed.** One snapshot had one answer on two nodes, and another on one.

**Cause.** DataFusion's encoding of a window function leaves the clause out, as it does `FILTER`.

**Fix.** `survives_encoding` names every part of a window call, and keeps those that the encoding loses on one node. The
encoding of aggregates was read too, and has all their parts.

**Not taken.** Decoding each plan and comparing it: plans have no equality, and their display hides this very clause.

**Data.** Nothing stored was wrong.

**Cost.** Such queries don't spread.

**Tests.** The case.
