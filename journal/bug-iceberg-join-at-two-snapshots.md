# One statement read two Iceberg tables at two snapshots

- **Found by:** the tester of connectors.
- **How it showed:** DuckDB found debits of 3,000 and credits of 6,400.
- **Cases:** `wrong_iceberg_join_sees_half_a_transaction`.
- **Cause:** The protocol loads a table at a time, and each load took the newest snapshot.
- **Fix:** A token's loads keep to one snapshot until one repeats a table, or after a pause of 3 s, or a minute in all.
  The series is noted in the store with a conditional write, so it holds at any node. The protocol doesn't say where a
  statement begins, so the manual states what is left.
- **Tried:** On paper, moving on only when the series' first table is loaded again. That splits the second of two
  statements that name the same tables in another order.
- **Data that it reached:** None is stored. Ask again.
- **Cost:** A read and a write of the store for each load.
- **Tests:** `analysts::iceberg_tables_that_are_loaded_together_have_one_snapshot`. The case takes 150 s, and rests on
  timing.
