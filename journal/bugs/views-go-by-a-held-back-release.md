# Analysts' views went by a held-back release's types, collations and stored formulas

- **Found by:** an independent tester, which was a model.
- **How it showed:** After a database's upgrade had failed, a view gave analysts 7.0 where its home gave 6. Over a virtual column that the release made stored, it gave 140 for 18.
- **Cause:** A database went by its own version only if some virtual column differed. And a column that becomes stored is a new one, which that version lacks.
- **Fix:** `has_other_formulas` also compares each column of a table that a view names. In a view, a new stored column has the value of the database's own column of that name.
- **Cost:** Idle databases take such a release in the background, so that none keeps the old types after a pause has ended.
- **Open:** In the table itself, analysts get NULL in that stored column until the database upgrades. No fix has been tried. A stored column is read from the lake's
  files, which also give it its type and serve Iceberg and the feed, so each of those would have to compute it.
- **Tests:** `wrong_analysts_view_goes_by_a_held_back_retype`, `wrong_analysts_view_goes_by_a_held_back_stored_formula`, and
  `wrong_analysts_miss_a_held_back_database_whose_formula_became_stored`, which is marked to fail.
