# The part that undoes a migration was run

- **Found by:** the tester of the operator's tools, and the tester of fixes
- **Cases:** `loss_down_part_of_a_migration_is_run`, `loss_comment_cuts_off_the_rest_of_a_migration`
- **How it showed:** After `-- +migrate Down notransaction`, a DELETE ran in every database.
- **Cause:** Markers were matched as whole lists of words, and few tools' were known.
- **Fix:** A tool's exact spelling may have options after it. The markers of MyBatis, node-pg-migrate, Play and tern are
  known too. A comment such as `-- Rollback:` between statements may be either, and is refused.
- **Not taken:** A first fix took any words after `migrate:` and `down`, and so cut files off at prose.
- **Data that it reached:** A published version has run already. Restore the rows without that release.
- **Cost:** Such a comment must be reworded.
- **Test:** The cases, and `versions/refusals.rs`.
