# A column that is dropped from an own table stays in the store (open)

**Found by** the tester of the core, with no fault. A value of a dropped column was still in the bucket after six times the retention, however
often compaction ran. So a database that drops a column to be rid of secrets doesn't lose them, against H8. The tester looked at the
bucket's bytes and not at queries. Setting the column to `NULL` first does remove the value.

**Cause.** A home logs no row for `DROP COLUMN`. An app's table has a Parquet column for each of its columns, and `Job::base` leaves the retired
ones out. All own tables share one lane, where each row's fields are one encoded value, which a base copies whole.

**Not attempted.** Both fixes below were only read for. The first erases stored values for good, and there was no time to test it as that needs.

**What a fix would take.**

- In the lake: `Job::ended` already reads each database's own schema at the horizon, to leave out dropped tables. A base would also encode each
  row again without the fields that this schema lacks. It must keep those of a column that was added after that schema, as a base can hold rows later than the
  horizon's time. It must also be shown that no restore or reseed uses a column's id again. This would clean what earlier releases stored too.
- At the home: log every row again at `DROP COLUMN`. That ships the whole table, puts a change that no client made into each row's history, and leaves
  earlier drops as they are.

**Test.** `leak_dropped_own_column_outlasts_retention`, which is expected to fail. With `--control` the value leaves the bucket within 30 s.
