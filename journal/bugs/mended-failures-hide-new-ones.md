# A rollout didn't stop once its accepted failures had been mended

- **Found by:** an independent tester, which was a model
- **How it showed:** Four failures were accepted and mended. Four new ones then didn't stop the rollout.
- **Cause:** Further failures were the total less those accepted, and the total falls with each mend.
- **Fix:** A database notes that it failed after the last resumption, and the status counts those that still do. The notes were
  first kept in each member's memory, where a restart or a move lost them. They are now part of the database's identity.
- **What that broke:** A database that was moving missed the resumption, so its accepted failure stopped the rollout again. Telling
  resumptions apart by their accepted failures missed two that accepted as many, and the totals counted a moving database twice. The rollout now counts
  its resumptions, a note lapses with the next, and only notes stop a resumed rollout.
- **Cost:** A field each of the rollout, the status and the identity, from cluster version 3. Before that, the old subtraction applies.
- **Tests:** `promise_rollout_does_not_stop_once_accepted_failures_are_mended` and `wrong_mended_failures_hide_a_new_one_that_has_moved`.
  `promise_resumed_rollout_stops_again_for_a_failure_that_was_moving` rests on timing, so CI runs
  `a_failure_that_was_accepted_during_its_move_is_not_new` and `an_accepted_failure_that_two_groups_report_during_its_move_stops_nothing` in its place.
