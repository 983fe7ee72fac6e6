# A drained edge that missed a reseed took no seat

- **Found by:** the tester of the fixes of revocations and recovery.
- **How it showed:** A drained edge that was off while its former groups were rebuilt couldn't be added again with its old folder.
- **Cause:** An edge follows no log that ends before its removal, and only edges that answered were told to forget that.
- **Fix:** Each edge reports where it left its groups. Before the driver seats one, it compares that with the leader's log. A log that
  ends earlier, in term or index, is of another history, so the edge is told to forget. That covers groups that were put back too.
- **Data that it reached:** An addition that is stuck goes on by itself.
- **Cost:** One more call for each new member. A node's status has one more field.
- **Test:** `stop_drained_edge_that_missed_a_reseed_takes_no_seat`.
