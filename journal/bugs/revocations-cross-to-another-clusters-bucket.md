# Revocations passed between a cluster and another's bucket

- **Found by:** the tester of the fixes of revocations and recovery.
- **How it showed:** 0.2.0 gave out the same database ids in every cluster, so tokens that nobody revoked became void in both.
- **Cause:** A lake node read `revoked/` at its start, and wrote to it, without checking whose lake the bucket holds.
- **Fix:** Both first read `head`, and wait while it is another's. If it can't be read at all they go ahead, since honouring a revoked token is the worse mistake.
- **Data that it reached:** A revocation is never taken back. Make new tokens.
- **Cost:** One read of `head` at the start, and one before each batch of puts.
- **Tests:** `no_revocation_passes_between_a_cluster_and_anothers_bucket`. The case `stop_other_clusters_bucket_revokes_tokens_for_good`
  holds too, but needs the binary of 0.2.0.
