# A write with `RETURNING` outlasted Python's `rollback()`

**Found by** the tester of clients, a model, and was a known issue. **Test:**
`test_a_write_with_returning_after_such_a_script_waits_for_the_commit`.

**Cause.** After a script that leaves a savepoint open, the client believes in a transaction that has ended with its stream. It sends
such a write by a cursor, with no `BEGIN`, just as it would in autocommit.

**Fix.** The script's reply gives the client a `base_url` that says so. A write by a cursor is refused there, as other writes already
were. The next reply that tells the client its true state sends it back.

**Still open.** A wrong URL would strand the client, so it gets none if its own is only guessed, behind a proxy.
