# `status` doesn't name a listed database that its home has lost

**Found by** the tester of the operator's tools. A reseed that can't rebuild a database fails and names it, and its clients get `UNAVAILABLE` with the remedy. But `status` says that all is well.

**Cause.** `status` asks about groups and nodes, and never compares the catalog's databases with the homes'.

**Fix.** The group keeps [a stub](unrebuilt-database-ends-late-after-an-outage.md) for it, which `status` names. Two other ways were weighed first. Counting each group's databases in the catalog would read an index of up to millions of rows at every `status`, and races with moves.
Lake nodes already find these databases (`history/src/reseed/unrebuilt.rs`), but passing that on needs a new field in the checkup between nodes.

**Test.** `promise_status_is_silent_about_a_database_that_was_not_rebuilt`.
