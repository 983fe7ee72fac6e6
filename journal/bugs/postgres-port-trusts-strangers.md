# The Postgres port read SQL from refused clients, and kept their places

Found by the review of 0.3.0, and the silent limit by the tester of the manual's caveats. Cases:
`crashes/stop_postgres_parses_sql_without_a_token`, `crashes/stop_refused_clients_fill_postgres_port`,
`crashes/stop_postgres_client_past_the_limit_hears_nothing`, `access/leak_revoked_token_fetches_rows`.

**How it showed.** A client with no token stopped a lake node with one deep query. 1,024 refused clients shut analysts
out for good, and the next heard nothing. A message of 600 MiB was buffered before any login, and short ones logged
panics. A revoked token went on fetching from a cursor.

**Cause.** pgwire's own loop only half closes a connection after a fatal error, and then takes it for logged in. It
bounds messages at 1 GiB, and trusts their fields. The token was checked only when a statement was planned.

**Fix.** `postgres/conversation.rs` is our own loop around pgwire's handlers. Any error before the login ends it, and it
checks the token at every message. `frames.rs` bounds each message before reading it, and checks its fields before
pgwire decodes it. Clients past the limit get `too many clients`. A WebSocket checks its token before it sends a
cursor's entries too.

**Data.** Nothing stored changes.

**Cost.** A login may take 15 s instead of 60. A token that expires now ends its connection, and a message is limited to
32 MiB.

**Tests.** The cases, and the last three tests in `tests/analysts/test_wire.py`.
