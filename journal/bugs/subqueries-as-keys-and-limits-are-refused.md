# Three ordinary forms were refused across databases

Found by a tester of the fixes for 0.5.0, a model.

| Form | Cause | Fix |
| --- | --- | --- |
| `GROUP BY (SELECT n …), n` was called ambiguous | DataFusion names the key after the subquery's column | That error now counts as a clash of names, so the query is planned again with tags |
| `LIMIT (SELECT …)` named a missing field | DataFusion takes only constants there | The rows are numbered and filtered (`subqueries/limits.rs`) |
| `HAVING sum(n) > '19.99'` failed in a cast | An integer that no column declares was left to DataFusion, which casts the text to an integer | It is compared by keys, as a column is |

**Cost.** Such a limit sorts all its rows, where a constant one keeps only the first.

**Test.** `forms_that_a_home_answers_are_answered_across_databases`.
