# One statement read two Iceberg tables at two snapshots

- **Found by:** the tester of connectors.
- **How it showed:** DuckDB found debits of 3,000 and credits of 6,400.
- **Cases:** `wrong_iceberg_join_sees_half_a_transaction`.
- **Cause:** The protocol loads a table at a time, and each load took the newest snapshot.
- **Fix:** Each client gets a prefix of its own from `/config`, so those that share a token no longer disturb each other. A
  client's loads keep to one snapshot until a pause of 3 s, unless it loads only one table. The series is noted in the store
  with a conditional write, so it holds at any node.
- **Tried:**
  - Moving on when a token repeats a table. That split a statement that followed another on partly the same tables.
  - Taking a read of a manifest or a data file for the end of a statement's loads. DuckDB reads one table's manifests before
    it loads the next, and caches the files, so a repeated statement sends nothing but its loads.
- **Still open:** The loads a, b, a may be the statements (a, b), (a) or (a), (b, a), and nothing tells which. So a client that
  never pauses can't be moved on safely. It is moved after a minute, at the table that it began with, or else after two. One
  that has loaded a single table is moved at once, which can split a statement that it runs at the same time. Refusing a load at
  those moments would fail sound statements of every busy engine.
- **Data that it reached:** None is stored. Ask again.
- **Cost:** A read and a write of the store for each load. A client that loads several tables without a pause is up to two
  minutes further behind.
- **Tests:** `analysts::iceberg_tables_that_are_loaded_together_have_one_snapshot`, and for what is open
  `iceberg_statements_that_one_client_runs_at_once_have_one_snapshot_each`. The case takes 150 s, and rests on timing.

**Checked independently:** the argument stands in part. Loads don't show where a statement begins, so a client that never pauses
can't be moved on both safely and without an error. But moving a client on at once when it repeats its only table is a choice,
and that is what the expected failure shows. Without it the split goes, and a client that polls one table is up to a minute
behind. Refusing the load at the forced move would turn the other wrong answer into one error a minute. Neither has been tried.
