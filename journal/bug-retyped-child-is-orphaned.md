# A retyped child had a parent that did not have it

- **Found by:** the tester of the core
- **Cases:** `wrong_retyped_child_is_orphaned_with_foreign_keys_on`
- **How it showed:** A child went from `TEXT` to `INTEGER` under a `TEXT` parent. An older client's `'007'` was
  accepted, but deleting its parent neither failed nor cascaded.
- **Cause:** A child looked for its parent by its value as written, and a parent for its children by their newest type.
- **Fix:** Both go by the newest type, as `PRAGMA foreign_key_check` does (`sqlite/c/children.patch`). So that insert is
  refused, as in SQLite.
- **Data that it reached:** Such rows, and any that were there at the retype, stay. `PRAGMA foreign_key_check` now lists
  them, as after a rebuild in SQLite with foreign keys off.
- **Cost:** None.
- **Test:** The case, and `retypes::a_retyped_child_has_a_parent_just_if_that_parent_has_it`.
- **Still open:** An upgrade that orphans rows in this way should fail, and doesn't. No fix has been tried. It would have to
  count orphans before and after, at a home only, and spare files that turn foreign keys off.
  `retypes::a_retype_orphans_no_child_that_is_there_already` is expected to fail.
