# The serverless driver forgot its transaction after an error in transport

- **Found by:** the tester of clients
- **How it showed:** After a broken connection, a timeout or a proxy's error, the transaction's later statements each
  committed, as with `Promise.all` inside `transaction()`.
- **Cause:** The driver drops its baton at any such error, so its next request looks like a new stream.
- **Fix:** It keeps its `base_url`. While its transaction is open, replies name a URL with that transaction in it, and
  then the plain one again. A request that comes to such a URL with no baton is part of a lost transaction
  (`hrana/src/mark.rs`). Only this driver is sent there, and it is known by the shape of its requests. Python's and Go's
  clients would keep the URL for their next streams.
- **Not taken:** Refusing writes that wait behind an idle transaction of the same token hits other connections, and does
  nothing once the leader has died. Building the URL from any `Host` header would strand a client whose proxy changes
  the scheme, host or path, and could send its token in the clear.
- **Failed attempt:** The first request after the minute was run. But the refusals had told the driver that it was in a
  transaction, so it had left `BEGIN` out of an atomic batch, and part of that committed. The tester of fixes found it.
  That request is now refused too, and its reply says that the transaction is over. The same tester found that after
  a `COMMIT` whose reply was cut, an unrelated batch was told that it had committed. Only `COMMIT` and `ROLLBACK` now hear
  the old transaction's outcome.
- **Still open:** So a client whose URL is no node's `url` is not protected. `base_url` can't be relative, and nothing
  else in the driver outlasts the error.
- **Data that it reached:** Parts that were committed stay.
- **Cost:** An app may never end a transaction that its driver forgot. Its statements then fail for a
  minute, which is as long as the transaction could have lasted, or until its next `BEGIN`.
- **Test:** `tests/clients/js/faults.test.js`, with the real driver. Its last test is expected to fail.
