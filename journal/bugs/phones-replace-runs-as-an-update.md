# A phone's REPLACE ran as an update, and conflict clauses overrode triggers

**Found by** testers of 0.5.0, which were models.

**How it showed.** During a conversion, a phone's `INSERT OR REPLACE` left both price columns NULL. Any `ON CONFLICT` in a table made its triggers' `OR REPLACE` reject phones' writes.

**Cause.** The package pushed a `REPLACE` as an update, which fires other triggers. The server added `OR ABORT` to defeat a table's own clause, and SQLite passes that on to triggers.

**Fix.** Operations carry `or_replace`, and the deletes that they caused `displaced`. Where a write may not replace a row, the server first tries it with `OR IGNORE` in a savepoint, and then runs it plainly. A user's `REPLACE` gets the same trial, so it removes no other user's row.

**Tried and dropped.** A new kind of operation would have stopped every push to a node of 0.5.0, which ignores the two fields and runs a delete and an insert. A trigger on the phone can't see its statement's policy without failing under `OR ABORT`, so the package reads it from the text. A query for clashes would have had to repeat partial and expression indexes, and those of later versions. We first looked for other unique keys only in the table's last version. The random test then removed another user's row by a dropped column's key, which the home keeps for older versions. A tester found that the trial's delete fired a trigger that a `REPLACE` doesn't, so such a table's trial updates the row instead. An update doesn't meet a dropped key, though, so a table whose unique keys are declared otherwise in two live versions keeps the delete, and its trigger rejects the write.

**Cost.** A `REPLACE` now cascades to children, as it does at the home. Writes that need a trial run twice.

**Tests.** `loss_phones_replace_during_a_conversion_leaves_both_columns_null`, `stop_conflict_clause_makes_a_triggers_replace_reject_phones_writes`, and `scenarios.test.js` and `own-rows.test.js`.

The trial is gone since: see [how a write is judged now](users-replace-was-tried-and-not-judged.md).
