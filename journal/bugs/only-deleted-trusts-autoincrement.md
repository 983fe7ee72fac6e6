# `--only-deleted` took an `AUTOINCREMENT` id for proof of the same row

**Found by:** the tester of fixes.

**How it showed:** A deleted row's children came back under a newer row that had its id: across a reseed, after the counter had been
reset (`wrong_only_deleted_trusts_a_counter_that_was_reset`), and after one transaction had deleted the last row and inserted another
(`wrong_only_deleted_takes_a_reused_autoincrement_id_for_a_replace`).

**Cause:** `AUTOINCREMENT` was taken to mean that no id is given out twice. But `sqlite_sequence` can be emptied or lowered, and a
program can work an id out by itself.

**Fix:** `AUTOINCREMENT` counts for nothing. Such tables follow the same rule as all others.

**Not taken:** Following the counter. The log has only its value at the end of each record, and a counter that was reset and
has climbed back looks untouched.

**Data that it has reached:** Each restore is in the history, and can be undone.

**Cost:** In such a table too, the deleted children of a last row that was replaced, or of a row that was updated in the time that a reseed
stands for, are left out and counted.

**Tests:** The two cases.
