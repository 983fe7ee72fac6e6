# A read during a reseed gave a moved database's old rows

- **Found by:** an independent tester, which was a model.
- **How it showed:** With the store put back, a read or a fork at the present had the backup's rows.
- **Cause:** The store named the old home, which had been reseeded and so vouched for the present. The true home had
  shipped nothing.
- **Fix:** While a loss from before the lake resumed is open, a database with no record since then gets `UNAVAILABLE` at
  the times in that loss.
- **Cost and limits:** Idle databases of groups that have had their turn can't be read at the present in the lake until
  the reseed ends. A database that moves during the reseed into a group that has had its turn has not been tried.
- **Tests:** `wrong_read_at_a_time_during_a_reseed_gives_a_moved_databases_old_rows`.
