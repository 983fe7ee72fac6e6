# A large release that is put off stops readers of the version before it

Found by the tester of the core. Case: `promise_large_release_stops_reads_of_an_older_version`.

**How it shows.** A database has been idle on version 1. With the store cut off, version 3 backfills more than the buffer holds.
Clients of version 2 then can't read until the store is back, though the step to 2 costs nothing.

**Cause.** A request asks for an upgrade to the newest version and not the one that it names (`engine/src/request.rs`), and a home
puts the whole span off.

**Fix.** While the upgrade is put off, a request that names a version between the database's and the newest takes it to that version alone, in memory
(`Home::step`). The rest stays listed as put off. If the step is itself too large, or fails, the leader remembers that, and refuses as before without
holding the writers again.

**Not taken.** Having every request ask only for its own version. The sweep would still put the whole span off.

**Data that it reached.** None.

**Cost.** Such a database gets two upgrade records where it had one.

**Tests.** The case, and in the edge's scenarios `p9_a_version_before_the_one_that_is_put_off_is_served` and
`p9_a_version_that_is_itself_too_large_is_refused_and_holds_no_writer`.

**Later,** from the tester of fixes: the step to the version in between is tried only in memory, so one that adds a large index is not reached
(`promise_large_release_stops_reads_of_a_version_that_adds_an_index`). Its reads are now answered from a [preview](../previews.md).
