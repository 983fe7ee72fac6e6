# An undo skipped a backfill in an idle database

**Found by** an independent tester, which was a model.

**How it showed.** An idle database took a new column and its bad backfill in one record. The undo kept the values, and listed nothing.

**Cause.** The rows before the backfill were read under the schema from before the record, so the column counted as that version's own.

**Fix.** If the record's earlier versions added to a table that it wrote, a copy is first taken to the version before.

**Cost.** Such a database is loaded for that upgrade.

**Test.** `wrong_undo_skips_a_backfill_in_an_idle_database`.

**A lead that was ruled out,** by reading. A returning row gets the constant default that its column was added with, and not a later one.
The rows that were never deleted have that value too, so the manual was corrected.
