# Groups are founded under ids that their edges have dissolved (open)

Found by the tester of the fixes of revocations and recovery. Case:
`stop_groups_are_founded_under_ids_that_their_edges_have_dissolved`, which CI does not run yet.

**How it shows.** If the catalog and the store are emptied after an evacuation, the reseed leaves groups in that region that never
elect, and `status` never passes.

**Cause.** The driver founds them under ids that their edges remember leaving.

**Tried.** Nothing yet.
