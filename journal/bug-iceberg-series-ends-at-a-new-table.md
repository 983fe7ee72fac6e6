# An Iceberg statement read a new table at a later snapshot (open)

Found by the tester of clients. Case: `wrong_iceberg_join_with_a_new_table_sees_half_a_transaction`, which is expected to fail.

**How it shows.** A client that polls `jobs` joins it with a table that a release has just added, and finds a row with no parent.

**Cause.** If a series' snapshot lacks the table, `iceberg/series.rs` starts a new series, perhaps in the middle of a statement.

**Considered, and not tried.** Refusing that load would also fail a client that loads the new table alone, and an engine that repeats the
load by itself would still get two snapshots. Giving the table as empty at the older snapshot would be right for a new table, but not for a renamed one.
