# The column that USING shares was not one column

Found by the review of 0.3.0 (`star-with-using`), the tester of clients (`wrong_subquerys_using_column_is_taken_from_the_outer_query`,
`wrong_star_over_a_second_left_join_loses_its_using_key`, `wrong_using_column_beside_a_star_is_null`,
`wrong_star_reorders_using_columns_beside_a_natural_join`), and the testers of the fixes
(`wrong_star_over_three_using_joins_repeats_the_column`, `stop_star_over_three_using_joins_loses_a_tables_column`,
`stop_star_over_an_outer_using_join_loses_a_tables_column`, `stop_column_of_three_using_joins_is_ambiguous`).

**How it showed.** `*` had its columns in another order than PostgreSQL's, or one too many or too few. The bare name was
refused once three tables had it, and in a subquery it could mean the outer query's column. Of an integer and a real, it
divided as an integer.

**Cause.** DataFusion never merges the two columns. It notes each join's pair, and guesses from those later.

**Fixes that failed.** Sorting the join's columns, dropping a second copy, joining by the least name, and refusing a division
each mended one form and broke another. Of 102 generated queries, one was then still wrong and 26 were refused.

**Fix.** DataFusion sees no join by name. Planning stops at such a select to learn its tables' columns, and starts again with
the `ON`, the `*` and the bare names written out (`dialect/shared`).

**Data.** Nothing stored was wrong.

**Cost.** Programs that read such columns by place must change. A query is planned once more for each such select, up to that select.

**Tests.** The cases, `a_star_begins_with_the_columns_that_are_joined_by_name` and `a_shared_column_is_one_column_wherever_it_is_named`.
That test replaces the check that a division is refused.

**Mended since.** The tester of that fix found that a subquery's shared real lost its name if the outer query shared that name too
(`wrong_nested_using_column_is_taken_from_the_outer_query`). It is now recognised after the outer select has been written out.
