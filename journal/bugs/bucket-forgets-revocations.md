# A bucket that was put back never got its revocations again

- **Found by:** the review of 0.3.0.
- **How it showed:** A later restore from that bucket revived revoked tokens.
- **Cases:** `leak_bucket_forgets_revocations_after_reseed`.
- **Cause:** A lake node listed the stored revocations only when it started.
- **Fix:** It lists them again after each reseed, and every five minutes, and puts what is missing.
- **Data that it reached:** Lake nodes put the missing revocations when they start.
- **Cost:** One list every five minutes on each lake node.
- **Tests:** The case.
