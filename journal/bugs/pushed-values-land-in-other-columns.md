# Pushed values landed in other columns

**Found by** independent testers of 0.4.0, which were models.

**How it showed.** Values moved when the home or a phone dropped or added a column, or were converted by a namesake of
another type. A phone's rebuild dropped the home's table.

**Cause.** The client keeps unpushed rows by position, and names their columns only when it replays or pushes them.

**Fix.** A revision has its file's layout. Each pull writes in the file's second page which tables it shifts and which
columns it adds. Triggers fail the replay of a change in a shifted table, which leaves the file as it was. The gateway
refuses a push with rows from before its own `DROP COLUMN` or renaming, with values that a pull moved to a new column, with a
namesake of another affinity, or with what looks like a rebuild.

**Cost.** Three more triggers for each table, and a look-up for each local write. After a failed replay the app must open its
file again. A push that makes an empty table, and drops one that has rows and half of the same columns, is refused.

**Test.** The six cases in `sync/` on shifted, swapped, new and retyped columns, `pushes.test.js` and `sync-files.test.js`.

**What failed.** The gateway first refused every such pull, since no request says whether anything is unpushed. That stopped
files which had nothing to lose, and failed a case's control.

**Still open,** from reading. A file's first pull after 0.4.0 has no layout to compare. Two writers that add the same columns
in different orders are not noticed, nor is a `DROP COLUMN` in a later batch than its table's rows.
