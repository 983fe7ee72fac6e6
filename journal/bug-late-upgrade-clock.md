# A late upgrade took newer rows for future ones

- **Found by:** the review of 0.3.0
- **Cases:** `loss_late_upgrade_takes_newer_rows_for_future_ones`,
  `wrong_late_upgrade_reads_the_wall_clock_after_a_restart`
- **How it showed:** `DELETE … WHERE at > CURRENT_TIMESTAMP` deleted rows that were written while the upgrade was held
  back.
- **Cause:** A migration's clock read the time of publishing.
- **Fix:** It reads the later of that and the database's last record. A replay takes that from the lake. A home takes it
  from the group's state, which has it for chaining records, so it outlasts restarts, elections, moves and idling. If that
  record is still being gathered, its entry is proposed first, which fixes its time.
- **Failed attempt:** The first fix took the time from the leader's memory, and used the present once that was forgotten.
  The tester of fixes found that the home and a replay then differed.
- **Data that it reached:** Versions that 0.3.0 or earlier published keep their clock, so that past answers stay.
- **Limit:** A home doesn't know the time of the lake's record that gives a database back from a written-off group. Until
  the next record, a held-back upgrade there reads the group's time.
- **Cost:** None. No format changed.
- **Test:** The cases.
