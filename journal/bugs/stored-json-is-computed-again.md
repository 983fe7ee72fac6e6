# A stored JSON column had another value in the past and in copies

**Found by:** the tester of the core.

**How it showed:** `json_object('body', body) STORED` nested a body that was inserted as `json(…)`. The past, a fork and a restore
had it as a quoted string.

**Cause:** SQLite marks a JSON function's result only until it is stored, and a load computed the column again from the stored row.

**Fix:** A load copies each stored column that depends on a function which builds JSON, as it did for `LIKE`. A restore now
writes those columns too. A release that writes such a table anew [keeps them](copy-computes-a-stored-column-again.md).

**Not taken:** Copying every stored column. Earlier releases left some stale in the lake, which computing them mends. For a
column that is computed from the real -2^63, see [that bug](load-converts-a-real.md).

**Since then,** the past keeps every stored value of a row that 0.4.0 or later wrote, and computes only older rows. So a fork and a restore now copy all of them from
the past's file. They had still computed most, and so differed from their source wherever a fault of SQLite had been mended.

**Data that it has reached:** The past is right from now on. Repeat a fork or a restore. If an earlier release rebuilt the table, the past
has the value from before that, as analysts do, until the row is updated.

**Cost:** A release that rewrites a table with a stored column compares its rows.

**The first fix** made such a release quadratic if the table's key has another collation than its column, as the tester of fixes found
(`stop_release_compares_a_stored_column_row_by_row`). Rows are now paired in the key's collation too, and by each table's type if the
key is retyped (`stop_retyping_a_key_without_rowid_runs_out_of_time`).
It also copied values that earlier releases had left stale. A load now runs the formula with each input that may be JSON taken both ways. If no way
gives the lake's value, it takes the plain result, as the home did (`the_past_has_no_stale_json_value_in_a_row_that_holds_json`). An import into an app
is refused for such a value, or its past would differ from its home. It costs an insert in memory for each way tried, and over ten such inputs
aren't tried. Where 0.3.0 quoted what had been nested, its row is the very one that a sound write leaves, so the lake can't tell
(`wrong_past_keeps_stale_json_that_equals_the_nested_form`, which is expected to fail). Comparing the two forms
without their quotes was not taken, as it would spoil sound columns that are derived from JSON, such as its length.

**A quoted word** in a formula is text until a column of that name is added, and older rows keep what the text gave. So a column whose formula
quotes a later column's name is copied too (`wrong_past_recomputes_stored_column`).

**Test:** `wrong_past_recomputes_a_stored_json_column`.
