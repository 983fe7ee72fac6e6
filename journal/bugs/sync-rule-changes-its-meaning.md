# A sync rule changed its meaning, or outlived its table

**Found by** testers of 0.5.0, which were models.

**How it showed.** A rebuild that copied the owner's column moved `jobs by tech` to the copy, and Ann pulled and deleted Bob's job. A dropped table was still synced to any user who named an older version.

**Cause.** Rules are kept by ids, and publishing checked only that those still existed. A rebuild gives a column's id to a plain copy sooner than to a namesake that is filled or cast.

**Fix.** From cluster version 5, a migration must state a rule again if it passes the name of its table, column or parent on to another, renames its column in a rebuild that also adds one, or changes a parent's key. One that drops a table which a live version has must state its rule or `none`. That statement is resolved in the schema before the migration.

**Tried and dropped.** We considered ranking the namesake first in rebuilds. That would change which column older clients read, and would still leave a guess for two copies under new names. A tester then showed that a folder which 0.5.0 had published could serve neither cluster: a new one refused it, and the old one refused the edit. So a file may gain the ending `PRAGMA sync = 'as before';`, which means what 0.5.0 did and doesn't count as a change of its text.

**Cost.** Such migrations need one more line. Rules that 0.5.0 has already moved or kept stay as they are, since phones rely on them.

**Tests.** `leak_dropped_table_is_still_synced_to_a_user_who_names_the_older_version`, `leak_rebuild_moves_a_sync_rule_to_a_copy_of_its_owner_column`, and the unit tests in `sync_rules.rs`.

**Rules that 0.5.0 had moved.** These stayed wrong after the update. Sync now looks through an app's releases for a rebuild that gave a rule's column name to another column, and refuses users' tokens until a release states that rule. A plain `RENAME` and a dropped table don't count, since 0.5.0 did there what its manual said. `a_rule_that_was_moved_unasked_holds_only_once_it_is_stated_again` shows it.
