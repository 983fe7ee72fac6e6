# A withdrawn drop of a table went on acting on its rows

- **Found by:** an independent tester, which was a model
- **How it showed:** After the table was dropped again, a change of parents' keys swapped or deleted its rows. A cascade that a release in between had
  removed came back.
- **Cause:** The list of dropped foreign keys took in every drop, even a withdrawn one. So it had a key twice, or as it once was.
- **Fix:** It passes over withdrawn versions. That holds for all clients' writes, and for migrations that are published from cluster version 3 on.
- **Left:** A migration that was published earlier keeps the old list for its own statements, so that a replay gives the rows that a home gave.
- **Tests:** `loss_table_dropped_again_after_a_withdrawal_loses_children`, `loss_withdrawn_drop_revives_a_cascade_that_was_removed` and
  `a_withdrawn_drop_leaves_no_dropped_key`.
