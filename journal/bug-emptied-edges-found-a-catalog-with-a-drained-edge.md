# Emptied edges found a catalog with a drained edge (open)

Found by the tester of the fixes of revocations and recovery. Case: `stop_emptied_edges_found_a_catalog_with_a_drained_edge`,
which CI does not run yet.

**How it shows.** Emptied edges can't be reseeded while a drained founder of the catalog still runs.

**Cause.** They found the catalog with it, and it refuses a seat that it has left.

**Tried.** Nothing yet.
