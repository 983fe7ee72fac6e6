# A slow read waited for the lock, as if it wrote

**Found by** an independent tester, a model, in a fix that was never released. **Case and test:**
`homes/promise_slow_read_that_looks_like_a_write_waits_for_a_transaction`. More are in
`a_slow_request_that_comes_to_no_write_goes_on_beside_an_open_writer`.

**Cause.** "It means to write" was the negation of "it only reads", which errs towards no.

**Fix.** Only listed statements count, and not after a step that may be skipped though all goes well, `BEGIN READONLY` or `query_only`.

**Cost.** Any other slow request that turns out to write runs twice, as in 0.4.0.
