# A push got an error that means "not applied" after some of it had committed

**Found by** a tester of 0.5.0, which was a model.

**How it showed.** A push got `BUFFER_FULL` or `NOT_FOUND`, and its first transaction was in the database. Marks kept a repeat from doubling it.

**Cause.** A push may take several requests to the home, and passed on any later one's error.

**Fix.** If its first transactions are known to be applied, the reply says so and leaves the rest undecided, which the protocol already allowed.
If something has committed and the marks can't be read, it gets `OUTCOME_UNKNOWN`.

**Cost.** The client hears of the error one request later.

**Test.** `promise_push_that_gets_an_error_has_applied_its_first_transactions`.
