# Wrong answers that a server can't mend (open)

Each has a test that is marked as expected to fail. A refusal was ruled out wherever it would stop what SQLite allows, or what ordinary programs do.

| Bug | Why it stays | Test |
| --- | --- | --- |
| Python's `executescript` hides every error | The client drops a failed step, a failed batch and an HTTP error alike | `test_a_script_that_fails_raises` |
| Alembic's batch mode deletes the children of a table that it rebuilds | It sends `DROP TABLE` with foreign keys on, and SQLite cascades that too. Turning keys off for this client would orphan rows in programs that rely on them | `test_a_table_that_is_rebuilt_as_alembic_does_it_keeps_its_children` |
| The serverless driver joins a transaction whose `BEGIN` broke off | It has read the baton, so its next request is the very one that follows a `BEGIN` that succeeded | In `tests/clients/js/faults.test.js` |
| JavaScript reads [text that isn't UTF-8](text-that-is-not-utf8-reads-alike.md) as U+FFFD | Its clients skip the exact bytes, and can't be told from programs that read them | `wrong_javascript_reads_texts_that_are_not_utf8_alike` |
| In an export, `cost = 7` misses a retyped `'007'` | Stock SQLite converts a value when it is stored, or never, and an export keeps values exact | `wrong_own_sql_on_an_export_takes_a_retyped_value_as_written` |
