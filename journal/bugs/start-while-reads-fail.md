# Members that started while their disks failed to read gave up their copies

**Found** by the model that added failing reads to the simulation, which had to mend each disk before a start.

**Cause.** At a start, a block that can't be read counts as zeros. A checkpoint that then fails its checksum is deleted with its group's files, and so in time is a segment of the log. That is right for a bad block
on one member. But a fault of a controller or of shared storage fails every read, may strike all three members, and passes.

**Fix.** Before anything unreadable is given up, the edge writes a block of its own and reads it back 64 times, tries each failed block four more times, and tests its own block again.
If that block ever fails, the edge refuses to start and says why. Its supervisor starts it again, and its files are as they were.

**Dropped.** Refusing at any unreadable block, since an edge with one bad block must start and be repaired. Keeping unreadable replicas beside the new ones, since three members that had all begun anew would then have two histories to choose from.

**Costs.** An edge that has both a bad block and no room for 64 KiB doesn't start until it has room. Errors that pass, but strike only the checkpoints or logs of all three members and no new file, still look like bad blocks.

**Tests.** `members_that_start_while_their_disks_fail_to_read_give_up_nothing`, and the simulation's story of failing reads, which now starts edges on such disks.
