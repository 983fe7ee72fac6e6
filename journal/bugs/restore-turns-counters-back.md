# A restore turned an `AUTOINCREMENT` counter back

**Found by:** the review of 0.3.0.

**How it showed:** Ids were given out again after a restore across an `ALTER TABLE` or a rename.

**Cause:** The restore drops such a table, and its counter with it.

**Fix:** Each counter is raised to the highest that the lake has logged for it since the moment, followed through
renames.

**Data that it has reached:** Raise the counter in `sqlite_sequence`.

**Cost:** Such a restore reads the counters' changes.

**Test:** `wrong_restore_turns_autoincrement_back`, `wrong_restore_of_renamed_table_reuses_ids` and
`a_counter_outlasts_its_table`.

**The same across a change of case,** from the tester of the operator's tools: a counter was looked up by its table's exact name, so a rebuild
from `Jobs` to `jobs` lost it. Names are now compared as SQLite does (`wrong_restore_turns_a_counter_back_if_the_names_case_changed`).
