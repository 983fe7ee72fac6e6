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

## While the lake is away

The paused member still stood in once the catalog had answered, and the catalog hears only of writes that are late for the lake. But a node can
tell that it stood still. After a gap of 2 s in either clock it now says so until it has kept up with a leader for 2 s, and a word that is
doubted in that time stands in for nothing. The group then waits for a lake node or an operator, which takes a pause, two restarts and an outage at once.
The tests are `a_member_that_was_paused_for_seconds_vouches_for_no_old_rows_while_the_lake_is_away` and
`a_member_that_was_paused_vouches_again_only_once_it_has_kept_up`.

## A member that was cut off (open, and no server can close it under P9)

Take two runs in which the lake is out of reach at the end.

1. A and B lose power at time t, and start again later on their own disks. C runs on and hears nothing.
2. C is cut off at t. A and B take a write and ship it. They are put back to images from t, and start at the same moment as in the first run.

A and B have the same disks in both, and C has heard the same silence. The catalog has the same marks, since the write was never late. So every node
in reach acts alike in both. P9 says that the group serves in the first, and so it serves old rows in the second. A pause that a hypervisor hides from both
clocks, or that is no longer than a busy machine's, is the same as a cut. Only a witness in reach of every acknowledged write could tell them apart. That means all three members or the catalog
in each commit, so either one failure stops writes or each pays a round trip between regions.

The gap is now the last few seconds. From cluster version 3 on, leaders leave their marks every 2 s in the memory of the catalog's members, and a
group that lacks one waits for the lake or an operator. Writing them to the catalog was weighed and dropped: the catalog would never be idle, and
every put-back of its members would stop it. The marks go if all those members restart. A silent one adds 1.5 s to a restarted group's wait.
The tests are `a_recent_mark_outweighs_a_member_that_missed_its_write_while_the_lake_is_away` and the case
`wrong_cut_off_member_vouches_for_two_that_were_put_back`.

Another model has checked the argument against the code, and it stands. The marks lag by up to 2 s, so the two runs can always be made alike by a write within that time.

The test of what is left is `a_paused_member_and_the_catalog_do_not_vouch_for_old_rows_while_the_lake_is_away`, whose pause lasts for one write and its shipment.
