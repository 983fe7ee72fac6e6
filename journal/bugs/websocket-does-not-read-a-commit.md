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

## The fix read on for read-only transactions too

An independent tester, which was a model, found that a bulk load beside a read-only transaction was no longer slowed, and so had its socket closed
on an edge with a budget of 256 MiB. Case: `stop_pipelined_writes_beside_a_read_transaction`.

**Fix.** A transaction that began with `BEGIN READONLY`, or under a token that may only read, is not awaited. The home's reply doesn't say which kind is open,
so the stream tells from the text, and takes any doubtful one for a writer. A first try remembered the transaction's id, but that changes with each request.

The same load closed the socket beside a transaction that writes (`stop_pipelined_writes_behind`). So reading now also stops at a quarter of the node's budget,
which by default is the same 256 MiB.

**Still open.** A transaction whose next request is further back than that is rolled back as idle, and is told so (`stop_transaction_behind`).
With a budget of 512 MiB or less, writes on streams of their own can reach that point too, and with 128 MiB or less it is the 32 MiB of before.
A read-only transaction can again idle out behind a load that is slow to run. The tester's case showed that with `--small`, on a loaded machine.
