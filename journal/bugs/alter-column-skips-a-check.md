# `ALTER COLUMN` added a `CHECK` that rows broke

**Found by** an independent tester, a model. **Case:** `statements/wrong_alter_column_skips_a_check_on_another_column`, which is
also the test.

**Cause.** Rows were tested by `UPDATE t SET c = c`, for which SQLite leaves out each `CHECK` that doesn't read `c`.

**Fix.** Each new `CHECK` is asked of all rows. Setting every column would still have missed `CHECK (0)`, which
`statements/wrong_reads_of_our_own_change_a_statements_outcome` tries. It costs one scan for each.
