# A key from 0.2.0 or 0.3.0 runs again after a restore from the bucket

- **Found by:** the tester of the operator's tools.
- **Cause:** Those releases kept idempotency keys only in the home's pages, and sent the lake nothing of them.
- **Fix:** None is possible. With the homes' disks gone, nothing that is left tells such a key from a new one. The manual said
  that every repeat is refused, and now says which are.
- **Data that it reached:** A request that is repeated across the restore, within the key's day, is applied twice.
- **Test:** `wrong_key_of_an_earlier_release_runs_twice_after_recovery`, which is expected to fail.
