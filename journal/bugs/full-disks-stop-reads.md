# Full disks stopped reads, and a release could fill them for good

**Found by** the review of 0.3.0.

**How it showed.** With two disks full, reads and writes hung: `stop_reads_hang_when_two_disks_are_full`. A release in
an outage filled all three, and nothing could then be deleted: `stop_release_fills_disks_and_region_never_recovers`.

**Cause.** A write that had been proposed could not be logged, and no read may pass one. An upgrade was admitted if
the leader had any reserve left, whatever its size.

**Fix.** Each edge holds 16 MiB in a file called `ballast`, which the log gives up bit by bit when it finds the disk
full. From that moment the node and its leaders refuse writes. An upgrade first claims room for its entry on every
member, and leaves half of each disk's reserve.

That left reads waiting if more than the ballast was on its way: a large commit went on logging its chunks, and small ones
could have 32 MiB uncommitted. Now a commit is called off as soon as a member has no room, and small ones queue with the
large ones once 1 MiB of a group's log is uncommitted.

**Data that it reached.** A disk that an earlier release filled to the last byte needs some space freed by hand.

**Cost.** 16 MiB of disk on each edge. An upgrade needs six times its entry's size free, above half of the reserve.
A group commits at most about 1 MiB in each round trip to a member.

**Test.** `reads_go_on_and_writes_are_refused_when_two_disks_fill` and `a_release_leaves_room_to_delete_a_database`,
since the cases need root. Also `reads_go_on_when_two_disks_fill_while_more_than_their_ballast_is_on_its_way`.
