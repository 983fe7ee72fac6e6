# Activity and diffs missed or miscounted changes

**Found by:** the tester of the console, and the review of 0.3.0.

**How it showed:** Activity counted an update to the same values, took a large `REPLACE` for deletes and inserts, and
gave a wrong count or none for a record that dropped or rebuilt a table. A diff missed R*Trees, and what older clients
wrote to dropped columns and tables. It showed a deleted row under today's columns.

**Cause:** Activity counted logged changes, with no look at the row before, and a drop logs none. Both knew only the
plain tables and the columns of the later moment.

**Fix:** One list says what holds rows at a moment, with dropped tables and columns, R*Trees and contentless indexes.
A record that changes the schema gets a real diff. For any other, each change is compared with the row before it, and
keys that moved are paired in a scratch file. A diff's row says which columns it lacks.

**Tried and dropped:** A real diff for every record would read each table 200 times for one page.

**Data that it has reached:** None is stored.

**Cost:** Activity also reads the earlier state of each row that its page changed, which takes a scan in a
`WITHOUT ROWID` table. It reads all of a table that a record drops, or writes while it changes the schema.

**Tests:** `wrong_activity_counts_an_update_that_changed_nothing`, `wrong_activity_counts_replaced_rows_as_deleted`,
`wrong_diff_misses_changes`, those in `differences.rs`, and one in `console-past.test.js`.
