# Older writes still get ahead of a put-off upgrade (open)

**Found by** the tester of the fixes, a model.

**How it showed.** While a large upgrade waited for the store, older clients' writes escaped a new table's foreign key, a unique index on an
expression, and formulas that fail. The upgrade then left an orphan, or failed after a preview had shown it.

**Cause.** The writes that must wait are found from a list of kinds of rule, and that list is still short.

**Beside it,** in a database of over 64 MiB, reads wait behind an open transaction after a release that only adds an empty `REFERENCES` column.

**No fix was tried** for either. The tests, which are expected to fail, are `wrong_older_writes_still_get_ahead_of_a_put_off_upgrade` and
`promise_reads_wait_after_a_release_of_an_empty_foreign_key`.
