# After a rebuild retypes a column, its only client reads the old type

- **Found by:** a tester of 0.5.0, which was a model
- **How it showed:** Drizzle added `'90'` and `'120'` as text, though the release had retired every older version. The dry run said nothing.
- **Cause:** No retype converted stored values, and the dry run listed that risk only under older versions that stay live.
- **Fix:** From cluster version 5 on, the plan of such a release ends with a step that leaves the values converted, as a write of the upgrade. For any other retype, the dry run gives an `UPDATE`
  that sets the column to itself, which converts a value only if that loses nothing.
- **Cost:** Such a release writes every row whose value it converts.
- **Tests:** `wrong_newest_client_reads_text_from_a_column_that_a_rebuild_made_an_integer` and `a_retype_converts_its_values_or_the_dry_run_says_how_to`.
