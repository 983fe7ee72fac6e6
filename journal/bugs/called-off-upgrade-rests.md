# A large upgrade that was called off left its database refusing requests

- **Found by:** An independent tester, which was a model. 0.4.0 has it too.
- **How it showed:** A release was withdrawn during an upgrade of 10 s. Requests then got `UNAVAILABLE` for over 30 s, though nothing was left to run.
- **Cause:** It rested like one that the node had failed to finish, for four times its length. Only the first request ends a rest, and that had come too early.
- **Fix:** One that is called off doesn't rest.
- **Test:** `stop_withdrawal_during_a_large_upgrade_stops_the_database_for_four_times_as_long`. It rests on timing, so CI leaves it out.
