# A key from 0.2.0 or 0.3.0 runs again after a restore from the bucket

- **Found by:** the tester of the operator's tools.
- **Cause:** Those releases kept idempotency keys only in the home's pages, and sent the lake nothing of them.
- **Fix:** With the homes' disks gone, nothing tells such a key from a new one, so both are refused. The catalog notes when this version took over. A recovery looks
  for the database's last write before then that has no key in the lake, and until a key of that write would have expired, a write under an unknown key gets `OUTCOME_UNKNOWN`.
  Keyed reads, writes without a key, restores and the `COMMIT` of a transaction that began since are not refused.
- **Cost:** Up to a day with no keyed writes to such a database, if it is lost within a day of the update. Nothing records which earlier version wrote a record, so that goes for 0.3.1 too.
- **Test:** `no_key_that_an_earlier_version_may_have_taken_runs_again_after_a_recovery`, on the fixture of 0.3.0. It replaces a case in which a planted bug stood in for that version.
