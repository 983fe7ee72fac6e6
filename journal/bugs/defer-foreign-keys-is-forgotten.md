# `defer_foreign_keys` was forgotten before its transaction

**Found by** an independent tester, a model. **Case:**
`statements/promise_defer_foreign_keys_is_forgotten_after_ddl_in_its_request`, which is also the test.

**Cause.** SQLite turns it off at the end of any transaction, and the home reads the schema before a `BEGIN`, and the counters
before a write.

**Fix.** Both reads put it back. It costs nothing unless it was set.
