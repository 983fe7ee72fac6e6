# A lake node deadlocked on its own cache

**Found by:** the tester of the core.

**How it showed:** A fork hung for ever, and so did every later read of the same file.

**Cause:** A scan had begun to load a footer for all who wanted it, and was then not polled while another scan waited
for that footer.

**Fix:** Whoever has waited half a second for another's load makes its own.

**Data that it has reached:** None.

**Cost:** A slow store may be asked twice for one object.

**Test:** `stop_fork_deadlocks_lake_node_and_neighbours_past`.
