# A transaction took back a version that a preview had shown

**Found by** an independent tester, a model, in a fix that was never released. **Case and test:**
`homes/wrong_open_transaction_takes_back_a_version_that_a_preview_has_shown`.

**Cause.** A release that lists no table was taken to be safe from an open transaction. But a first row can fail a new column's
default, and DDL can take a new name.

**Fix.** A read beside such a transaction is shown no version. It runs on the preview and on the pages beneath, and is answered only
if both agree, so it is right whatever becomes of the upgrade. A list of safe migrations was considered, but any new name can be taken.

**Cost.** Such a read runs twice.

**Still open.** A read that names the new version, or sees what it adds, waits as in 0.4.0:
`homes/promise_reads_of_a_new_table_wait_for_an_open_transaction`.
