# An erasure stayed complete when its bytes came back

- **Found by:** an independent tester, which was a model, for the written-off region, and the developers for put-backs.
- **How it showed:** `db show` said complete beside a written-off region that had returned, and between a put-back and
  its purge.
- **Cause:** Edges' replies about finished erasures were thrown away, and a store that was put back was looked at only
  after its reseed.
- **Fix:** Each edge says which batch its disk was last rid of, and later erasures are unfinished again until it catches
  up. So is one that a dead edge says it keeps. A lake node whose store is behind goes by the stored `head`.
- **Not taken:** Reopening whenever an edge is busy with the batch. Every new or restarted edge is.
- **Cost and limits:** It shows at the next look, up to 20 s later. Until an update from 0.4.0 is finalized, a region
  that is put back doesn't reopen an erasure, though it is purged. A new edge that restarts before its first purge
  reopens them until that is done.
- **Tests:** `leak_erasure_stays_complete_when_a_written_off_region_returns_with_its_rows`,
  `leak_erasure_reads_as_complete_between_a_put_back_and_its_purge`.
  `leak_erasure_reads_as_complete_just_after_a_put_back` and
  `leak_unfinalized_cluster_calls_an_erasure_complete_beside_a_put_back_region` show the first two limits, and are
  expected to fail. Closing the first would make every `db show` ask the store and all edges, and fail while one is away.
  That has not been tried. For the second, an edge of 0.4.0 has no way to say what its disk was rid of.
