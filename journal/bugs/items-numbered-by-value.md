# Items were numbered and listed by value

Found by the tester of clients. Case: `wrong_unnested_items_are_numbered_by_value`.

**How it showed.** Once a query read a table, `row_number() OVER ()` and `string_agg` lost the order of `unnest`, `VALUES` and a
falling series.

**Cause.** Only a sort's order was carried up to them, so their ties were broken by value.

**Fix.** Each item's place is carried up too (`repeatable/items.rs`). The rows that hold the arrays come in their subquery's
order, or else by value.

**Data and cost.** Nothing stored was wrong. Such a list or window sorts by those rows' columns as well.

**Tests.** The case, and `lists_and_row_numbers_follow_the_order_of_items`.

**Mended since.** The tester of the fix found that a `LIMIT` still went by value (`wrong_limit_takes_unnested_items_by_value`). It now follows the items too.
