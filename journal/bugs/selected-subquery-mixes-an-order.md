# A subquery in the select list made a LIMIT keep other rows

Found by the tester of clients. Cases: `wrong_selected_subquery_makes_a_limit_keep_other_rows`.

**How it showed.** The two newest jobs of a sorted `WITH` query became the two oldest.

**Cause.** A select list was taken to keep its rows' order, but its subquery then became a join.

**Fix.** Such rows are sorted again, as they are after a filter.

**Tests.** The case, and `the_order_of_a_subquery_is_kept_and_lists_line_up`.
