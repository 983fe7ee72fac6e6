# An undo after a reseed put nothing back

- **Found by:** an independent tester, which was a model.
- **How it showed:** `--undo-upgrade` succeeded and left the damage.
- **Cause:** It took the first record with the version, which was of the history that had been given up.
- **Fix:** It takes the last record that rose to the version.
- **Cost and limits:** It reads all of the database's retained records.
- **Tests:** `wrong_undo_after_a_reseed_takes_the_upgrade_of_the_lost_history`.
