# Revocations pass between a cluster and another's bucket (open)

- **Found by:** the tester of the fixes of revocations and recovery.
- **How it shows:** 0.2.0 gave out the same database ids in every cluster, so tokens that nobody revoked became void in both.
- **Cause:** A lake node reads `revoked/` at its start, and writes to it, without checking whose lake the bucket holds.
- **Tried:** Nothing yet. Both should wait for that check.
- **Case:** `stop_other_clusters_bucket_revokes_tokens_for_good`, which needs the binary of 0.2.0, and so is not in CI.
