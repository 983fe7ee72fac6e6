# Serverless driver loses its pragmas in the past (open)

Found by the tester of the fixes of clients and SQL. Case: `wrong_serverless_driver_loses_its_pragmas_in_the_past`, which CI does
not run yet.

**How it shows.** In the past, an error in transport makes the serverless driver lose a pragma such as `case_sensitive_like`.

**Cause.** The gateway keeps such a stream's errors in band only at a home.

**Tried.** Nothing yet.
