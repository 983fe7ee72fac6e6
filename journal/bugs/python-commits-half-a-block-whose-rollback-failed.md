# Python commits half a block whose rollback failed (open)

Found by the tester of clients. Case: `wrong_python_commits_half_a_block_whose_rollback_got_a_502`, which is expected to fail.

**How it shows.** A proxy answers a `with connection:` block's second statement with 502, and its `ROLLBACK` too. The app is told of both. If it uses that connection
again within 5 s, the next block's `COMMIT` commits the first statement.

**Cause.** The client keeps its baton and sends no `BEGIN`.

**Why no fix is possible at the server.** It sees `BEGIN`, the first statement, the next block's statement and `COMMIT`, each with the baton that it last gave. That is byte for byte a sound
transaction, and the two failed requests never reached it. Only the client can tell. SQLAlchemy drops such a connection.
