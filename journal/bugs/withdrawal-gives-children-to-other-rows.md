# A withdrawal gave a new table's children to the old table's rows

- **Found by:** an independent tester, which was a model
- **How it showed:** A release made `crews` anew. After its withdrawal, the new crew 1's job belonged to the old crew 1.
- **Cause:** The withdrawal only tested that each child found some parent.
- **Fix:** Where a foreign key goes back from a table that the withdrawn version made, the withdrawal's plan has a step that fails the upgrade if a
  child's two parents differ. Refusing every child would have stopped the withdrawal of a refilled table of constants.
- **Left:** If the release filled the new table from the old, rows with one key count as the same, even if clients of the two versions added them
  separately. Withdrawals that are already stored have no such step.
- **Tests:** `wrong_withdrawal_gives_children_to_the_old_tables_rows` and `a_withdrawal_gives_children_back_only_to_the_same_parents`.
