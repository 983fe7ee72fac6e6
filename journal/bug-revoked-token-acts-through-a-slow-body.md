# A revoked token acted through a request whose body came late

Found by the tester of the fixes of revocations and recovery. Case: `leak_revoked_token_acts_through_a_slow_body`.

**How it showed.** 20 s after its revocation, an admin's token made a new one, and an app's made a database.

**Cause.** The gateway checked a management call's token once, before it read the body.

**Fix.** It checks again at the body's end.

**Data and cost.** The audit trail lists what such a call made. Each call with a body verifies its token twice.
