# Analysts got one version's rules for databases at another

- **Found by:** an independent tester, which was a model
- **How it showed:** A view gave 242 where its table gave 238. During a stage, a virtual column had the old formula, and `'7'` and 7 were
  two groups.
- **Cause:** Formulas and the list of retyped columns came from the released version, and stored columns were computed again.
- **Fix:** Stored columns take the lake's values. Databases that are at the staged version get a scratch table with its formulas and types,
  and its retypes count in comparisons.
- **Cost:** While a stage changes such a table, a query of its computed columns first lists the staged databases. The format of query tasks
  changes, so during the update a query runs on one node.
- **Later:** [A database whose upgrade has failed](analysts-get-a-paused-databases-column-by-the-new-formula.md) goes by its own formulas too.
- **Tests:** `wrong_analysts_go_by_one_formula_for_all_databases`, `wrong_view_across_databases_computes_a_stored_column_again`,
  `wrong_staged_retype_splits_analysts_groups` and `wrong_analysts_compute_a_staged_databases_column_by_the_old_formula`.
