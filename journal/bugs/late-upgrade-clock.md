# A late upgrade took newer rows for future ones

- **Found by:** the review of 0.3.0
- **Cases:** `loss_late_upgrade_takes_newer_rows_for_future_ones`,
  `wrong_late_upgrade_reads_the_wall_clock_after_a_restart`
- **How it showed:** `DELETE … WHERE at > CURRENT_TIMESTAMP` deleted rows that were written while the upgrade was held
  back.
- **Cause:** A migration's clock read the time of publishing.
- **Fix:** It reads the later of that and the database's last write. A replay finds that in the lake's log. A home has it
  in the database's identity, so it outlasts restarts, elections, moves and idling. If that write is still being gathered,
  its entry is proposed first, which fixes its time.
- **Failed attempts:** The first fix took the time from the leader's memory, and used the present once that was forgotten.
  The tester of fixes found that the home and a replay then differed. The second took the last record's, so they
  differed after a move, or an upgrade that got part of the way.
- **Data that it reached:** Versions that 0.3.0 or earlier published keep their clock, so that past answers stay.
- **Cost:** A database's identity has a new format, 9 bytes longer. A replay is refused if that write is past retention
  and a move came between it and the moment.
- **After a recovery:** The tester of fixes found that a database that was recovered from the lake went by its last record
  there, even if that was a move. A recovery now looks for the last write as a replay does, and a new item of the log
  gives it to the home. If that write is past retention, it takes the earliest record since. A database that an earlier
  release recovered keeps the time that it has, until its next write.
- **Test:** The cases, `wrong_late_upgrade_reads_the_time_of_a_move` and
  `wrong_late_upgrade_reads_the_time_of_a_move_after_a_recovery`.
