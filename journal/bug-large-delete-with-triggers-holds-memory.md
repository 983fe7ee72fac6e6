# A large upgrade's `DELETE` with triggers holds memory for each row (open)

Found by the review of 0.3.0, with no case. A release that deleted 4 million rows under an `AFTER DELETE` trigger raised its leader's
peak by 240 MiB, and one of 25 million by 1,185 MiB. Both upgrades succeeded, and the followers were unaffected.

**Likely cause.** With triggers, SQLite first gathers every rowid in memory, and a large upgrade claims nothing of the budget. That has not been traced.

**State.** No fix has been tried.

**Test.** `promise_release_that_fires_delete_triggers_outgrows_the_budget`, an expected failure. Its trigger spares each of 9 million
rows, which adds about 230 MiB to the leader's peak where 80 are allowed. A trigger that lets the rows go shows it less clearly at that
size, since the changes take more memory than the rowids.
