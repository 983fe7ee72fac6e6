# Sound pushes failed for good

**Found by** independent testers of 0.4.0, which were models.

**How it showed.** A delete of a parent and its child broke a foreign key, and an older phone's insert broke a later `NOT
NULL`.

**Cause.** One statement is pushed as one for each row. A file had its own version's defaults, and an insert names every
column.

**Fix.** Foreign keys wait for the commit. Files get the newest defaults, and a pushed NULL that a column no longer takes
becomes its default. Writes that the client could never push fail on the phone, and other refusals say how to go on.

**Cost.** A push runs again for each such column.

**Test.** `stop_push_of_a_valid_delete_of_a_tree_breaks_a_foreign_key`,
`stop_older_phone_cannot_push_once_a_column_is_required_with_a_default`,
`stop_pushes_fail_after_a_phone_drops_and_adds_a_column` and `pushes.test.js`.
