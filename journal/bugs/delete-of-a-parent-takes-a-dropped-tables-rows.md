# A newer client's delete of a parent takes rows that were meant to stay

- **Found by:** testers, which were models
- **How it showed:** A release dropped `invoices`, whose key said `ON DELETE RESTRICT`. A newer client deleted a job, and older clients lost its invoices.
  And where a table's copy had `SET NULL` in place of `CASCADE`, such a delete took the original's row and left the copy's.
- **Cause:** A [dropped key](../dropped-keys.md) may not refuse the newest version's writes, and nobody was asked. A cascade into a dropped table fires none of the triggers that lead to its copy.
- **Fix:** Publishing refuses both releases while an older version is live, unless they abandon the table (`publish/in_step/parents.rs`).
- **Still open:** A key with no action loses its children in the same way. That is SQL's default, so a refusal would meet nearly every release that drops a table. Refusing the delete would name rows
  that the client can neither see nor remove, and keeping the children would give them to the next row with that id.
- **Cost:** Prisma writes `RESTRICT` for a required relation, so dropping such a model needs the option.
- **Tests:** `versions/contractions.rs`, and the case `loss_delete_of_a_parent_takes_a_dropped_tables_rows_that_forbade_it`. The case `…_whose_key_has_no_action` is expected to fail.
