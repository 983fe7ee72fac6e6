# A failover's dead parts kept a buffered upgrade out

Found by a tester of [the fix for large upgrades in an outage](large-upgrade-stops-reads-in-an-outage.md). Case:
`stop_failover_during_a_buffered_upgrade_stops_reads`. The new version couldn't be read until the lake returned, and other
databases had lost the room.

**Cause.** Parts stayed in the buffer until the lake had them, though no record would name them. The next try needed the room again.
The same went for a try that gave up, and for the parts that a move had taken along meanwhile.

**Fix.** The group's state lists the parts of the try that is under way. A new term, or the leader's word that it has given up, turns
each into a blank, so the queue keeps its numbers (`edge/src/buffer/parts.rs`). Blanks are never shipped or moved. Parts are spooled apart from
other records, so their files go whole at the next checkpoint. A move takes no records while its database has such parts.

**Options that lost.** The next try can't use the old parts, as an older client may have written in between. Rewriting spool files
would need room on a disk that may be full.

**Formats.** The log has a new item, and a checkpoint ends with that list. A spool entry with no blocks has no file. Stored data reads as
before, and no release has written parts to a buffer.

**Tests.** The case. In the edge's scenarios: `p9_the_parts_of_a_try_that_a_failover_cut_short_leave_room_for_the_next`, and the four tests after it.
