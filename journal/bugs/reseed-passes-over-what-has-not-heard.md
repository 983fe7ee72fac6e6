# A reseed that followed an unfinished one left the catalog out of step

- **Found by:** the developers, by pausing a reseed's node just after it had resumed the lake.
- **How it showed:** The next reseed succeeded, and `status` then said that the catalog ships nothing until it is reseeded.
- **Cause:** A reseed went by what each group had last heard from the lake. A catalog that is idle, or whose shipments go to a stalled
  node, had not heard of the first reseed. So might a group that had just started on old disks.
- **Fix:** A group's status has what it would say in a shipment, and the reseed judges that by `head`, as the lake would.
- **Not taken:** Guessing from `head` alone that the catalog is still due while some group's loss is open. It misses other rifts.
- **Data that it reached:** None. Another reseed mends it.
- **Cost:** None.
- **Test:** `a_reseed_that_follows_an_unfinished_one_leaves_nothing_out_of_step`.
