# A write that is sent again with no key is applied twice (open)

Found by the review of 0.3.0, in Go's client. Cases: `wrong_write_sent_again_without_a_key_is_applied_twice`.

**Why no fix is possible as checked independently.** A client that lost a reply and sends its statement again on a new
connection sends the same bytes as one that got the reply and means the write twice. The server can't know whether its
last reply arrived, and Hrana's request ids hold only within one connection. Dropping or refusing a statement that looks
like a recent one would lose or refuse honest writes, against P1 and T5, and committing only once the client has
confirmed the reply would acknowledge what is not yet durable. Each request is still applied once, so P2 holds as the
server sees it. The remedy is the client's: HTTP with an `Idempotency-Key`, or a write that is safe to repeat. For Go's
client alone a refusal is within reach. Its source treats a failed read of a reply as a bad connection, which Go's
`database/sql` retries, and its handshake offers only `hrana1`. An edge could turn such handshakes away and point to
`https://`, which the manual already asks for. That would guess at a client from its headers, shut out programs that
work today, and do nothing for any other client that resends. It would be a guard, and would not remove the limit.

**Test.** The case, marked as expected to fail. It sends what Go's client sends, without running that client.
