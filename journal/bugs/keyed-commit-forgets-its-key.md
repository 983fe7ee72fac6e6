# A keyed `COMMIT` was applied without its key

**Found by** the tester of clients. **Case:** `wrong_keyed_commit_forgets_its_key_as_the_buffer_drains`.

**Cause.** No reply was kept if writes were refused as the request began. But a `COMMIT` runs then, and is logged if the buffer
has room by its end. Its repeat was told to run the transaction again.

**Fix.** The reply is kept whenever the request commits anything. It costs nothing, and no stored data needs mending.

**Test.** The case rests on timing, so `failures::a_keyed_commit_keeps_its_key_though_writes_were_refused_as_it_began` stands in.
