# An erasure is complete when the files say so

**The problem.** A backup that is copied into the bucket brings back files that a purge had deleted. 0.4.1 inferred that from marks under
`cleared/`, and five cases showed a way round them: a slow copy, a restore with no reseed, and three with files that 0.4.0 had erased.
An earlier search had judged files by their names and ages. It deleted sound files within their grace, and broke a backup that was under way.

**The choice.** Read the keys. A suspect is a file that `head` doesn't use, and it goes only if it has a row of a cleared database, or can't
be read and is behind the fence. That needs no record of what any version did. A node remembers the clean ones by id, and bounds the
suspects by the time at which it first saw the batch's end, so each old file is read once. `db show` lists only the folders that its
database can have been in, since a whole bucket of 80 TB can't be listed within its ten seconds.

**A lake node that is cut off** served a purged file from its cache.

| Option | Why not |
| --- | --- |
| Completion waits for each node's word that it has dropped its caches | A node that was declared dead still serves, and a returned file can be cached again afterwards |
| A node serves only within some seconds of reading `head`, and completion waits that long | It rests on two timers, and has the same hole for returned files |
| **Ask the store whether it still has the object** | Chosen. It costs one `HEAD` for a file that would be served wholly from memory. Larger files go to the store anyway |

**The catalog's past** has the SQL of 0.4.0's restores. Dropping those rows in every batch looked simplest, but an earlier erasure would then
read as complete while the replaced files were in their grace. So the rows go by the erasure of a stand-in id, once, and only if a read of the
audit trail's history finds any. Only the erasures of databases that were restored wait for it.

**A damaged file.** The design was to list such files in `head`. But once one is mended, compaction may merge its rows into other files before
any purge comes. So its lane simply stays unmarked, and `head` lists the *databases* that are held. The ordinary purge finishes them after
the mend. A damaged fresh file that parity can't mend still holds up every erasure, since its shard then pins the bundles that all shards share.

**Parity** follows the file in its object, so no manifest changes, and a reader learns of it only after a checksum has failed. Writing the
mended bytes back was rejected, as the put could race with a purge's delete. The object stays listed as damaged, so that a store which
corrupts data is noticed.
