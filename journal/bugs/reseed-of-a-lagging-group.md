# A reseed threw away the history of a plain outage

- **Found by:** the review of 0.3.0.
- **How it showed:** Half of the outage's changes never reached the feed, and its times were refused.
- **Cases:** `loss_reseed_after_plain_outage_loses_history`.
- **Cause:** A group whose records had waited a minute was reseeded. It was compared with a view of the lake from
  before it had stopped, so records that it had shipped since seemed to be missing.
- **Fix:** Such a group is reseeded only if its buffer has a gap that the lake can't cross. The lake is read again
  once a group has stopped.
- **Data that it reached:** Current rows were right. The changes that were dropped are gone.
- **Cost:** None.
- **Tests:** The case.
