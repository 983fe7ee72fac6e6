# An export's view ignored case, or mixed up a table in brackets

- **Found by:** the tester of the fixes
- **Cases:** `wrong_export_view_ignores_case_if_it_has_the_word_json`, `wrong_export_view_mixes_up_a_table_in_brackets`
- **How it showed:** A view over a retyped column gave other rows in an [export](export-of-retyped-columns.md) than at the home.
- **Cause:** A conversion has to state its column's collation, which spreads to all that is made of it. A subquery kept that in, but
  wasn't used if the text had `json`, `count`, `sum`, `total` or a window. And SQLite forgets the alias of a lone table
  in brackets, so the new text's names, and the old one's, meant other tables than was thought.
- **Fix:** Only calls count, not words. What can't be in a subquery states `BINARY` around itself, and a comparison with it states the
  collation that the home would pick. A lone table in brackets goes by the name that SQLite gives it, and has its alias outside them too.
- **Data that it reached:** None, as no release had the bug.
- **Cost:** None.
- **Test:** The cases. Four more seeds of `wrong_export_differs_in_generated_views_and_triggers`, with forms added for JSON and brackets,
  all differed before the fix, and none after it.

## What the fix broke

Found by the tester of the fixes of releases and imports. No release had either bug.

- `wrong_export_view_loses_the_collation_of_a_unions_later_arm`: a compound takes the first collation of its parts, so the stated `BINARY`
  beat a later part's `NOCASE`. Such a compound is now grouped and sorted by the collation that the home picks.
- `stop_export_refuses_a_flat_view_of_33_concatenations`: each operator around a mask stated it again, one level deeper. It spreads by
  itself, so it is now stated once.

The tester of the last mends found the first of those in a recursive query too (`wrong_export_recursive_view_loses_the_collation_of_a_later_arm`).
That has to compare its own rows as it goes, so grouping them afterwards is too late. Its masked results are now put in subqueries, which have no
collation. JSON is plain text in its queue anyway. A window or a count can't be moved there, so such a view fails with the usual message.
Stating `NOCASE` in the first part was not taken, as the query's column would then have it too.
