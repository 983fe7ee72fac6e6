# Dropping an audit log's triggers needs `--abandon-writes`

- **Found by:** a tester of the fixes for 0.5.0, which was a model
- **How it showed:** A migration had begun a log with the table's present rows. A later release that dropped the log's triggers was refused.
- **Cause:** The log counted as a copy whose conversion was being ended.
- **Fix:** A table that gets a further row at each update, by a plain `INSERT`, and passes nothing back is a log (`is_log` in `publish/in_step.rs`).
- **Considered and dropped:** Exempting every copy with no way back would let a rebuild drop a one-way conversion's triggers.
- **Cost:** None. If the original is dropped later, publishing still asks about the writes that the log lacks.
- **Tests:** `a_logs_triggers_may_be_dropped_though_a_migration_began_it` in `versions/contractions.rs`.
