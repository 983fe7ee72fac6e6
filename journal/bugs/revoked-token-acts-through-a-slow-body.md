# A revoked token acted through a request whose body came late

Found by the tester of the fixes of revocations and recovery. Case: `leak_revoked_token_acts_through_a_slow_body`.

**How it showed.** 20 s after its revocation, an admin's token made a new one, and an app's made a database.

**Cause.** The gateway checked a management call's token once, before it read the body.

**Fix.** It checks again at the body's end.

**Data and cost.** The audit trail lists what such a call made. Each call with a body verifies its token twice.

**The first fix was incomplete,** as its tester found. SQL under `/db/` still read and wrote rows so
(`leak_revoked_token_reads_and_writes_rows_through_a_slow_body`). The case had missed that: a node looks at a small request's headers only
after waiting 1 s for its body, and the case revoked sooner. A management call was also told that its body was too large
(`wrong_revoked_token_is_told_that_its_body_is_too_large`). Now SQL is checked again too, and the gateway answers with the token's
error. The case revokes after 3 s and requires status 401, and so shows all three.
