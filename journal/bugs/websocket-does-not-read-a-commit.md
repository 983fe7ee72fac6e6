# A WebSocket didn't read a COMMIT behind the writes that waited for it

An independent tester, which was a model, found this, and gave the two leads below. Case: `stop_websockets_waiting_writes_keep_a_commit_from_being_read`.

**Cause.** A socket stopped reading once 32 MiB of requests waited. If they waited for a transaction of the same socket, its next request
was never read, and the home rolled it back as idle.

**Fix.** The socket reads on while a transaction awaits its client, for the 5 s that the home would wait. Past 128 MiB, a request that would start outside
a transaction gets `UNAVAILABLE` and has not run. Reading stops at 256 MiB, which only requests that queue behind others on their own stream can reach.

**Cost.** Such a socket may hold more, all of which counts against the node's budget.

**Tried and undone.** Half a surrogate pair in an argument closes the socket with code 1007. Failing only that request let the rest of its transaction
commit, where over HTTP it is lost, and `transactions.test.js` caught that. A fix would have to roll back that stream's transaction.

**A smaller fault.** A request on the 1,025th stream was told only that the stream was not open. It now names the limit.
The tests are in `hrana/tests/protocol/socket.rs`.
