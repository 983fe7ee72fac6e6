# A locked app could not restore rows from before a retype

- **Found by:** a tester of 0.5.0, which was a model.
- **How it showed:** Undoing a delete got `SCHEMA_LOCKED`, though every write had obeyed the lock and the rows were live a moment before.
- **Cause:** A retyped column keeps each value as it was written, and a restore's inserts were judged as those of the newest version.
- **Fix:** A restore or an import may have any type that some version of the app allowed in that column. Clients' own writes are judged as
  before.
- **Tried and dropped:** On paper, working those types out with each lens. Old versions are slow to decode, so they are read only for a
  value that would be refused.
- **Cost and limits:** An import of a locked app's own export now succeeds where it was refused.
- **Tests:** `stop_locked_app_cannot_undo_a_delete_after_a_retype`, `copies_are_exact_and_a_failed_one_leaves_nothing`.
