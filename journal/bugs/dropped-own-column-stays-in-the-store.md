# A column that was dropped from an own table stayed in the store

**Found by** the tester of the core, with no fault. A value of a dropped column was still in the bucket after six times the retention, however
often compaction ran. So a database that dropped a column to be rid of secrets didn't lose them, against H8.

**Cause.** A home logs no row for `DROP COLUMN`. An app's table has a Parquet column for each of its columns, and `Job::base` leaves the retired
ones out. All own tables share one lane, where each row's fields are one encoded value, which a base copied whole.

**Fix.** A base already read each database's own schema at its cut, to leave out dropped tables. It now also encodes each row again without the fields that this
schema lacks (`lake/src/compact/own_columns.rs`). Only rows that are no later than that schema's record are changed, since a later one may have a column that was added since.
A base serves no moment before that record. A reseed can bring a column's id back, but it writes every row of a table whose definition differs.

**Option that lost.** Logging every row again at `DROP COLUMN` ships the whole table, puts a change that no client made into each row's history, and leaves earlier drops as they are.

**Data that it reached.** The oldest base of the own tables is cut again every sixteenth of the retention, so what earlier releases stored goes too.

**Cost.** A base of the own tables decodes each row that is older than its database's last DDL.

**Test.** `leak_dropped_own_column_outlasts_retention`, which now also checks the values that must stay.
