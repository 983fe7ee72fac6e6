# A fork that was given up after an erasure kept its source's rows

- **Found by:** an independent tester, which was a model.
- **How it showed:** A fork's lake node was killed, and its source was erased before the fork's claim ran out. The
  erasure became complete beside the copied rows.
- **Cause:** Failed forks were looked for only during the call, when this one still counted as loading.
- **Fix:** The committer's node looks for them each time that it tends the erasures. A source doesn't count as gone from
  the bucket while a fork of it is loading.
- **Cost and limits:** One more read of the catalog in each look, in a cluster that has erased something.
- **Tests:** `leak_fork_that_is_given_up_after_an_erasure_keeps_its_rows`, which rests on timing, so CI doesn't run it.
