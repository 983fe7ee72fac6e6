# Used ids were given again after a rebuild left out `AUTOINCREMENT`

- **Found by:** an independent tester, which was a model
- **How it showed:** A client that declares `AUTOINCREMENT` got a used id, during that release and after its withdrawal.
- **Cause:** Storage had a counter only if the newest version declared one.
- **Fix:** The table keeps `AUTOINCREMENT` while a live version declares it, and its counter even on the way through a backup table.
- **Cost:** Newer clients get such ids too, and the table is written again when the last of those versions is retired.
- **Tests:** `a_counter_lasts_while_a_live_version_declares_it` and `wrong_withdrawal_restarts_an_autoincrement_counter`.
