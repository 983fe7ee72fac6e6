# Older writes still get ahead of a put-off upgrade

**Found by** the tester of the fixes, a model.

**How it showed.** While a large upgrade waited for the store, older clients' writes escaped a new table's foreign key, a unique index on an
expression, and formulas that fail. The upgrade then left an orphan, or failed after a preview had shown it.

**Cause.** The writes that must wait are found from a list of kinds of rule, and that list was still short.

**Fix.** Three more kinds wait: writes to the inputs of a formula or index that is new or gets other values, if it calls a function; inserts under a new
unique index with no plain column; and changes to the parents of a table that the migration fills. They are worked out from the two storages, so
releases of 0.4.0 are covered too.

**Cost.** Those writes get `UNAVAILABLE` while the upgrade is put off, even if the function can't fail on their values.

**Tests.** `wrong_older_writes_still_get_ahead_of_a_put_off_upgrade` and `older_writes_wait_for_formulas_that_may_fail_and_for_new_children`.

**Beside it,** an empty new `REFERENCES` column counted as a read of its parent, so in a database of over 64 MiB, reads waited behind an open transaction.
It now counts only if the column may get a value: `promise_reads_wait_after_a_release_of_an_empty_foreign_key`.
