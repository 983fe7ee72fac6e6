# One damaged shard at an upgrade from 0.2.0 stops every shard (open)

**Found by** the tester of the fixes of edges and reseeds, as `stop_one_damaged_file_at_an_upgrade_stops_every_shard`, which needs the binary of 0.2.0.
With one shard's files missing, none of 24 databases' writes reached the lake. Before the fix below, 21 did. Homes serve until their buffers fill, and `status` names the file.

**Cause.** It came with [the comparison of each group of 0.2.0 with the store](bug-store-put-back-at-an-upgrade-from-0-2-0-goes-unnoticed.md). That reads every
shard's positions, tries again on any error, and holds the group's shipments meanwhile.

**Not undone,** as the old bug was worse: the lake lacked rows and answered as if it had them. Passing over a shard that can't be read would bring that back for its databases, since
a group is never compared again after its first receipt.

**What a fix would take.** A finding for each shard of a group, kept in `head` so that it outlasts that receipt. That changes a stored format.

**Test.** `a_damaged_shard_at_an_upgrade_from_0_2_0_stops_no_other`, on a fixture that 0.2.0 wrote. It is expected to fail.
