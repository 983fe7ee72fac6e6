# On a WebSocket, an unknown `sql_id` leaves its transaction open

**Found by** an independent tester, a model, as a lead. It was ruled out by reading, and nothing changed.

The gateway refuses that one request, and the home never sees it. So the transaction isn't rolled back, the client has been told of the
statement that didn't run, and `COMMIT` commits exactly those that did. A syntax error ends the same way, here and in SQLite.
