# Restores were refused across ORMs' ordinary releases

**Found by** an independent tester, which was a model.

**How it showed.** Any release of Alembic "lost" a row. So did a rebuild of a table with text keys, once any of its columns was dropped.

**Cause.** Alembic's version row is only a key, so nothing tied it to its new self. A rebuild's copy counted as a move of each column.

**Fix.** A row that is only a key is not lost if the release can only update it, and doesn't blank it. That alone wasn't enough: Alembic's
real output deletes a version row when it merges branches, and `--without-release` or an undo would put back an old revision under the new
schema. So its table, which is known by its one column, goes with the schema. A rebuild moves a column only if another may be computed from it.

**Test.** The two cases, and `stop_restores_and_undos_are_refused_across_what_orms_write`, whose statements came from Alembic 1.21.0 and
drizzle-kit 0.31.11. Prisma's rebuild is written by hand after its form, and Django was not tried.

**What the fix broke.** Its tester found that an app's table with only a `version_num` was never put back
(`loss_any_table_with_only_version_num_is_never_put_back`), so the table's name must now contain `alembic`. Naming a withdrawn release kept its
revision (`wrong_restore_keeps_a_withdrawn_revision_of_alembic`), so only a release that stands does that now.

**Two more ways.** A fork with `--without-release` had the revision of its moment. It now gets the one that its rows would have got with all releases, at the cost
of a second replay. `--only-deleted` from within a withdrawn stage added a second revision, and now adds none across any release
(`wrong_alembics_revision_differs_from_the_schema`).
