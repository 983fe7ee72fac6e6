# A pragma's argument that wasn't UTF-8 stopped an edge

**Found by** the review of 0.3.0. **Cases:** `stop_pragma_argument_not_utf8`, `stop_release_crashes_edges_for_good`.

**Cause.** `pragma_table_info(CAST(x'ff' AS TEXT))` builds SQL from a value. rusqlite panics when its authorizer is given
such bytes, and a panic stops a node. In a trigger that an upgrade fired, it did so at every start.

**Fix.** SQLite fails the statement before it calls any authorizer (`guards.patch`), which covers publishing too. The other
callbacks take bytes. Names in a schema come from SQL text, which is always UTF-8, and error messages are converted lossily.

**Stored data.** A database that has such a trigger fails the upgrade that fires it, and is listed.

**Cost.** None that can be seen. **Tests.** The cases, and `text::a_name_that_is_not_utf8_fails_its_statement`.
