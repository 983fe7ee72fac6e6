# A revoked token acts through a request whose body comes late (open)

- **Found by:** the tester of the fixes of revocations and recovery.
- **How it shows:** 20 s after its revocation, an admin's token made a new one, and an app's made a database. SQL is refused rightly.
- **Cause:** The gateway checks a management call's token once, before it reads the body.
- **Tried:** Nothing yet. The token should be checked again once the body has come.
- **Test:** `leak_revoked_token_acts_through_a_slow_body`, marked as expected to fail.
