# The command for undoing a restore fails after a table was moved

- **Found by:** a tester of the fixes for 0.5.0, which was a model
- **How it showed:** It had `--table 'jobs (dropped)'`, which no restore took. A doubt about that table was called `follows:__hidden__t1`.
- **Cause:** Only the reply's list of tables translated the stored name.
- **Fix:** `routes/restore/dropped.rs` translates both ways, for tables and doubts.
- **Considered and dropped:** Leaving the table out of the command would leave it out of step with its copy. Undoing by a whole restore would take away later writes to other tables.
- **Cost:** A script that accepts such a doubt by its stored name must use the new one.
- **Tests:** The case `stop_undo_that_a_restore_prints_names_a_dropped_table_and_fails`.
