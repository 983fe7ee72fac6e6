# `SAVEPOINT` got `UNAVAILABLE` under `query_only`

**Found by** an independent tester, a model, as a lead. **Test:** `statements/wrong_reads_of_our_own_change_a_statements_outcome`.

**Cause.** A full-text index holds rows back, and could no longer write them out.

**Fix.** It writes them just before the pragma takes effect. It costs nothing.
