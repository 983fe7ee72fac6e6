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

## Another release's orphans, a new table, and replays

The tester of fixes found that orphans which another release of the same upgrade left, with foreign keys off, were blamed on the retype.
Neither a table that came in the same upgrade nor a fork or a restore was counted at all.

- **Failed attempt:** Counting before and after each release with keys off, and allowing for the difference. The tester of the last mends
  found two regressions. Counting needed the shape of the version before, so a unique index that the release drops was still built, and
  failed. And a release that both mended the retype's orphans and made others was refused.
- **Fix:** Values stay as written, so the last shape can tell whose an orphan is: it finds a parent by the types before the retype, and
  none by those after it or by the newest (`upgrade/parted.rs`). That needs no count and no other shape. A fork and a restore ask once
  their replay has ended, since it stops between releases, and a later one may retype the other side. The fork is then held back, and the
  restore refused.
- **Kept:** The count, where no release on the way turns keys off. It also sees a generated key, whose old values are gone.
- **Limits:** A version that 0.3.0 or earlier published isn't blamed in a replay, as its home may have those orphans. An orphan that a later
  release of the same upgrade inserts with keys off is blamed if the old types would have given it a parent. The upgrade then stops
  before that release, and its next try passes.
- **Cost:** A fork or a restore across such a retype reads those children once more. A database that has orphans reads their parents three times too.
- **Tests:** `wrong_fork_and_restore_across_a_retype_leave_orphans`, `stop_release_with_keys_off_cannot_mend_a_failed_retype`,
  `stop_restore_is_refused_though_a_later_release_retypes_the_parent`, and in
  `versions/retypes.rs`: `a_retype_orphans_no_child_whose_table_came_in_the_same_upgrade`, `a_retype_is_not_blamed_for_the_orphans_of_another_release`,
  `a_release_with_keys_off_…` and `a_retype_is_blamed_for_just_the_orphans_that_it_makes`.

## What the tester of that fix found

- A fork that a retype held back went on to run a release that it was to leave out (`loss_fork_that_a_retype_holds_back_runs_the_release_that_it_leaves_out`).
  A fork that is held back before such a release is now refused.
- Any release with keys off ended the count of orphans, and values that an `UPDATE` has converted can't be judged otherwise
  (`wrong_retype_orphans_a_tidied_child_beside_any_release_with_keys_off`). Now it does so only if it, or a trigger, names the parent or a child.

These five were left, and [one judge](../retype-orphans.md) has since replaced both the count and `find_parted`, and mended them.

- `wrong_fork_and_restore_orphan_a_child_that_a_home_would_not`. Only `find_parted` judges a replay. It misses converted values, and a key that one version lacks.
- `wrong_retype_orphans_a_child_whose_key_is_generated`. Only a key's own columns are looked at, and not those that they are computed from.
- `stop_restore_of_one_table_is_refused_for_a_retype_of_another`. The whole past is judged, whatever the scope. This came with the fix, which stays, as orphans are worse.
- `stop_harmless_retype_is_blamed_for_a_later_release_with_keys_off`. Today's values are looked up by the old types, though a later release changed them. This came with the fix too.
- `stop_idle_database_cannot_upgrade_past_a_harmless_retype`. The same, at a home that takes both releases at once.
