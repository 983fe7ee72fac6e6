# At a snapshot, SQL's clock read the last write

**Found by:** the tester of the core.

**How it showed:** A job that was overdue at the home was not yet due at a snapshot of that time.

**Cause:** A snapshot was treated like a record.

**Fix:** The clock reads the snapshot's commit time, as it does for analysts.

**Data that it has reached:** A query that reads the clock at a snapshot gives another answer than it did in 0.3.0.

**Cost:** Such a read looks the snapshot up.

**Test:** `wrong_clock_at_a_snapshot_reads_the_last_write`.
