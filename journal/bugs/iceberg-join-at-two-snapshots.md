# One statement read two Iceberg tables at two snapshots

- **Found by:** the tester of connectors.
- **How it showed:** DuckDB found debits of 3,000 and credits of 6,400.
- **Cases:** `wrong_iceberg_join_sees_half_a_transaction`.
- **Cause:** The protocol loads a table at a time, and each load took the newest snapshot.
- **Fix:** Each client gets a prefix of its own from `/config`, so those that share a token no longer disturb each other. A
  client's loads keep to one snapshot until a pause of 3 s. The series is noted in the store with a conditional write, so it
  holds at any node, and a slow load keeps it going. A client that polls one table never pauses, so the pause is made for it: a
  load that repeats the only recent table must begin a statement, and waits 3 s if there is a newer snapshot. Statements under way
  load their other tables meanwhile, and then it stays with them.
- **Tried:**
  - Moving on when a token repeats a table. That split a statement that followed another on partly the same tables.
  - Moving a client on at once when it repeats its only table. That split a statement which it ran at the same time.
  - Making DuckDB wait too. The tester of the fixes ran two threads on one `ATTACH`, and half of their queries failed: DuckDB refuses a
    snapshot that is younger than its statement. Keeping the oldest awaited snapshot for the next series didn't help, most likely
    because one thread's load is only sent once the other's has returned. So DuckDB never waits, and stays in its series
    (`duckdb_stays_at_its_iceberg_snapshot_and_never_waits_for_the_next`).
  - On paper, never moving any such client on. A poller would be a minute behind, even after `compact`.
  - Taking a read of a manifest or a data file for the end of a statement's loads. DuckDB reads one table's manifests before
    it loads the next, and caches the files, so a repeated statement sends nothing but its loads.
- **Still open, for readers other than DuckDB:** The server sees only loads and their times.
  - One statement that loads a, and b 4 s later, sends just what two statements do, and the second of those must move on at some
    time. A longer pause only moves the limit.
  - The loads a, b, a, b… may be the statements (a, b), (a, b) or (a), (b, a), (b…). Any move splits one of the two readings, and
    no load can be made to wait, as it may be a statement's second. So such a client is moved after a minute, at the table that it
    began with, or else after two. Refusing one load doesn't end its other statements. Only refusing all for 3 s would, which
    fails every statement of a busy engine once a minute, for a guarantee that Iceberg itself doesn't give across tables.
- **Data that it reached:** None is stored. Ask again.
- **Cost:** A read and a write of the store for each load. A client that loads several tables without a pause is up to two
  minutes further behind, and one that polls a table waits 3 s for each new snapshot. A series has format 2.
- **Tests:** `analysts::iceberg_tables_that_are_loaded_together_have_one_snapshot`,
  `iceberg_statements_that_one_client_runs_at_once_have_one_snapshot_each` and
  `an_iceberg_client_that_polls_one_table_gets_the_newest_snapshot`. For what is open,
  `an_iceberg_statement_that_pauses_between_its_loads_has_one_snapshot`. The case takes 150 s, and rests on timing.

**Checked independently:** loads don't show where a statement begins, so a client that never pauses can't be moved on both safely
and without an error. The same check found that the single table could be mended.

**Since 0.4.0** the namespace `APP@SNAPSHOT` is exact (`an_iceberg_namespace_that_names_a_snapshot_stays_there`). The plain namespace is as before, since making it
exact would have a long-lived engine attach again for new rows.

## DuckDB, in 0.4.1

DuckDB knows where its statement began, and picks among a table's listed snapshots by that time. The catalog listed one, dated by its commit, which is
mostly half a minute before any reader gets it. So a snapshot that was taken in during a statement passed for an older one.

- **Fix:** From cluster version 3, a series keeps its client's last 16 snapshots, each up to 1.5 s after its last load. DuckDB is given all of them, dated
  so (`iceberg/shown.rs`). A transaction that loaded anything from an earlier series began before that ended, and so reads every table at its snapshot.
  That one is published only when its manifest list is asked for.
- **Cost:** A DuckDB that never pauses is 1.5 s further behind. A transaction fails if it spans a move of its series and a release that changed the table.
  A clock that is over 1.5 s fast can still split one, since the server never learns the client's time.
- **Not chosen:** Iceberg's `metadata-log`, which a setting of DuckDB turns off.
- **A bug that this made:** An independent tester, which was a model, gave one table's name to another, and DuckDB read the other's past rows under that name.
  Snapshots were matched by the table's id alone. One is now listed only if the name meant that same table then, and DuckDB otherwise gets an error.
- **Tests:** `wrong_duckdbs_iceberg_transaction_sees_two_snapshots_after_a_pause` and `wrong_duckdbs_iceberg_transaction_reads_another_table_after_a_rename`.

## Why no server can do so for the others

PyIceberg and Polars take the current snapshot of each load. Take one catalog object, and two programs that each call `load_table("field.a")`, wait five
minutes while transactions write both tables, and call `load_table("field.b")`. The first joins the two, and needs `b` as old as `a`, or an error. The second
has dropped `a`, and is promised a `b` that is about half a minute old. They differ only in what they do with the rows afterwards, so their requests and the
times of those are the same. To stay at the old snapshot for a table that the series has not loaded would pass the marked test, but give
such a one-table reader old rows, and mend no statement that is run twice.
