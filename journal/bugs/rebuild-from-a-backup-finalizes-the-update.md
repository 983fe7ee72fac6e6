# A rebuild from a backup finalizes the update unasked (open)

- **Found by:** an independent tester, which was a model.
- **How it showed:** Empty edges started before any lake node. The backup was at cluster version 2, and the cluster came up at 3.
- **Cause:** A new catalog that hears of no earlier version starts at the newest, and the driver carries that to the lake.
- **Still open:** Two fixes were weighed, and neither was built for lack of time. The catalog could wait for a lake node, but a new
  cluster whose store is misconfigured would then take no management call. Or it could start at the first version and rise by
  itself once the lake proves new, which needs a record of that. Starting a lake node first avoids the bug.
- **Tests:** `promise_rebuild_from_a_backup_finalizes_the_update_unasked` is expected to fail.
