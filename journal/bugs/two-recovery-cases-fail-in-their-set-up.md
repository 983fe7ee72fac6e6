# Two cases on recovery failed in their set-up on a starved machine

**Found by** a whole run of CI, beside builds that kept the load of 32 cores over 100. They then passed 6 and 4 runs of as many, which clears nothing.

- In `promise_reused_name_starts_below_lsns`, the write-off exited with 1 just after its region's edges were killed.
- In `wrong_database_moved_and_deleted_during_a_reseed`, the reseed never reached group 8. Two edges had just handed over their groups for being slow.

**Cause.** Not known, since neither case showed what its command had printed. Each gave it one try, at a moment when leaders were changing, so a passing refusal is the likeliest.

**Change.** Each repeats its command only if that says to try again, and otherwise fails with its output. Their verdicts are unchanged.
An independent reader, a model, found both too wide at first. So a reseed that had begun is not repeated, nor is a write-off that says that the lake has lost a database. It would
still rather have the first case wait for the catalog and try once.
