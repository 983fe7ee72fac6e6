# DISTINCT ON ignored the order of a sorted subquery

Found by the tester of the analysts' fixes.

**How it showed.** `SELECT DISTINCT ON (crew) id FROM (SELECT * FROM jobs ORDER BY cost)` gave each crew's least id, and
not its cheapest job.

**Cause.** Only limits, lists and windows inherited an order.

**Fix.** The subquery's keys now break the ties of `DISTINCT ON`, after its own `ORDER BY`.

**Test.** `the_order_of_a_subquery_is_kept_and_lists_line_up`.
