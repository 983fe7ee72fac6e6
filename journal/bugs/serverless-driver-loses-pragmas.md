# An error turned the serverless driver's foreign keys back on

- **Found by:** the tester of clients, as `loss_serverless_retry_turns_foreign_keys_on_and_rows_cascade`.
- **How it showed:** A rebuild had turned foreign keys off. Its `DROP TABLE` got a 503, was sent again, and deleted the children.
- **Cause:** The driver drops its baton at any HTTP error or broken connection, and the session's pragmas were only there.
- **Fix:** The URL that [names its transaction](serverless-driver-forgets.md) names its pragmas too, and a request that comes
  there with no baton gets them back. Under a URL that is no node's, a pragma that changes what statements do is tried with a
  redirect, as a `BEGIN` is.
- **Not taken:** Giving such a stream's errors inside a 200, as in a transaction. That does nothing for a proxy's error.
- **Data that it reached:** Deleted children are in history: `tidewater db restore --only-deleted` brings them back.
- **Cost:** Behind a proxy that hides the URL, those pragmas are refused.
- **Test:** "a pragma outlasts errors" in `tests/clients/js/faults.test.js`, with the real driver.
