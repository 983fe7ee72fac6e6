# The present was refused as past retention

**Found by:** the review of 0.3.0.

**How it showed:** A read of a database that had not changed since an expired read got `PAST_RETENTION`.

**Cause:** Copies are cached by LSN, and fetched more rows at the moment of their first reader.

**Fix:** A copy, and each table that it reads in part, fetches at the moment of the reader that needs the rows.

**Data that it has reached:** None.

**Cost:** None.

**Test:** `promise_present_refused_as_past_retention` and `promise_newest_snapshot_refused_for_large_table`.

The last record of a long-idle database was read at the horizon, which could move on during the read. It is read at the
newest snapshot now. That was seen in the code, and has no test of its own.
