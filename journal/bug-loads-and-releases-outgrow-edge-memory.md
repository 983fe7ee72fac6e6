# A bulk load or a release outgrows an edge's memory (open)

Found by the testers and the review of 0.3.0. Cases: `promise_bulk_load_outgrows_edge_memory`,
`promise_release_outgrows_edge_memory`.

**Cause.** An upgrade claims nothing of the budget, and is not held back while checkpoints are behind. The bulk load has
not been traced.

**State.** No fix has been tried. They reached 1,102 of 1,096 MiB and 1,469 of 1,168, which is too uncertain for CI.
