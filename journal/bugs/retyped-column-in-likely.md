# A retyped column was compared as written inside `likely()`

- **Found by:** reading the code, while fixing writes to retyped columns
- **How it showed:** `likely(cost) = 7` missed an old `'007'`, where `cost = 7` found it.
- **Cause:** Upgrades compared values as written through `likely`, so no conversion passed it or its two kin.
- **Fix:** They pass it on as `coalesce` does. `likely(a) IS likely(b) COLLATE BINARY` at first still compared as written, since
  published plans hold that spelling (`wrong_likely_with_a_collation_ignores_a_retype`). Our own SQL now has a cast that no client
  can write, an old plan's query is put in that spelling as it runs, and the exception in C is gone.
- **Data that it reached:** An index whose expression compares `likely()` of a retyped column is checked once by its home, and built again if it is stale.
- **Cost:** None.
- **Test:** `retypes::a_hint_to_the_planner_changes_no_comparison`.
