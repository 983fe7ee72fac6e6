# A fork fails at a table's limits (open)

Found by the testers and the review of 0.3.0, and the tester of the core. Cases: `stop_fork_fails_at_a_tables_limits`.

**State.** The past of a row that an added default takes beyond 8 MiB can be read now. Its fork needs a higher length
limit for `Access::Fork`, which has not been tried. Nor has a fix for 2,000 columns.
