# The part that undoes a migration was run

- **Found by:** the tester of the operator's tools
- **Cases:** `loss_down_part_of_a_migration_is_run`
- **How it showed:** After `-- +migrate Down notransaction`, a DELETE ran in every database.
- **Cause:** Markers were matched as whole lists of words, and few tools' were known.
- **Fix:** A tool's own spelling may have options after it. The markers of MyBatis, node-pg-migrate, Play and tern are
  known too.
- **Data that it reached:** A published version has run already. Restore the rows without that release.
- **Cost:** None.
- **Test:** The case, and `versions/refusals.rs`.
