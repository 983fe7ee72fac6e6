# A database that could not be rebuilt stayed in the lake once it was deleted

**Found by** the tester of the fixes of edges and reseeds. It is older than those fixes.

**How it showed.** An emptied group's database can't be rebuilt, as the store lacks one of its objects. The operator deletes it, which succeeds and frees the
name. Once the object was back, queries across databases had its rows as live, under the plain name, and showed a new database of that name as `NAME#ID`. `status` passed.

**Cause.** The lake learned of a delete only from a record of the database's home. No home has this one, and `finish_delete` takes that for a delete that is done.

**Fix.** A recovery first gives the database a record that skips LSNs, so one that was never rebuilt ends with that record. Each lake node searches for
those when it starts and after each reseed, if the cluster has ever lost records (`history/src/reseed/unrebuilt.rs`). Twice a second it asks the catalog about them. Once one is
deleted there, and no group's buffer has a record of it, the lake ends it. One that was rebuilt or has moved has a later record, in a buffer or in the lake, and is left alone.

**Options that lost.** Refusing the delete keeps the name taken for as long as the object is missing, which may be for ever. Having the delete wait for the lake
needs a new call between nodes, or has every delete ask its home twice.

**Data that it reached.** Such a database is ended when a lake node next starts. One whose recovery an earlier release tried may have no such record, and `lake reseed` ends that.

**Cost.** The lake dates the delete about a second after the reply, and not while any group is out of reach. A cluster that has been reseeded reads all positions once more at each start of a lake node.

**Test.** `wrong_deleted_database_that_could_not_be_rebuilt_stays_in_the_lake`. It slept 3 s before its query, and now waits for the right answer.
