# A failover's dead parts keep a buffered upgrade out (open)

Found by a tester of [the fix for large upgrades in an outage](bug-large-upgrade-stops-reads-in-an-outage.md). Case:
`stop_failover_during_a_buffered_upgrade_stops_reads`. The new version can't be read until the lake returns, as before that fix, and other
databases have lost the room.

**Cause.** Parts stay in the buffer until the lake has them, though no record will name them. The next try needs the room again.

**State.** No fix has been tried. A queue can only drop records from its front. `p9_the_parts_of_a_try_that_a_failover_cut_short_leave_room_for_the_next`
is expected to fail.
