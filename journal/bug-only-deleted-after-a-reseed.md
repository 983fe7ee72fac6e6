# After a reseed, `--only-deleted` took updated rows for strangers

**Found by:** the tester of the operator's tools.

**How it showed:** It doubled a row with no key that had been updated, and left out a deleted row whose parent had been.

**Cause:** A reseed logs each row that differs as a delete and an insert, which read as a newer row taking its rowid.

**Fix:** Such a row with no key is left out and counted. Across a rebuild it has the restore refused, as an update does.

**Tried and dropped:** Taking every such pair for an update gave a deleted row's children to a newer row that had really
taken its id (`wrong_only_deleted_gives_children_to_a_stranger_across_a_reseed`).

**What the case asked too much of:** It wanted back the child of an updated last row. The lake holds the same for that
as for a stranger, so the child is left out and counted. The case now checks the counts, and that the child of a parent
below a live row does come back.

**Data that it has reached:** Each restore is in the history, and can be undone.

**Cost:** A narrow restore that meets a rowid that was taken again also reads the records since its moment.

**Tests:** That case, and `wrong_only_deleted_doubles_rows_after_a_reseed`.

**Still open,** from the tester of fixes: if the table was emptied and filled again, and a higher row came out just as it was, a stranger
below it gets the old row's children (`wrong_only_deleted_gives_children_to_a_stranger_below_a_refilled_row`, which is expected to fail).
The lake and the home then hold just what an update leaves. Doubting every row would leave out the children of each that was updated.

**The first fix doubted too much,** as its tester found. It asked for a higher row that was unchanged until now, so any later update
left children out, or had `--table` refused. A higher row that the reseed itself left alone is now enough
(`stop_only_deleted_leaves_out_children_of_a_row_that_is_not_in_doubt`).
