# SELECT * didn't begin with the columns of USING

Found by the review of 0.3.0. Cases: `star-with-using`.

**How it showed.** `ORDER BY 1` sorted by another column than in PostgreSQL.

**Cause.** DataFusion leaves shared columns where the tables have them.

**Fix.** The join's columns are put in PostgreSQL's order before `*` is expanded (`dialect/shared.rs`). The copies that
`*` leaves out keep their table's order, for a `t.*` beside it. A first fix left such a list in the tables' order.

**Data.** Nothing stored was wrong.

**Cost.** Programs that read such columns by place must change.

**Tests.** The case, and `a_star_begins_with_the_columns_that_are_joined_by_name`.

**Three tables.** The tester of the fixes found that `*` gave a column twice over two joins, depending on the tables' names
(`wrong_star_over_three_using_joins_repeats_the_column`). DataFusion keeps the least name of each join. A first fix dropped
the second such copy, and a later tester found that it then couldn't be named by its table
(`stop_star_over_three_using_joins_loses_a_tables_column`). Inner joins now all go by the least name, so there is no second.
After an outer join it is still dropped, as a refusal is better than a wrong list of columns:
`stop_star_over_an_outer_using_join_loses_a_tables_column` is expected to fail.

**Also open.** That tester found that a column which three tables share is ambiguous by its bare name, for the same cause.
`stop_column_of_three_using_joins_is_ambiguous` is expected to fail. No fix has been tried.
