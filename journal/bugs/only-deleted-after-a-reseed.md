# After a reseed, `--only-deleted` took updated rows for strangers

**Found by:** the tester of the operator's tools.

**How it showed:** It doubled a row with no key that had been updated, and left out a deleted row whose parent had been.

**Cause:** A reseed logs each row that differs as a delete and an insert, which read as a newer row taking its rowid.

**Fix:** Such a row with no key is left out and counted. Across a rebuild it has the restore refused, as an update does.

**Tried and dropped:** Taking every such pair for an update gave a deleted row's children to a newer row that had really
taken its id (`wrong_only_deleted_gives_children_to_a_stranger_across_a_reseed`).

**What the case asked too much of:** It wanted back the child of an updated last row. The lake holds the same for that
as for a stranger, so the child is left out and counted. The case now checks the counts.

**Data that it has reached:** Each restore is in the history, and can be undone.

**Cost:** A narrow restore that meets a rowid that was taken again also reads the records since its moment.

**Tests:** That case, and `wrong_only_deleted_doubles_rows_after_a_reseed`.
`autoincrement_gives_no_id_again_after_a_rebuild_from_the_lake` shows that a counter survives a rebuild.

**Two fixes that trusted too much.** The first took a higher row that was unchanged until now as proof that an id had not been given
out again. Its tester found that this left children out after any later update, so the second asked only that the reseed had left it alone.
The next tester emptied and refilled the table so that the higher row came out as it was. With either fix, a stranger then got the old row's
children (`wrong_only_deleted_gives_children_to_a_stranger_below_a_refilled_row`). A third trusted only `AUTOINCREMENT`, which is
[no proof either](only-deleted-trusts-autoincrement.md).

**Still open, with no fix possible.** The lake and the home hold the same after that refill as after an update, so one of the two cases must
fail. A counted omission is better than a wrong parent: `stop_only_deleted_leaves_out_children_of_a_row_that_is_not_in_doubt` is expected to fail.
