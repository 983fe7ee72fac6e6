# A withdrawal gave a new table's children to the old table's rows

- **Found by:** an independent tester, which was a model
- **How it showed:** A release made `crews` anew. After its withdrawal, the new crew 1's job belonged to the old crew 1.
- **Cause:** The withdrawal only tested that each child found some parent.
- **Fix:** Where a foreign key goes back from a table that the withdrawn version made, the withdrawal's plan has a step that fails the upgrade if a
  child's two parents differ. Refusing every child would have stopped the withdrawal of a refilled table of constants.
- **What that broke:** A second tester found that a refilled table of constants failed every database all the same, if a timestamp or a label
  differed. The step now leaves out the keys that the release inserts itself, which are read from a new database.
- **Cost:** Staging or withdrawing such a release runs it once more on a new database.
- **A copy** at first got no step, or one that left out every key which the copy would take, so that an edited parent passed. But a row that clients of the two
  versions had added separately passed too, and so did one that took a deleted row's id. Nothing records which rows were copied. Such a record would be a hidden
  column in both tables, for the sake of a withdrawal that seldom comes.
- **Now** a copy's parents are the same only if the new one holds what the release's own statement makes of the old one. For a while we also trusted
  triggers that pass inserts and deletes both ways, until testers gave them a `WHEN`, and pruned the copy. Triggers that do keep the tables alike pass the comparison anyway. An edited parent therefore fails its database's upgrade. The refusal that asks for `--abandon-writes` says so beforehand, and naming the
  child's column waives the step. A copy that goes by way of another table, or computes its keys, is compared by its columns' names.
- **Seeded rows** were still left out, until a tester of 0.5.0, which was a model, had a seeded installation become a workspace's own painting job. They are now compared too, but for columns
  with a computed default, such as a timestamp. A reworded label can't be told from another row, so it fails the upgrade unless the child's column is abandoned.
  `wrong_withdrawal_gives_a_seeded_parents_children_to_a_row_of_the_workspace` shows it.
- **Not judged:** Withdrawals that are already stored keep the steps that they have.
- **Tests:** `wrong_withdrawal_gives_children_to_the_old_tables_rows`, `a_withdrawal_gives_children_back_only_to_the_same_parents`,
  `a_withdrawal_knows_constants_by_all_columns_of_their_key` and `stop_withdrawal_of_a_refilled_lookup_table_strands_its_databases`.
  `wrong_withdrawal_of_a_copied_parent_gives_children_to_other_rows` has such a copy. `wrong_withdrawal_mixes_up_parents_that_two_versions_added` meets that refusal.
