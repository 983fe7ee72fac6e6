# A release turned nested stored JSON into a string

- **Found by:** the tester of the fixes
- **Cases:** `loss_release_turns_nested_stored_json_into_a_string`
- **How it showed:** One stored column nested another's JSON. After a change to a third column that it read, it had that
  JSON as a quoted string.
- **Cause:** The copy [kept](copy-computes-a-stored-column-again.md) the inner column and computed the outer one. A value
  that is given has no JSON subtype.
- **Fix:** If a copy computes any stored column, it runs the formulas of those that it keeps too, and takes just their
  subtypes (`sqlite/src/upgrading.rs`).
- **Not taken:** Computing each stored column that a computed one reads. That quotes the JSON which the inner one has nested.
- **As in SQLite:** A column that is computed again quotes the JSON that it reads from an ordinary column, as any `UPDATE` does.
- **Data that it reached:** None, as no release had the bug.
- **Cost:** Such a copy runs those formulas.
- **Test:** The case, and `a_stored_column_that_is_computed_again_nests_the_json_of_one_that_is_kept`.

## What the fix broke

Found by the tester of the fixes of releases and imports: `stop_release_computes_a_kept_stored_column_and_fails`. A kept column's formula
can give an error on a row whose JSON is text by now, which failed the upgrade. Now only the formulas that a computed column reads are run.

The same error came where it does read that column: `stop_release_reads_a_stored_column_that_cannot_be_computed_again`. Now no formula is run
if no computed column can tell JSON from text. Nor is one whose outermost call always gives JSON, as its subtype is known.

**Still open:** a formula such as `json_extract(…)`, whose subtype depends on its row, under a column that builds JSON:
`stop_release_nests_an_extracted_column_that_cannot_be_computed_again`, which is expected to fail. The stored text `{"n":1}` may have been an object
or a string, and the row no longer says which. A guess would be wrong in silence, which is worse than a refusal. SQLite can't update such a row either.
