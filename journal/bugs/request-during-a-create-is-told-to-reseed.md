# A request that met its database's creation was told to reseed

**Found by** the tester of clients.

**How it showed.** With no fault, clients that waited for a new database got "the home has lost it", and the advice to reseed.

**Cause.** The home said `NOT_FOUND` just before it had the database. By the time that the router asked the catalog, the create had ended.

**Fix.** Once the catalog says that it is live, the router asks the home again, and calls it lost only if that doesn't find it. Otherwise the request gets `UNAVAILABLE`, and "try again".

**Data that it reached, and cost.** None.

**Test.** `promise_write_during_a_create_is_told_to_reseed`.

**What that fix missed,** from the tester of fixes: a database that was deleted before the second ask. The catalog is now read again after it
(`promise_write_to_a_short_lived_database_is_told_to_reseed`).
