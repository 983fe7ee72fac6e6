# Breaking ties by value lost a subquery's order, and parted values of one row

Found by the review of 0.3.0. Cases: `top-of-a-sorted-subquery`, `list-of-a-sorted-subquery`,
`numbers-of-a-sorted-subquery`, `two-arrays-of-one-group`, `numbered-rows-read-twice`, `two-string-aggs`,
`two-distinct-string-aggs`, `distinct-array-in-the-other-order`.

**How it showed.** Limits, lists and row numbers above a sorted subquery went by value. Two arrays didn't line up, and a
numbered `WITH` query disagreed with itself. Lists of two orders were refused, or reversed.

**Cause.** Each call broke its ties by itself, and by the columns that the optimizer had left it. DataFusion wants one
order for all the lists of a group.

**Fix.** A sort's keys are carried up to what reads it (`inherited.rs`). The lists of one `SELECT` share their keys
(`line_up`), and a window that a plan has twice breaks its ties before the optimizer. Lists of several orders sort their
own values (`lists.rs`).

**Data.** Nothing stored was wrong.

**Cost.** A window that is read twice reads all the columns of its input.

**Tests.** The cases, and `the_order_of_a_subquery_is_kept_and_lists_line_up`.

The order was first not carried past a window with keys, which the tester of the fix found
(`analysts/wrong_second_window_forgets_the_subquerys_order`). It now passes every window.
