# Restores, undos and diffs skipped a withdrawn release that the database had run

**Found by** an independent tester, which was a model.

**How it showed.** After a rebuild or a change of keys was withdrawn, an undo gave rows each other's values, `--only-deleted` doubled
rows or gave children to strangers, and diffs showed updates that never happened. `--table` put children under other parents, also
past a release that was left out by choice.

**Cause.** Each asked the app which versions lie between two others. That path is the one for a database that upgrades today.

**Fix.** `taken.rs` reads from the database's own log which versions it ran. A restore treats a withdrawn one of those as left out, with
the same checks. `--table` now has the check of parents' keys too, unless the parent has been put back already.

**Cost.** The log is read once more, only if a withdrawn version that changes rows lies in the span. A reseed counts as having run any
version that it passes. An undo across a later rebuild still leaves, and lists, the rows with no key that got other rowids.

**Test.** In `tests/cases/restores`: the three that end in `after_a_withdrawal`, `wrong_diff_mixes_up_rows_after_a_withdrawn_rebuild` and
`wrong_restore_of_a_table_gives_its_rows_to_other_parents`.

**Not changed.** `--table` of the parent alone still gives it its old keys back, whatever its children hold. That is how a release is mended
that changed keys and forgot the children.

**What the fix broke.** Its tester found `--only-deleted` refused where a withdrawn release had only renumbered or deleted rows with no key, as both
read as overwriting. The home's rows before and after it are now compared by their values before a refusal, which costs two more copies. The tests are
`stop_only_deleted_is_refused_after_a_withdrawn_plain_rebuild` and `stop_only_deleted_cannot_bring_back_what_a_withdrawn_release_deleted`.
