# A write-off uses LSNs again until an update is finalized (open)

- **Found by:** A model, by reading the fix for resumed databases.
- **Cause:** A member that runs 0.4.0 can't apply an entry which skips LSNs as it unseals a database.
- **Weighed, and not tried:** Refusing the write-off would stop a recovery in the middle of an update. Rebuilding the database from the lake skips them,
  but first gives up the source's sound copy, so damage in the lake, or a write-off without `--recover-to`, would lose it.
- **Test:** The case `wrong_write_off_uses_lsns_again_before_an_update_is_finalized`, which is expected to fail.
