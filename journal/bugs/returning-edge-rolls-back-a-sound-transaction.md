# A sound leader rolled back a transaction, only to give its group back

- **Found by:** CI, by chance, at `5e210718`. `wrong_transaction_commits_its_rest_after_a_limit` got `CONFLICT` in its set-up, with no fault. That one failure kept a whole landing's fixes out, until `ee1ccf09` applied them.
- **How it showed:** The group changed its leader 3.1 s after its first election, inside the case's transaction.
- **Cause:** Another member had won that election. A leader gives its group to the usual one once that has been healthy for 1 s, and it waited only 2 s for open transactions, which may last 60 s.
  Any restart of an edge did the same to the transactions of the groups that it took back.
- **Fix:** If work outlasts those 2 s, and the leader is fit and still wanted, it stays and serves as usual. It hands over at the first moment with no such work, or after a minute.
- **Cost:** A group that is never without an open transaction, and has one of over 2 s, goes back to its usual leader a minute later.
- **Tests:** `a_leader_that_could_stay_gives_a_group_back_when_its_work_ends_or_after_a_minute` is seeded. `stop_returning_edge_rolls_back_a_sound_transaction` shows it on real processes, and CI leaves it out since it rests on timing. The case that failed is unchanged.
- **A replaced test:** `a_large_write_whose_leader_steps_down_is_answered` made its leader go by preferring another member, so its write now finished. It takes the leader out of the group instead, and asserts the same.
  Its old steps are `a_leader_that_could_stay_finishes_a_large_write_before_it_hands_over`. An independent reader, which was a model, found it as strict but for two things.
  The answer could have come with the removal, which it now rules out, and the old leader may be copied afresh before the members are compared.
- **Wrong guesses:** We first blamed the catalog's balancing, which has no part in it. Having `tidewater dev` wait for the usual leaders would have hidden it from the tests, and left it for users.
  The new case's control once failed too, on the old build. The third member had probably won, and handed over to the second.

## Transactions back to back (open)

An independent tester, which was a model, ran transactions of 20 s with no pause between them. The leader missed the gaps, and rolled one back once its minute was over. The client was told, and nothing was lost.
The likely cause is that `put_off` only samples whether work is unfinished, and holds back no new transaction. No fix was tried: holding them back for up to a minute would stall the group's other databases.
`stop_returning_edge_rolls_back_one_of_back_to_back_transactions` is marked. It rests on timing, so CI leaves it out.
