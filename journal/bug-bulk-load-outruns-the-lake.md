# A bulk load outruns the lake (open)

Found by the testers and the review of 0.3.0. Cases: `promise_lag_during_bulk_load`,
`promise_one_loader_outruns_an_idle_lake`, `promise_backlog_of_one_database_outlasts_30_s`.

**Cause.** Edges take writes faster than the lake can, and slow nobody until their buffers are full.

**State.** No fix has been tried. The cases rest on timing, so CI does not run them.
