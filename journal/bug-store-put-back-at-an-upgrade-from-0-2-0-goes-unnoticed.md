# Store put back at an upgrade from 0.2.0 goes unnoticed (open)

Found by the tester of the fixes of revocations and recovery. Case:
`wrong_store_put_back_at_an_upgrade_from_0_2_0_goes_unnoticed`, which CI does not run yet.

**How it shows.** If a cluster of 0.2.0 has its store put back and is then upgraded, nothing notices, and the lake lacks the rows
since the backup.

**Cause.** A group of 0.2.0 has nothing by which to find that the lake is behind it.

**Tried.** Nothing yet.
