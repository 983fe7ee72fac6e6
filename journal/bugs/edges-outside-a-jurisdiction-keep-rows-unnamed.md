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

## Three more ways

**Found by** a later tester, a model. Edges outside kept a bound database's rows in their logs, and `status` passed, if they had been drained before it moved in, if their region had been
evacuated before the jurisdiction was declared, or if they were the target of a move that the jurisdiction called off.

**Cause.** Only an open replica purged, and only for a finished move. An edge that has left a group can't know where its databases go later.

**Fix.** An edge that is outside any jurisdiction purges its log whenever it leaves a group, and whenever the jurisdictions change. A group notes each arrival that it drops, from cluster version 5,
and purges for those as for a departure. An arrival doesn't record its source, so any dropped one counts.

**Cost.** One round of checkpoints for each such event, and none in a cluster with no jurisdiction. `status` can't name these edges, as nobody knows whose rows they have. The purge takes seconds.

**Tests.** `j3_the_target_of_a_move_that_was_called_off_is_purged_of_what_it_got` and `j3_an_edge_that_has_left_its_own_regions_group_purges_its_log_for_any_jurisdiction`.
