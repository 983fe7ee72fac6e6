# A lease's renewal deleted others' objects in the bucket

- **Found by:** an independent tester, which was a model.
- **How it showed:** A cluster with no prefix deleted `leases/1/contract.pdf` within seconds of its start, against H9.
- **Cause:** An earlier fix of this round notes each lease's length under `leases/EDGE/`, and took anything else there for a stale note.
- **Fix:** Only an object that is named just as a note is read or deleted there. The other listings of the bucket were read for the same mistake.
- **Test:** `loss_lease_renewal_deletes_a_teams_own_objects`, which failed before.
