# Two aggregates that differed only in brackets or a subquery were refused

- **Found by:** the tester of clients.
- **How it showed:** `sum((a + b) * 2), sum(a + b * 2)`, or two counts with `FILTER (WHERE EXISTS …)`, got "Schema contains duplicate unqualified field name".
- **Cause:** DataFusion names an aggregate, a window or a key by a text with no brackets, and with one word for any subquery.
- **Fix:** After that error the query is planned again, with an alias on each such part that is made of its hash (`dialect/tags.rs`). No other query's plan changes.
- **Later:** Two keys that were each just a subquery were still refused, since only the parts of a call got an alias. A whole subquery now gets one too
  (`stop_two_keys_that_are_bare_subqueries_are_refused`).
- **Cost:** Such a query is bound twice.
- **Data that it reached:** None is stored.
- **Test:** `stop_two_counts_that_differ_in_a_subquery_are_refused`.
