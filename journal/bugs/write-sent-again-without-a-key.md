# A write that is sent again with no key is applied twice

Found by the review of 0.3.0, in Go's client. Cases: `wrong_write_sent_again_without_a_key_is_applied_twice`.

**Why a resend can't be detected.** A client that lost a reply and sends its statement again on a new
connection sends the same bytes as one that got the reply and means the write twice. The server can't know whether its
last reply arrived, and Hrana's request ids hold only within one connection. Dropping or refusing a statement that looks
like a recent one would lose or refuse honest writes, against P1 and T5, and committing only once the client has
confirmed the reply would acknowledge what is not yet durable. Each request is still applied once, so P2 holds as the
server sees it. The remedy is the client's: HTTP with an `Idempotency-Key`, or a write that is safe to repeat.

**Fix.** Of the known clients only Go's resends unasked: its source calls a failed read of a reply a bad connection, which `database/sql`
retries outside a transaction. Its handshake offers only `hrana1`, and it sends only `execute`. On such a socket, an `execute` outside a
transaction runs with read-only access, unless it begins one. So SQLite says what a write is, and no text is guessed at. Turning the handshake
away would also have stopped reads and transactions, which are safe.

**Cost.** A Go program with a `ws://` or `wss://` URL must change it. Any other client that offers only `hrana1` must offer `hrana2`, or none.

**Tests.** The case, which now offers `hrana1`, and `gos_client_writes_only_in_a_transaction`. They send what Go's client sends, without running it.
