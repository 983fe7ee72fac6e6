# Withdrawing a stage that 0.4.0 published gives used ids again

- **Found by:** an independent tester, which was a model
- **How it showed:** The stage took away `AUTOINCREMENT`. A database took it after the update, and gave out a deleted id after the withdrawal.
- **Cause:** The plan of 0.4.0 drops the counter, and a stored plan must run as it did then.
- **Built, and thrown away:** The upgrade left the table's row in `sqlite_sequence`, and the withdrawal took it up again. That passed the case. But without `AUTOINCREMENT` nothing
  reads or raises the row. While the stage stood, an older client got the used ids 2 and 3, then 4 and 5, and deleted them. After the withdrawal it got 4 again. The try also gave a stored
  plan other results than 0.4.0 gives it, and did nothing for a database that had taken the stage under 0.4.0.
- **Fix:** The withdrawal is refused. The stage can stay paused, or be released and followed by a version that brings `AUTOINCREMENT` back.
- **Tests:** `wrong_withdrawal_of_a_stage_of_0_4_0_gives_used_ids_again`.
