# A purge went on without an edge, or failed in silence

- **Found by:** an independent tester, which was a model, by reading the code.
- **How it showed:** Only in a scenario of edges. One that had rewritten its files joined the group of one that had not
  settled, got the bytes again, and still counted as done.
- **Cause:** When the driver's patience ends, rewrites begin without every edge. An edge that had finished never looked again.
  Apart from that, a replica's failed look at its files was dropped with its error.
- **Fix:** While any erasure of the batch is unfinished, the call says so. An edge then goes on until each of its present
  replicas has been purged. The failed look is logged, and `db show` gives it.
- **Tried first:** A second round of both waves after any early one. The simulation's purges then missed their time.
- **Cost and limits:** An edge that restarts while an erasure is unfinished on the edges rewrites its files again. The fix
  holds once an update from 0.4.0 is finalized.
- **Tests:** `an_edge_that_has_purged_goes_on_if_it_joins_a_group_that_had_not_settled`,
  `promise_purge_that_cannot_list_its_files_does_not_say_so`.
