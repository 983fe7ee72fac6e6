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

## Rows that were there at the retype

- **How it showed:** The upgrade succeeded and left them orphans. The tester of the fix then found that an update which assigns
  such a row's key is refused, as it is for any orphan in SQLite. An update of its other columns passes.
- **Fix:** A home counts the orphans of each parent before and after an upgrade in which `ALTER COLUMN` changes the type or collation
  on either side of its keys. If there are more, the upgrade fails. A file that turns foreign keys off is spared, and so is a replay.
  A later statement or release may change the other side, or the rows.
- **The first fix** passed its test and did nothing in a cluster, where such a release only rewords the schema and reads no row. A
  retype of a child's key now counts as a new rule, so it doesn't take that way.
- **Data that it reached:** Where 0.3.0 or earlier ran the retype, the rows stay, and `PRAGMA foreign_key_check` lists them. Retyping the
  parent gives them theirs back.
- **Cost:** Such an upgrade reads those children twice, and fails where it used to pass. Idle databases try it at once,
  as they do a new constraint.
- **Test:** `wrong_retype_orphans_a_child_that_is_there_already`, and `retypes::a_retype_orphans_no_child_that_is_there_already`.

## Another release's orphans

The tester of fixes found that orphans which another release of the same upgrade left, with foreign keys off, were blamed on the retype.
They are now counted around that release, and allowed for.

- **Cost:** Such an upgrade takes the shapes before and after that release, as a busy database does, and reads those children twice more.
- **Test:** `a_retype_is_not_blamed_for_the_orphans_of_another_release`.

## Still open

The tester of fixes found these, and each is expected to fail. Orphans are counted around a whole upgrade, and only at a home. No fix has been tried.

- `a_retype_orphans_no_child_whose_table_came_in_the_same_upgrade`. A table that the database lacks at the start isn't counted.
- `wrong_fork_and_restore_across_a_retype_leave_orphans`. Both are replays.

The first isn't a case, as a cluster may upgrade an idle database between two releases.
