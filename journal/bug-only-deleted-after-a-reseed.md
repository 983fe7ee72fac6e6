# After a reseed, `--only-deleted` took updated rows for strangers

**Found by:** the tester of the operator's tools.

**How it showed:** It doubled a row with no key that had been updated, and left out a deleted row whose parent had been.

**Cause:** A reseed logs each row that differs as a delete and an insert, which read as a newer row taking its rowid.

**Fix:** In a reseed's record those stand for an update. Across a rebuild they have the restore refused, as an update does.

**What can't be known:** The writes in between are lost, so a newer row that really took the rowid there passes for the old one
(`wrong_only_deleted_gives_children_to_a_stranger_across_a_reseed`, which is expected to fail). Refusing every such
restore would also refuse the usual one, in which the row was only updated.

**Data that it has reached:** Each restore is in the history, and can be undone.

**Cost:** A narrow restore that meets a rowid that was taken again also reads the records since its moment.

**Test:** `wrong_only_deleted_doubles_rows_after_a_reseed`.
