# A failed fork kept an erased database's rows

- **Found by:** an independent tester, which was a model, as a lead that it saw once.
- **How it showed:** A fork whose lake node was killed left rows in the bucket and on the edges, after the erasure of
  its source was complete.
- **Cause:** They are stored under the copy's id. The preview listed it as a deleted fork, but nobody had ever had that
  database.
- **Fix:** An erasure takes the forks that had failed, and is complete only when theirs are.
- **What it missed:** [A fork that is given up later](fork-given-up-after-an-erasure-keeps-its-rows.md).
- **Tests:** `leak_failed_fork_keeps_an_erased_databases_rows`, which rests on timing.
