# A second withdrawal put a paused retirement in force

- **Found by:** an independent tester, which was a model, as a bug that withdrawals in turn had made
- **How it showed:** Version 3 retired version 1, and was paused. Once versions 3 and 2 were withdrawn, version 1's clients got `VERSION_RETIRED`
  from a database that had taken version 2, while the status said that the pause held.
- **Cause:** The pause held only databases from before the release that was withdrawn last, though the retirement came with a later one.
- **Fix:** It holds every database that lacks the retiring release. One that is held on a withdrawn release refuses clients that name it, and a
  withdrawn release that was only previewed doesn't count as taken, so it doesn't run.
- **Cost:** Such a database keeps the withdrawn release's schema until `--to 100%`, also for clients that name no version, since the withdrawal
  itself has the retirement. Its rows can be undone meanwhile.
- **Tests:** `promise_second_withdrawal_lets_a_paused_retirement_take_effect`, `promise_database_that_a_pause_holds_on_a_withdrawn_release_can_be_repaired`
  and `a_second_withdrawal_holds_a_retirement_for_a_database_between_the_two_releases`.
