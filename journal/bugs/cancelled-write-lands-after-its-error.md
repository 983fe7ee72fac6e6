# A cancelled write landed after its error

**Found by:** the tester of the core, a model.

**How it showed:** A client of the direct protocol cancelled a write at an edge that had forwarded it. It got `OUTCOME_UNKNOWN`, read as that error advises, and found nothing. The write then committed, 19 times in 20.

**Cause:** Every other unknown outcome is reported only once the call's lease has ended. A cancel was answered at once.

**Fix:** A cancelled request that may write, and may be at another node, waits out that lease too.

**Dropped:** Waiting for the leader to confirm the cancel is quicker, but needs a new message, and the lease all the same if no answer comes.

**Cost:** Such a reply takes 3.2 s, for which the request keeps its place. A hang-up or a reset stream gets no reply that anybody reads, and so doesn't wait.

**Test:** `wrong_cancelled_write_commits_after_the_read_that_its_error_advises`.
