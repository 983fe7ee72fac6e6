# A paused member vouched for two that had been put back

- **Found by:** the review of vouching, by reading.
- **How it showed:** The other two took writes, and were put back. The paused member then served old rows, though the lake knew
  better. If it led and wrote first, its term had no gap for the lake's mark to lie in, so nothing ever noticed.
- **Cause:** A member kept the word for as long as it ran, even if a majority had gone on without it.
- **Fix:** A member that comes back doubts the word unless every other member has it. Whoever got the word before hearing of
  that restart ends its term, and the next leader asks the lake nodes and the catalog. Writes in flight get `OUTCOME_UNKNOWN`.
  A leader that has stalled for 300 ms logs a gap, as a new term would.
- **Not taken:** Waiting for a witness for ever. Two crashes during an outage of the lake would then stop a group, against P9.
  So after 3 s of silence the member that kept running stands in, and the group stops if a witness objects later.
- **Data that it reached:** Writes that only those two disks had are gone from the home. The lake's past has them.
- **Cost:** If two members restart together, or one beside a dead member, there may be one more election, and the group asks
  before it serves. That takes up to 7 s if neither the lake nor the catalog answers.
- **Tests:** `a_paused_leader_serves_no_old_rows_beside_two_members_that_were_put_back`, and
  `a_paused_member_does_not_vouch_for_two_that_restarted`, which catches the planted bug `overlook-a-doubt`. A first test with
  real processes got right answers, as the paused node read the lost writes from its sockets.
