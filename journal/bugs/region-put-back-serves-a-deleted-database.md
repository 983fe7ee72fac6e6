# A region that was put back served a deleted database

**How it showed.** With the store down, a database was deleted, in its region or after a move out of it, and its name was used again. The region was put back from images at once. It served the deleted database, a reseed found
nothing to do, and the next reseed dropped the writes that had been acknowledged there.

**Cause.** A group leaves its mark with the catalog only once the lake is late, some seconds after a write. The catalog knew of the move and the delete, and nothing compared that with the group.
The reseed looked only for a later epoch in another group, and no group held this database any more.

**Fix.** The catalog's write that ends a move or a delete also leaves the group's mark, so a copy from before it stops when it starts. For a group that could not read its mark, a reseed also looks into one that holds
a database which the lake or the catalog has as deleted, or which the lake has seen in a later home.

**Cost.** One more call to the group for each delete, and for each batch of moves.

**Test.** `loss_region_put_back_serves_a_database_that_was_deleted`.
