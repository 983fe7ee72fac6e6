# A keyed request ran again after a recovery

- **Found by:** the review of 0.3.0.
- **How it showed:** A charge that had reached the lake was applied a second time by its repeat, once its region had
  been written off.
- **Cases:** `wrong_key_runs_twice_after_recovery`.
- **Cause:** Keys lived only in the database's pages, which never leave the edge.
- **Fix:** A write's record carries its key's hash and expiry, and the lake keeps them in the log. A database that is
  rebuilt gets those that have not expired, with no reply. A repeat gets `OUTCOME_UNKNOWN`, which is true even if the
  first try failed or a reseed undid it. Shipping the replies was ruled out: they can be large, and hold rows.
- **Data that it reached:** Keys of writes from before the upgrade are not in the lake. They expire within a day.
- **Cost:** About 30 bytes in each keyed record, and a read of a day's log in each recovery.
- **Tests:** The case.
