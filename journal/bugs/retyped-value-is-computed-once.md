# A write to a retyped column repeated a random value, or rounded an integer

- **Found by:** the tester of clients
- **Cases:** `wrong_update_gives_every_row_the_same_random_token`,
  `loss_insert_into_retyped_table_turns_integers_into_reals`
  and `wrong_window_in_an_update_of_a_retyped_column_sees_one_row`
- **How it showed:** `SET code = hex(randomblob(16))` gave every row one value. A compound insert whose first arm was
  REAL rounded large integers in any column.
- **Cause:** Values were converted by way of a subquery. SQLite runs an uncorrelated one once, and gives a subquery's
  values the affinity of its first arm.
- **Fix:** An assignment is wrapped in a cast that the hooks carry out as a column's affinity. The subquery that an
  insert still needs has no affinities.
- **Data that it reached:** Stored values stay as they are: draw such tokens again. Triggers that were stored in the old
  wording are replaced as a connection opens.
- **Cost:** A replay of the past through such a backfill now gives each row its own value too, and so differs from what
  0.3.0 answered.
- **Test:** The cases, and `versions/retypes.rs`.
