# A database that could not be rebuilt stays in the lake once it is deleted (open)

**Found by** the tester of the fixes of edges and reseeds. It is older than those fixes.

**How it shows.** An emptied group's database can't be rebuilt, as the store lacks one of its objects. The operator deletes it, which succeeds and frees the
name. Once the object is back, queries across databases have its rows as live, under the plain name, and show a new database of that name as `NAME#ID`. `status` passes.

**Cause.** The lake learns of a delete only from a record of the database's home. No home has this one, and `finish_delete` takes that for a delete that is done.

**Not attempted,** for lack of time to test a change that deletes. Refusing the delete would keep the name taken for as long as the object is missing, which may be for ever.

**What a fix would take.** A home would have to log a delete that continues the lake's log of a database which it doesn't hold. It must never do so for one that has only moved.

**Test.** `wrong_deleted_database_that_could_not_be_rebuilt_stays_in_the_lake`, which is expected to fail. Its control passes.
