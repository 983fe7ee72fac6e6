# A burst of pings made the Node client drop its WebSocket

Found by the tester of the fixes of clients and SQL. Case: `stop_burst_of_pings_makes_the_node_client_drop_its_websocket`.

**How it showed.** Over a WebSocket, some 200 lone `BEGIN`s or `PRAGMA foreign_keys` at once made Node's client close the socket,
and report applied writes as failed. No release had it.

**Cause.** Each sent a ping of its own (`17721d7`), and the client allows 60 whose answers are unsent.

**Fix.** One ping is in flight at a time. Statements that come meanwhile share the next. The idle ping is numbered too, since a
client may answer only the newest.

**Cost.** Such a statement may wait two round trips, not one.

**Test.** "a burst of lone BEGINs is refused…", in `tests/clients/js/transactions.test.js`.
