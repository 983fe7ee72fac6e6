# Edges outside a jurisdiction keep rows, unnamed

**Found by** a tester of 0.5.0, a model.

**How it showed.** After a move into a jurisdiction, the former edges kept the rows in their logs, and `status` said nothing. An edge that had left
a jurisdiction's group was no longer named once it restarted, or while it was down.

**Cause.** Only leaving a group purged the log, and the list of such groups was only in memory.

**Fix.** Edges now know the jurisdictions. A replica lists the databases that went to one which its edge is outside, and runs the purge that erasures use, on
its own files and then on the log. A mark holds a checksum of what was purged, so a restart, an earlier release's moves and a jurisdiction that
comes later are all covered. At its start an edge names the groups that it has left and still finds in its log. `status` also names silent edges outside
that were in a group before its last change of members.

**Dropped.** Condemning only the log would have passed the case, but a database older than one checkpoint is in the packs too. Naming every group that
an edge had ever left would have raised a false alarm at each start.

**Cost.** A move into a jurisdiction rewrites the source group's files on each member, and so does a later copy of that group to a new member. Purges rest between
runs, so that an evacuation's moves share them. Other moves cost nothing.

**Still open.** A home before the last doesn't learn where the database went next.

**Tests.** `residency.rs` in the edge's scenarios, `homes/leak_region_keeps_the_rows_of_a_database_that_moved_into_a_jurisdiction` and
`homes/leak_edge_outside_that_restarts_keeps_rows_in_its_log_unnamed`.
