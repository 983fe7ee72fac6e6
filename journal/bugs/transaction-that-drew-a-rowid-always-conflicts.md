# A transaction that drew a random rowid never committed

**Found by** a tester of 0.5.0, a model. Once a table held the largest rowid, a transaction that inserted into it and then did slow work got `CONFLICT` at every try.
**Case:** `overload/stop_transaction_that_drew_a_random_rowid_always_conflicts`.

**Cause.** A transaction that outgrows the loop's budget is made again from its trail, and is used only if every reply is the same. SQLite drew such a rowid from its own randomness.

**Fix.** A request that may leave a transaction open seeds its connection's rowids, as upgrades already did. The seed is hashed from the request's, so a rowid tells nothing of the transaction's id.

**Cost.** One short hash for each such request.

**Still open.** SQLite also draws at random to name a subquery's sixth column of one name. A transaction that selects such columns, and then does slow work, can still get `CONFLICT`.
