# An export with a retyped column lost rows or changed values

**Found by:** the review of 0.3.0.

**How it showed:** Rows were dropped or merged, values were converted, `integrity_check` failed, generated columns and
views gave other answers, children lost their parents, or no export could be made.

**Cause:** The export guessed which columns were retyped from their earlier types, took their type off and changed
nothing else, and wrote with `REPLACE`.

**Fix:** The version's plan says which columns are retyped. Each expression that reads one converts it: in checks,
generated columns and indexes by name, and in views and triggers as the last part says. A key
that can't work as written keeps its type, and `tidewater_as_written` lists what that converted. No row replaces
another.

**Tried and dropped:** Declaring the type over values as written fails `integrity_check`. Converting every value would
give up exactness where it can be had. SQLite finds a parent by the parent's affinity, so no schema lets 12 find a
`'12'` that stays text.

**Data that it has reached:** Export again.

**Cost:** Such a key makes the export start again, and read its table once more.

**Test:** `loss_export_drops_rows_of_retyped_table`, `loss_export_converts_values_of_a_former_any_column`,
`loss_export_merges_two_text_keys`, `wrong_export_of_retyped_column_breaks_checks_and_views`,
`wrong_export_changes_generated_values`, `wrong_export_of_retyped_key_orphans_children`,
`stop_export_fails_after_key_becomes_integer` and
`an_export_keeps_values_as_written_and_converts_them_where_they_are_used`.

**What the first fix got wrong,** as the tester of fixes found: it converted the target of an assignment and the order
of a compound, lost the affinity that converts a quoted number, and followed no name through a view
(`stop_export_fails_for_a_trigger_that_sets_a_retyped_column`, `wrong_export_breaks_a_union_view_ordered_by_a_retyped_column`,
`wrong_export_fails_a_check_with_quoted_numbers` and `wrong_export_misreads_a_retyped_column_through_a_view`). Each new
text is now tried first, and the old one stays if SQLite refuses it.

**Through a subquery or a view,** that fix followed a column by its name alone, so it gave up if another had the name
(`wrong_export_compares_as_written_through_a_subquery`). Now each name is restated as a query in the same scopes, and
SQLite says what affinity that has with the types and without them. Aliases and numbers in `ORDER BY` are followed too
(`an_exports_views_follow_a_retyped_column_wherever_it_is_passed`).

A try with 29 other views then found that one `USING` on the column left every view unconverted, and that many forms
were missed: parentheses, lists, `IN (SELECT …)`, `coalesce`, `DISTINCT` and compounds. The same test has them all.

That fix swapped a whole table for a converted one if the view had any `DISTINCT` or compound, and its conversions had
no affinity, as the tester of fixes found (`wrong_export_view_converts_a_column_that_it_only_passes_on` and
`wrong_export_view_no_longer_finds_a_quoted_number`). Now each `SELECT` converts only what it compares, a `DISTINCT`
becomes a `GROUP BY`, and a conversion in a view or trigger is a subquery that has the affinity.

**That fix made more bugs,** as the tester of the exports' fixes found. A `DISTINCT` came sorted
(`wrong_export_distinct_view_gives_its_rows_in_another_order`), a trigger with an aggregate refused every write
(`stop_export_trigger_with_a_distinct_aggregate_refuses_every_write`), and a compound gave 7 for `'007'`
(`wrong_export_compound_gives_a_retyped_value_converted`). All three fixes guessed a name's use from the words around it.

**The fix that stands** deletes that code:

- A column whose values its type would all leave alone keeps the type. If all do, nothing is rewritten.
- Otherwise each view and trigger that reads such a column is parsed whole, by SQLite's grammar, and gets the conversions of
  `sqlite/src/retyped/comparing.rs`, `results.rs` and `merging.rs`, rule for rule. So a change to those must be made in `history/src/retyped` too.
  Each name is resolved, `*` is listed and `USING` becomes `ON`. `DISTINCT` and compounds number their rows, group them by
  converted values and give the row that SQLite keeps, in its order. A trigger's assignments convert too.
- A database's own views, triggers and indexes were left out, and are now rewritten too.
- A trigger is tried by preparing a statement that fires it. What can't be rewritten fails with a message, and gives no wrong rows.
  So does what would overflow the parser of SQLite before 3.46, which would then refuse the whole file.

**Tried and dropped:** Storing the rows first and declaring the type through `writable_schema`. `= 7` then finds `'007'` in a scan
and not through an index, `ORDER BY` and `DISTINCT` go by storage class, and `integrity_check` fails. Converting the table and listing
the old spellings would need no rewriting, but every `LIKE` and result would differ from the home's.

The tester of fixes then found four forms that this broke (`wrong_export_breaks_views_and_triggers_that_it_had_right`): a `RAISE` that
names a column, a join in brackets with an alias, and JSON or an aggregate beside a window in the subquery that confines a collation.

**Left:** A view that is refused stays open (`stop_export_refuses_a_deeply_nested_view`, which is expected to fail). A `DISTINCT` that is sorted by something it doesn't give may keep another spelling, as it may with another index. A function
such as `group_concat(DISTINCT c)` goes through JSON, so it fails on a blob.

**Cost:** An export scans its copy of each retyped column once more. A rewritten view needs SQLite 3.25, and no index serves its
conversions.

**Tests:** Those cases, `an_export_declares_each_type_that_converts_no_value_and_refuses_what_it_cannot_convert`, and
`wrong_export_differs_in_generated_views_and_triggers`, which compares 180 generated views and 33 triggers between a home and stock
SQLite. Other seeds found three mistakes with collations, now mended, and differences between versions of SQLite.
