# A name in a query meant another column than in PostgreSQL

Found by the tester of clients. Cases: `wrong_order_by_a_cast_columns_name_sorts_the_uncast_values`,
`stop_subquery_takes_an_outer_table_for_a_column`.

| How it showed | Cause | Fix |
| --- | --- | --- |
| Over the Postgres protocol, `SELECT cost::int … ORDER BY cost` sorted the text, and `ORDER BY count` was refused | PostgreSQL's names were given only after planning | Such a key becomes its column's place first (`sql/sort_keys.rs`), [over HTTP too](order-by-a-cast-column-differs-over-http.md) |
| `ORDER BY (a)` took the column, not the alias | Only a bare name was looked up | Brackets around a key are dropped |
| `job.customer = customer.id` failed in a subquery | DataFusion reads it as a field of the inner column first | An outer table's column gets a name of three parts (`dialect/syntax/outer.rs`) |
| After `USING (a)` of an integer and a real, `a / 2` divided integers | DataFusion takes the left column, and doesn't merge the two | At first it was refused. It is [now one real](star-with-using.md) |

**Tests.** The cases, and `a_name_means_what_it_does_in_postgres`.

**A fix that failed.** Brackets came off every sort key, which then no longer matched a `DISTINCT` list. The tester of the
fix found that (`stop_distinct_cannot_be_sorted_by_a_bracketed_expression`). Only a name or a number loses them now.
The arms of a `UNION` at first shared one list of tables (`stop_subquery_loses_its_outer_table_in_a_union_with_history`).
