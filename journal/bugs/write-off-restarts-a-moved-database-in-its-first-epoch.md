# A database that had moved, and that the lake never had, stopped a write-off for good

- **Found by:** the tester of the operator's tools.
- **How it showed:** With the store put back too, every write-off failed with "the database has moved", and recovered nothing.
- **Cause:** Such a database was made again in epoch 1, which a group that it had left refuses. That error ended the whole call.
- **Fix:** If it has moved, the lake is given a new database's rows in a later epoch, and it is recovered from there. One that can't
  be made again holds up no other.
- **Data that it reached:** None. One that was made again elsewhere still can't move to a group that it had left: fork it.
- **Cost:** Its timeline begins with a `reseed`.
- **Test:** `stop_write_off_never_ends_if_a_database_goes_back_to_its_first_home`.
