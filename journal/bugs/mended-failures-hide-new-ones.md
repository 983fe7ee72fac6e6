# A rollout didn't stop once its accepted failures had been mended

- **Found by:** an independent tester, which was a model
- **How it showed:** Four failures were accepted and mended. Four new ones then didn't stop the rollout.
- **Cause:** Further failures were the total less those accepted, and the total falls with each mend.
- **Fix:** A database notes that it failed after the last resumption, and the status counts those that still do. The notes were
  first kept in each member's memory, where a restart or a move lost them. They are now part of the database's identity.
- **What that broke:** A database that was moving missed the resumption, so its accepted failure stopped the rollout again. A note now has the
  number of failures that had been accepted, and lapses when that changes.
- **Cost:** A field of the status and one of the identity, from cluster version 3. Before that, the old subtraction applies. A failure
  that is accepted during its move can still stop the rollout once more, if that resumption accepts just as many as the one before.
- **Tests:** `promise_rollout_does_not_stop_once_accepted_failures_are_mended` and `wrong_mended_failures_hide_a_new_one_that_has_moved`.
  `promise_resumed_rollout_stops_again_for_a_failure_that_was_moving` rests on timing, so CI runs
  `a_failure_that_was_accepted_during_its_move_is_not_new` in its place.
