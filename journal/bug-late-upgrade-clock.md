# A late upgrade took newer rows for future ones

- **Found by:** the review of 0.3.0
- **Cases:** `loss_late_upgrade_takes_newer_rows_for_future_ones`
- **How it showed:** `DELETE … WHERE at > CURRENT_TIMESTAMP` deleted rows that were written while the upgrade was held
  back.
- **Cause:** A migration's clock read the time of publishing.
- **Fix:** It reads the later of that and the database's last commit. A replay takes that from the lake. A home takes it
  from its leader's memory, and uses the present if a held-back database's is forgotten.
- **Not taken:** Keeping each database's last commit time in the group's state would change the checkpoint's format.
  Without it, a write in the instant before a release reaches its group is missed if the leader changes before the
  upgrade.
- **Data that it reached:** Versions that 0.3.0 or earlier published keep their clock, so that past answers stay.
- **Cost:** A time that a late migration stores may differ between the home and a replay, if the leader had forgotten
  the last commit.
- **Test:** The case. `wrong_late_upgrade_reads_the_wall_clock_after_a_restart` shows that cost, and is still open.
