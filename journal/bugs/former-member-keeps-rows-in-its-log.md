# A former member kept a group's rows in its log

- **Found by:** an independent tester, which was a model.
- **How it showed:** After a jurisdiction was added, edges outside had its rows, while `status` named none.
- **Cause:** Leaving a group deleted its files, but not its entries in the log that all groups share.
- **Fix:** An edge that leaves a group of another region condemns its log and checkpoints at once. `status` names it
  until the old files are gone. An edge that has ever left a group condemns its log at each start too, which covers a
  crash and what 0.4.0 left.
- **Tried first:** One checkpoint alone. The case then failed one run in three. That checkpoint can miss other groups'
  entries that are not yet applied, so checkpoints now go on until none is left in the old files.
- **Not taken:** Having the driver order it. An edge that was down would hold up its group.
- **Cost and limits:** A checkpoint or two and new log files for each such leaving. A member that is down in another of the
  edge's groups keeps the files. `status` doesn't name the edge after a restart, or before an update is finalized.
- **Tests:** `leak_edge_outside_a_new_jurisdiction_keeps_rows_in_its_log`.
