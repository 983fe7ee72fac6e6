# The serverless driver lost its pragmas in the past

Found by the tester of the fixes of clients and SQL. Case: `wrong_serverless_driver_loses_its_pragmas_in_the_past`.

**How it showed.** In the past, an error in transport made the driver lose `case_sensitive_like`, and `LIKE` then found other rows.

**Cause.** The gateway put a session's pragmas in the driver's URL only at a home. The same mistake was beside it: under a URL that no node
has, it did so only for a token that may write.

**Fix.** It does so for every reader. Of a reader's statements only that pragma needs the URL, so a proxy that hides it costs no other.

**Cost.** Behind such a proxy, a reader's `PRAGMA case_sensitive_like` is refused. After an error in transport, a transaction in the past
must be ended, as at a home.

**Test.** "a reader's pragma outlasts errors", in `tests/clients/js/faults.test.js`.
