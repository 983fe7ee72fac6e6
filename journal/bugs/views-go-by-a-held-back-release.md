# Analysts' views went by a held-back release's types, collations and stored formulas

- **Found by:** an independent tester, which was a model.
- **How it showed:** After a database's upgrade had failed, a view gave analysts 7.0 where its home gave 6. Over a virtual column that the release made stored, it gave 140 for 18.
- **Cause:** A database went by its own version only if some virtual column differed. And a column that becomes stored is a new one, which that version lacks.
- **Fix:** `has_other_formulas` also compares each column of a table that a view names. In a view, a new stored column has the value of the database's own column of that name.
- **Cost:** Idle databases take such a release in the background, so that none keeps the old types after a pause has ended.
- **Later:** Another tester, also a model, found two gaps. A column's second retype still reached the database, as retyped columns were given the release's type and not its own.
  And a virtual column that took a dropped one's name went by the new formula, as only stored ones were paired. Both are paired now, and idle databases take such a release in the background.
- **A wrong guess:** That the feed must be refused when that database upgrades, as for a changed formula. The column is new, so the upgrade restates its rows.
- **In the table itself,** analysts got NULL in a new stored column until the database upgraded. Such a query is now refused, by each database's version at its
  snapshot. The first refusal looked only at releases that were held back, and so missed the seconds before an ordinary upgrade.
- **Tried and thrown away:** Live scans computed that column for such databases, and its type took in their values. The case held. But one database's 7.5 made the column real,
  so another's `size / 2` went from 3 to 3.5, which would change past snapshots' answers. The search for that type reads every database, so after any purge a query of one
  database's stored column at an earlier moment got `ERASED`, where it had an answer. `history.` still had NULL, and Iceberg's files would too.
- **Tests:** `wrong_analysts_view_goes_by_a_held_back_retype`, `wrong_analysts_view_goes_by_a_held_back_stored_formula`,
  `wrong_analysts_view_goes_by_a_held_back_second_retype`, `wrong_analysts_go_by_a_held_back_formula_that_replaced_a_column`,
  `wrong_feed_keeps_a_held_back_formula_that_was_dropped_and_added`, and
  `wrong_analysts_miss_a_held_back_database_whose_formula_became_stored`, which is marked to fail.
