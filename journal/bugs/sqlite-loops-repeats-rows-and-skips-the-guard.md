# SQL looped for ever, repeated rows, damaged an index or passed the guard, by SQLite's own faults

Found by a model that went through the rest of [SQLite's fixes since 3.55.0](../sqlite-fixes.md). That page has each fault.

**How it showed.** On the amalgamation with our options, not on an edge. Three scripts that damage a shadow table never ended. Others got wrong
answers, a damaged index or a false report of damage. A failed allocation left the authorizer off, and `USING` wasn't put to it.

**Cause and fix.** The head of each patch in `crates/sqlite/c/faults` gives one fault. They were written after reading SQLite's changes, and where
a fix is a line or two, ours comes to the same. Two differ on purpose. An FTS5 table's
own column stays a number. A stored column still sees that a new value is JSON, since upgrades keep such values, and only indexes don't.

**Cost.** Not measured. `json_each` copies its argument. FTS3 reads a list of positions once more before it merges it. A virtual column is computed
again for each index that has it, if the table has a formula that tells JSON from text.

**Data.** A damaged index stays so until `REINDEX`.
A past migration that met one of the wrong answers may give the right one when it is replayed.

**Tests.** `crates/sqlite/tests/sqlite_faults` and `out_of_memory.rs`. Twenty-one patches have no test that fails without them.

**What failed.** No script showed a fault of memory. A kept index entry shows only if another row refers to the same parent. Repeating one digit
never wraps an exponent to a small one, so the number was searched for. The first patch for `RETURNING` gave a blob as text, since FTS reads it so in place.

`fts5-ended-cursor` now expects "no such cursor: 0", as its number is refused before any cursor is looked for.

**What it broke,** found by the tester of the fixes. The patches for `printf()` and for a search by `IN` were each worse than their fault, and
[are undone](../sqlite-fixes.md). The cases are `wrong_index_of_0_4_0_on_printf_misses_rows` and `stop_full_text_search_by_a_long_in_outlasts_its_limit`.
So is the patch for nested `USING`. Its case, `wrong_view_of_0_4_0_over_a_nested_join_changes_its_columns`, still fails for another cause: the past computes
a stored column anew, so a time with a zone and no date gets the mended value there. That patch stays, since wrong times are worse.

That tester also judged `fts5-ended-cursor.sql` weaker: a later patch refuses its number sooner, so it would pass without its own.
