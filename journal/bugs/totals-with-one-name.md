# Two aggregates that differed only in brackets or a subquery were refused

- **Found by:** the tester of clients.
- **How it showed:** `sum((a + b) * 2), sum(a + b * 2)`, or two counts with `FILTER (WHERE EXISTS …)`, got "Schema contains duplicate unqualified field name".
- **Cause:** DataFusion names an aggregate, a window or a key by a text with no brackets, and with one word for any subquery.
- **Fix:** After that error the query is planned again, with an alias on each such part that is made of its hash (`dialect/tags.rs`). No other query's plan changes.
- **Still open:** Two keys that are each just a subquery's test, since only the parts of a call get an alias (`stop_two_keys_that_are_bare_subqueries_are_refused`,
  which is expected to fail). An alias on the whole key has not been tried.
- **Cost:** Such a query is bound twice.
- **Data that it reached:** None is stored.
- **Test:** `stop_two_counts_that_differ_in_a_subquery_are_refused`.
