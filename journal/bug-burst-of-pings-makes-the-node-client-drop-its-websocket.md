# Burst of pings makes the node client drop its websocket (open)

Found by the tester of the fixes of clients and SQL. Case: `stop_burst_of_pings_makes_the_node_client_drop_its_websocket`, which
CI does not run yet.

**How it shows.** Over a WebSocket, some 200 lone `BEGIN`s or `PRAGMA foreign_keys` at once make Node's client close the socket,
and report applied writes as failed.

**Cause.** Each sends a ping of its own (`17721d7`), and the client allows 60. One in flight would do. That fix stays, as a lone
`BEGIN` lost its rollback before it.

**Tried.** Nothing yet.
