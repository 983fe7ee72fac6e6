# A retained state that was named by its record got `PAST_RETENTION` at random

**Found by:** the tester of the operator's tools.

**How it showed:** A database's last write was older than the retention, and it was then written. Reads and restores at that old record, such as
the undo that a restore prints, failed now and then: 4 of 121 previews.

**Cause:** That state was read at the horizon's own snapshot, which expires at the horizon's next step.

**Fix:** It is read at the last snapshot before the next record. If a reseed skipped that record, the horizon's is still used.

**Test:** `p5_a_state_named_by_an_expired_record_is_read_while_the_horizon_moves`, in `crates/lake`.

**Cost:** One more search of the log for such a moment.
