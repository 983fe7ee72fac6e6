# The serverless driver forgot its transaction after an error in transport

- **Found by:** the tester of clients
- **How it showed:** After a broken connection, a timeout or a proxy's error, the transaction's later statements each
  committed, as with `Promise.all` inside `transaction()`.
- **Cause:** The driver drops its baton at any such error, so its next request looks like a new stream.
- **Fix:** It keeps its `base_url`. While its transaction is open, replies name a URL with that transaction in it, and
  then the plain one again. A request that comes to such a URL with no baton is part of a lost transaction
  (`hrana/src/mark.rs`). Only this driver is sent there, and it is known by the shape of its requests. Python's and Go's
  clients would keep the URL for their next streams.
- **Under a URL that is no node's:** `base_url` can't be relative, and nothing else in the driver outlasts the error. So the URL is
  guessed from the headers, and a request that may open a transaction is first redirected there (`gateway/src/database/root.rs`).
  If it arrives, the guess is right. If not, only that request fails, the driver keeps its URL, and `fetch` has sent no token to
  another origin. With no guess it is refused. So no transaction opens unprotected. One that `batch()` opens, in the shape that
  Python's client has too, is known by its fields: the Rust crate under Python's client gives each batch a `replication_index`, if only a null one.
- **Not taken:**
  - Using the guess untried. A wrong one would strand the connection, and could send its token in the clear.
  - Refusing every transaction under such a URL. That would break a second name for a balancer.
  - Noting each such transaction durably at its home, and refusing new streams' writes after one was dropped. A new connection
    looks just like one that forgot. So one fault would stop all new connections' writes for as long as the note lasted, and a
    client that paused for longer would still commit.
- **Failed attempt at the redirect:** nginx, as it comes, turns a redirect to its backend into one to itself. So a wrong guess passed, and
  stranded the connection, as the tester of the fixes showed. The redirect's URL now has an empty user, which such a proxy doesn't match.
- **Failed attempt:** The first request after the minute was run. But the refusals had told the driver that it was in a
  transaction, so it had left `BEGIN` out of an atomic batch, and part of that committed. The tester of fixes found it.
  That request is now refused too, and its reply says that the transaction is over. The same tester found that after
  a `COMMIT` whose reply was cut, an unrelated batch was told that it had committed. Only `COMMIT` and `ROLLBACK` now hear
  the old transaction's outcome.
- **Failed attempt at `batch(["BEGIN"])`:** It was first known by `Sec-Fetch-Mode`, which only Node's and browsers' `fetch` send. Elsewhere its
  transaction had no URL of its own. The last test in `faults.test.js` shows that.
- **What going by fields broke,** from the tester of fixes: a plain client that spelled out the same fields was redirected
  (`stop_plain_hrana_batch_is_taken_for_the_serverless_driver`). The batch must now have the driver's chain of conditions too. A client
  that matches in all of that can't be told from it, and is still redirected under a URL that is no node's.
- **Data that it reached:** Parts that were committed stay.
- **Cost:** An app may never end a transaction that its driver forgot. Its statements then fail for a
  minute, which is as long as the transaction could have lasted, or until its next `BEGIN`. Under a URL that is no node's,
  each `BEGIN` takes one more round trip, and fails behind a proxy that hides the URL.
- **Test:** `tests/clients/js/faults.test.js`, with the real driver.
