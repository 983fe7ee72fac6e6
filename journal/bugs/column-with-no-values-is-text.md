# A column with no values made the numbers beside it text

- **Found by:** the tester of clients.
- **How it showed:** After `ADD COLUMN agreed`, `max(coalesce(agreed, hours))` of 9 and 10 was `'9'`. `sum(owed)` of an empty view was refused.
- **Cause:** A column that has held nothing is given a likely type, which is text for `DATETIME` or no declared type. The dialect took that guess for a fact.
- **Fix:** Such a column is marked as vacant. Beside numbers it takes their type, and it is an integer for `sum`, `avg` and any call that takes no text.
- **Not taken:** Reading it as a NULL with no type. A mark that outlived its column, as through a recursive query, would then hide real values.
- **What failed:** A recursive query with such a column was refused, as DataFusion compares the marks of its planned and scanned columns. A `BOOLEAN` column's mark had
  the same effect (`stop_recursive_query_cannot_carry_a_boolean_column`). Leaving the marks out of statements with `RECURSIVE` brought the bug back there.
  Now both terms lose their marks as they run (`dialect/recursion.rs`). The query is planned with the first term's marks, and again without them if the later term doesn't keep them.
- **What the first fix missed:** Only the column had the mark, and not its `max`, its `lag` or a subquery for its value
  (`wrong_maximum_of_a_column_with_no_values_turns_numbers_into_text`). The tester of the fixes of clients and SQL found the same after `nullif` and after a `UNION`
  of two such columns (`wrong_column_with_no_values_still_makes_numbers_text`). Whatever picks one of several values now has the mark, if each has it or is NULL.
- **What the fix broke:** That tester found that `coalesce(state, 0) <> 'done'` failed with a cast error. The cast to an integer hid that the value is a stored column's,
  so it wasn't compared as at a home. The cast now passes that on (`stop_column_with_no_values_cannot_be_compared_with_text`).
- **Cost:** `coalesce(c, 0)` of such a column is an integer, so a cast of it to `date` is refused, as for any integer.
- **Data that it reached:** None is stored. Ask again.
- **Tests:** `wrong_column_with_no_values_yet_turns_numbers_into_text`, `stop_sum_over_a_view_is_refused_while_the_view_is_empty`.
- **What carrying roles through recursion broke,** found by the tester of the fixes of SQL across databases:
  - If an empty column went on as text, the query was planned again with no roles, so its `BOOLEAN` columns became integers and `done = 'true'` found nothing
    (`wrong_recursive_query_forgets_a_boolean_beside_an_empty_column`). It is now first planned again with only its booleans.
  - `string_agg(DISTINCT c ORDER BY c) FILTER (…)` of an empty column was refused, as only the argument was cast
    (`stop_distinct_list_with_a_filter_is_refused_for_an_empty_column`). The key now gets the same cast.
  - **Left open until 0.4.0:** If one `BOOLEAN` column goes on as an integer, all become integers (`wrong_recursive_query_forgets_a_boolean_beside_one_that_counts`).
    0.3.0 refused that query. Roles would have to be given up a column at a time, but DataFusion's error for the first plan doesn't lead back to the first term.
    Refusing two booleans in the last plan was not taken, since that would hide the cause of any other mistake in the query.

**Closed in 0.4.0:** A recursive query that binds only with no roles, and begins with two or more booleans, is refused, as PostgreSQL refuses it. That is decided after it has bound, so it hides no other error.
