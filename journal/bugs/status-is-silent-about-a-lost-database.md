# `status` doesn't name a listed database that its home has lost (open)

**Found by** the tester of the operator's tools. A reseed that can't rebuild a database fails and names it, and its clients get `UNAVAILABLE` with the remedy. But `status` says that all is well.

**Cause.** `status` asks about groups and nodes, and never compares the catalog's databases with the homes'.

**Not attempted.** Two ways were weighed. Counting each group's databases in the catalog would read an index of up to millions of rows at every `status`, and races with moves.
Lake nodes already find these databases (`history/src/reseed/unrebuilt.rs`), but passing that on needs a new field in the checkup between nodes.

**Test.** `promise_status_is_silent_about_a_database_that_was_not_rebuilt`, which is expected to fail.
