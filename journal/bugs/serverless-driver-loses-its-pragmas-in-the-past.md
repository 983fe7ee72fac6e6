# The serverless driver lost a reader's pragmas and transaction

Found by the tester of the fixes of clients and SQL (`wrong_serverless_driver_loses_its_pragmas_in_the_past`), and by the tester of
clients (`wrong_serverless_read_only_token_leaves_its_transaction_behind_a_proxy`).

**How it showed.** In the past, an error in transport made the driver lose `case_sensitive_like`, and `LIKE` then found other rows. With a
read-only token, under a URL that no node has, it left its transaction, and two balances that total 100 added up to 130.

**Cause.** The gateway put a session's state in the driver's URL only at a home, and tried a guessed URL only for a token that may write.

**Fix.** It does both for every client of that driver.

**Failed attempt.** The first fix tried the URL only for a reader's `case_sensitive_like`, and so missed its transaction.

**Cost.** Behind a proxy that hides the URL, a reader's `BEGIN` and such pragmas are refused, as a writer's are. After an error in transport,
a transaction in the past must be ended, as at a home.

**Test.** "a reader's pragma and transaction outlast errors", in `tests/clients/js/faults.test.js`.
