# A large upgrade's `DELETE` with triggers holds memory for each row (open)

Found by the review of 0.3.0, with no case. A release that deleted 4 million rows under an `AFTER DELETE` trigger raised its leader's
peak by 240 MiB, and one of 25 million by 1,185 MiB. Both upgrades succeeded, and the followers were unaffected.

**Likely cause.** With triggers, SQLite first gathers every rowid in memory, and a large upgrade claims nothing of the budget. That has not been traced.

**State.** No fix has been tried. Showing it takes minutes and over a gigabyte, so it has no test.
